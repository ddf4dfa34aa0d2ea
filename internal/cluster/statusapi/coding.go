package statusapi

import "time"

// RewriteDeadline is the time from a blob's purge within which its stripe is rewritten.
const RewriteDeadline = 24 * time.Hour

// Coding describes the erasure coding of the objects that have a coded storage class.
type Coding struct {
	// Code is that of new stripes, such as "7+5". It is empty if the cluster has none, and Obstacle then says why.
	Code string `json:"code"`
	// Obstacle, unless empty, says why some blobs of the queue are not coded now.
	Obstacle string `json:"obstacle"`
	// QueuedBlobs wait for a stripe, or for a better one. UnreadableBlobs of them could not be read lately.
	QueuedBlobs     int64 `json:"queued_blobs"`
	UnreadableBlobs int   `json:"unreadable_blobs"`
	// DamagedStripes of the Stripes have lost a member, whose bytes their parity can still reconstruct.
	Stripes        int64 `json:"stripes"`
	DamagedStripes int64 `json:"damaged_stripes"`
	// OldestDamageSeconds is the age of the oldest damage. IsRewriteOverdue means that it has passed RewriteDeadline
	// and the grace period, for which a rewritten stripe stays.
	OldestDamageSeconds int64 `json:"oldest_damage_seconds"`
	IsRewriteOverdue    bool  `json:"rewrite_overdue"`
	// FragmentBytes are the raw bytes of all stripes. CodedFraction estimates the part of the objects' bytes in them.
	FragmentBytes int64   `json:"fragment_bytes"`
	CodedFraction float64 `json:"coded_fraction"`
}
