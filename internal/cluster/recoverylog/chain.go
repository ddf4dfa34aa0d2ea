package recoverylog

import "photostore/internal/cluster/model"

// BlobBucket is the bucket name in the disk label of each blob of a segment or checkpoint. No such bucket exists.
const BlobBucket = model.InternalBucketPrefix + "recovery-log"

// The keys in those labels. A full disk has a larger reserve for segments, on which deletes depend.
const (
	SegmentBlobKey    = "log"
	CheckpointBlobKey = "checkpoint"
)

// BlobList names the sealed blobs whose contents, in order, form one stream of bytes.
type BlobList struct {
	Blobs []model.BlobRef `cbor:"1,keyasint,omitempty"`
	Seals model.Seals     `cbor:"2,keyasint,omitempty"`
}

// CheckpointID is drawn at random for each upload of a checkpoint.
type CheckpointID uint64

// CheckpointRef lets a restore read a checkpoint without an index or a placement map. The zero value names none.
type CheckpointRef struct {
	ID CheckpointID `cbor:"1,keyasint,omitempty"`
	// Applied is the last entry that the checkpoint reflects.
	Applied model.EntryID `cbor:"2,keyasint,omitzero"`
	// Manifest holds an encoded BlobList, which holds the checkpoint's files.
	Manifest  BlobList `cbor:"3,keyasint,omitzero"`
	SizeBytes int64    `cbor:"4,keyasint,omitempty"`
	// CreatedAt is in milliseconds since the Unix epoch. The files hold no key or attribute that was deleted before
	// ErasedUntil, in the same unit.
	CreatedAt   int64 `cbor:"5,keyasint,omitempty"`
	ErasedUntil int64 `cbor:"6,keyasint,omitempty"`
	// The index had run StartCommandCount commands when the upload began, and ran UploadCommandCount more until it
	// ended. Both are zero before model.Format6.
	StartCommandCount  uint64 `cbor:"1781,keyasint,omitempty"`
	UploadCommandCount uint64 `cbor:"1782,keyasint,omitempty"`
	// SealingKey was in use before Applied, or is zero before model.Format6. Manifest may have a later key.
	SealingKey model.DataKeyID `cbor:"2470,keyasint,omitempty"`
}

// SegmentHeader precedes the entries of a segment.
type SegmentHeader struct {
	// Start is the entry before the first one. Unless it is Predecessor.Last, the log has a gap.
	Start       model.EntryID `cbor:"1,keyasint"`
	Predecessor SegmentRef    `cbor:"2,keyasint,omitzero"`
	// Checkpoint was the newest complete one when the segment was written.
	Checkpoint CheckpointRef `cbor:"3,keyasint,omitzero"`
	// Ancestors are some segments between Checkpoint and Predecessor, newest first. They lead past a lost segment, and
	// need model.Format6.
	Ancestors []SegmentRef `cbor:"1740,keyasint,omitempty"`
}

// Chain is what the index records of its segments and checkpoints. It is replaced, never modified.
type Chain struct {
	// Newest was recorded by the entry at NewestRecordedAt, and replaced Former.
	Newest           SegmentRef     `cbor:"1,keyasint,omitzero"`
	NewestRecordedAt model.LogIndex `cbor:"2,keyasint,omitempty"`
	Former           SegmentRef     `cbor:"3,keyasint,omitzero"`
	// Start is the entry after which the segments have no gap up to Newest.Last.
	Start model.EntryID `cbor:"4,keyasint,omitzero"`
	// Linked is the checkpoint to which Newest leads. Complete is the one to which the next segment will lead.
	// Pending, unless zero, is being uploaded.
	Linked   CheckpointRef `cbor:"5,keyasint,omitzero"`
	Complete CheckpointRef `cbor:"6,keyasint,omitzero"`
	Pending  CheckpointID  `cbor:"7,keyasint,omitempty"`
	// RecoverableFrom is Last.Index of the first segment since Start that led to a checkpoint without a gap, or zero.
	RecoverableFrom uint64 `cbor:"8,keyasint,omitempty"`
	// SegmentBytes sums the segments that were added since Complete was.
	SegmentBytes int64 `cbor:"9,keyasint,omitempty"`
	// HasGarbage means that the index may list blobs to which Newest does not lead.
	HasGarbage bool `cbor:"10,keyasint,omitempty"`
	// Releases are the most recent ones, oldest first.
	Releases []Release `cbor:"11,keyasint,omitempty"`
}

// Release states that from ReleasedAt on, only blobs that are pending deletion held a key or attribute that was
// deleted before ErasedUntil. Both are in milliseconds since the Unix epoch.
type Release struct {
	ErasedUntil int64 `cbor:"1,keyasint"`
	ReleasedAt  int64 `cbor:"2,keyasint"`
}

// Reaches reports whether checkpoint exists, and the segments hold every entry from it up to Newest.Last.
func (c *Chain) Reaches(checkpoint CheckpointRef) bool {
	return checkpoint.ID != 0 && checkpoint.Applied.Index >= c.Start.Index
}
