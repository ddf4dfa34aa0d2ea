package model

// MaxMirrorCount bounds the mirrors whose reports the index stores.
const MaxMirrorCount = 32

// MirrorReport is the newest progress of one mirror. Its times are in milliseconds since the Unix epoch.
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
}

// LineageHeader has the Lineage in the response to HeadBucket, so that a mirror detects a restored destination.
const LineageHeader = "x-photostore-lineage"

// CreationTimeHeader has Bucket.CreatedAt in the response to HeadBucket, so that a mirror or a check of a migration
// notices that two endpoints lead to the same bucket.
const CreationTimeHeader = "x-photostore-creation-time"
