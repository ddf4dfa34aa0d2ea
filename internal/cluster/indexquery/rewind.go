package indexquery

// RewindChangesQuery asks which keys were changed during an indexcmd.BeginRewind to Target. The empty key stands for
// the deletion of the bucket. It needs model.Format6.
type RewindChangesQuery struct {
	Target int64    `cbor:"1,keyasint"`
	Bucket string   `cbor:"2,keyasint"`
	Keys   []string `cbor:"3,keyasint"`
}
