package rows

import (
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
)

// Rewind is a run of indexcmd.BeginRewind. A finished one keeps only its Target, and with it the rows of
// TableRewindChange.
type Rewind struct {
	Request    indexcmd.BeginRewind `cbor:"1,keyasint"`
	ID         indexcmd.RewindID    `cbor:"2,keyasint"`
	IsFinished bool                 `cbor:"3,keyasint,omitempty"`
	// UsedAt is about the uptime of its last command.
	UsedAt time.Duration `cbor:"4,keyasint,omitempty"`
}

// IsWatching reports whether a change of key is recorded. The empty key stands for the deletion of the bucket.
func (r *Rewind) IsWatching(bucket, key string) bool {
	return !r.IsFinished && (r.Request.Bucket == "" || r.Request.Bucket == bucket) &&
		(key == "" || strings.HasPrefix(key, r.Request.Prefix))
}

// EncodeRewindChangeKey returns a key of TableRewindChange. It takes the bucket's name, because the bucket may be
// deleted and created again. A collision of the hashes only makes a run skip a key, which it reports.
func EncodeRewindChangeKey(target int64, bucket, key string) []byte {
	return TableRewindChange.EncodeNumbers(uint64(target), uint64(HashChange(0, bucket).extend("/").extend(key)))
}

// HasRewindChange reports whether key was changed during a Rewind to target.
func (r *Reader) HasRewindChange(target int64, bucket, key string) bool {
	return r.Get(EncodeRewindChangeKey(target, bucket, key)) != nil
}
