package rows

import "photostore/internal/cluster/indexcmd"

// EncodeMovedNullVersionKey returns the key of target's row in TableMovedNullVersion. Object keys share these rows,
// so the table is bounded and retains no name.
func EncodeMovedNullVersionKey(target indexcmd.ObjectKey) []byte {
	return TableMovedNullVersion.EncodeNumber(HashChange(target.Bucket, target.Key).GetSlot())
}

// HasMovedNullVersion reports whether target may have lost a null version that was older than another of its versions.
// A later null version then has another position in its history. It covers removals from model.Format4 on.
func (r *Reader) HasMovedNullVersion(target indexcmd.ObjectKey) bool {
	return r.Get(EncodeMovedNullVersionKey(target)) != nil
}
