package indexcmd

// BeginRewind starts a run of `undo`, `restore --until` or `--revert`, or resumes the unfinished one with the same
// fields. From then on, the index records which of the selected keys anybody else changes. It needs model.Format6.
type BeginRewind struct {
	// Target is the time whose state returns, in milliseconds since the Unix epoch. All runs to one target share their
	// records, so a repetition also spares the keys that an earlier run has skipped.
	Target int64 `cbor:"1,keyasint"`
	// Bucket, unless empty, and Prefix select the keys.
	Bucket string `cbor:"2,keyasint,omitempty"`
	Prefix string `cbor:"3,keyasint,omitempty"`
}

// RewindID identifies a run of BeginRewind. It is never reused.
type RewindID uint64

// BegunRewind is the result of BeginRewind.
type BegunRewind struct {
	ID        RewindID `cbor:"1,keyasint"`
	IsResumed bool     `cbor:"2,keyasint,omitempty"`
}
