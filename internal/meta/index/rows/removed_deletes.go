package rows

import "photostore/internal/cluster/indexcmd"

// EncodeRemovedDeleteKey returns the key of target's row in TableRemovedDelete. Object keys share these rows,
// so the table is bounded and retains no name.
func EncodeRemovedDeleteKey(target indexcmd.ObjectKey) []byte {
	return TableRemovedDelete.EncodeNumber(HashChange(target.Bucket, target.Key).GetSlot())
}

// ReadRemovedDeleteTime returns an upper bound for the last time at which target ceased to have a current object
// without a remaining delete marker that shows it. It is in milliseconds since the Unix epoch, or zero. It
// covers removals from model.Format4 on, in buckets that have or had versioning.
func (r *Reader) ReadRemovedDeleteTime(target indexcmd.ObjectKey) int64 {
	var deletedAt uint64
	if value := r.Get(EncodeRemovedDeleteKey(target)); value != nil {
		deletedAt, _ = r.DecodeUvarint(value)
	}
	return int64(deletedAt)
}
