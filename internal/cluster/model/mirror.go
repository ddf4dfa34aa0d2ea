package model

// MaxMirrorCount bounds the mirrors whose reports the index stores.
const MaxMirrorCount = 32

// MirrorReport is the newest progress of one mirror. From Format5, its times are those of the ClusterClock.
type MirrorReport struct {
	Name        string `cbor:"1,keyasint"`
	Destination string `cbor:"2,keyasint,omitempty"`
	Directory   string `cbor:"3,keyasint,omitempty"`
	// ReportedAt is assigned at commit.
	ReportedAt int64 `cbor:"4,keyasint,omitempty"`
	// Every change before CurrentAt has been mirrored, or is counted as failed, delayed, held or to be rechecked.
	CurrentAt    int64  `cbor:"5,keyasint,omitempty"`
	PendingCount int64  `cbor:"6,keyasint,omitempty"`
	FailedCount  int64  `cbor:"7,keyasint,omitempty"`
	DelayedCount int64  `cbor:"8,keyasint,omitempty"`
	HeldCount    int64  `cbor:"9,keyasint,omitempty"`
	HoldReason   string `cbor:"10,keyasint,omitempty"`
	// IsScanning means that the mirror has compared only ScannedCount of about ObjectCount objects.
	IsScanning   bool   `cbor:"11,keyasint,omitempty"`
	ScannedCount int64  `cbor:"12,keyasint,omitempty"`
	ObjectCount  int64  `cbor:"13,keyasint,omitempty"`
	LastError    string `cbor:"14,keyasint,omitempty"`
	// Every delete before ErasedUntil has reached the destination, and its key has left the mirror's files.
	ErasedUntil int64 `cbor:"15,keyasint,omitempty"`
	// RecheckCount counts the comparisons that follow writes without a definite answer. It is stored from Format4.
	RecheckCount int64 `cbor:"16,keyasint,omitempty"`
	// Buckets has SOURCE=TARGET for each bucket, in sorted order. It is stored from Format4.
	Buckets []string `cbor:"17,keyasint,omitempty"`
	// ClockResetIndex is the log index of the last ClockReset that precedes the times of the report.
	ClockResetIndex LogIndex `cbor:"620,keyasint,omitempty"`
}

// ApplyClockResets returns r in the present cluster time. A time from before a reset would cover the changes after it.
func (r MirrorReport) ApplyClockResets(resets []ClockReset) MirrorReport {
	for _, reset := range resets {
		if reset.Index > r.ClockResetIndex {
			r.ReportedAt, r.CurrentAt = reset.ConvertTime(r.ReportedAt), reset.ConvertTime(r.CurrentAt)
			r.ErasedUntil, r.ClockResetIndex = min(r.ErasedUntil, reset.Time), reset.Index
		}
	}
	return r
}

// ConvertTime returns the time that has the same age after r as formerTime had before it. A positive time stays so.
func (r ClockReset) ConvertTime(formerTime int64) int64 {
	return max(min(formerTime, 1), min(r.Time, formerTime-max(0, r.FormerTime-r.Time)))
}

// LineageHeader has the Lineage in the response to HeadBucket, so that a mirror detects a restored destination.
const LineageHeader = "x-photostore-lineage"

// CreationTimeHeader has Bucket.CreatedAt in the response to HeadBucket, so that a mirror or a check of a migration
// notices that two endpoints lead to the same bucket.
const CreationTimeHeader = "x-photostore-creation-time"
