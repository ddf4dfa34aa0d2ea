package rows

import "photostore/internal/cluster/indexcmd"

// EncodeHiddenDateKey returns the key of target's row in TableHiddenDate. Object keys share these rows,
// so the table is bounded and retains no name.
func EncodeHiddenDateKey(target indexcmd.ObjectKey) []byte {
	return TableHiddenDate.EncodeNumber(HashChange(target.Bucket, target.Key).GetSlot())
}

// ReadHiddenDate returns the date of the last object in target's row that was deleted so soon that a new
// version could get the same. It is in seconds since the Unix epoch, or zero.
func (r *Reader) ReadHiddenDate(target indexcmd.ObjectKey) int64 {
	var date uint64
	if value := r.Get(EncodeHiddenDateKey(target)); value != nil {
		date, _ = r.DecodeUvarint(value)
	}
	return int64(date)
}
