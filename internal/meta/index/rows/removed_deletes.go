package rows

import (
	"encoding/binary"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// EncodeRemovedDeleteKey returns the key of target's row in TableRemovedDelete. Object keys share these rows,
// so the table is bounded and retains no name.
func EncodeRemovedDeleteKey(target indexcmd.ObjectKey) []byte {
	return TableRemovedDelete.EncodeNumber(HashChange(target.Bucket, target.Key).GetSlot())
}

// EncodeTime returns a value of TableRemovedDelete or TableBucketLoss.
func EncodeTime(timestamp int64) []byte { return binary.AppendUvarint(nil, uint64(timestamp)) }

func (r *Reader) decodeTime(value []byte) int64 {
	if value == nil {
		return 0
	}
	timestamp, _ := r.DecodeUvarint(value)
	return int64(timestamp)
}

// ReadRemovedDeleteTime returns an upper bound for the last time at which target ceased to have a current object
// without a remaining delete marker that shows it. It is in milliseconds since the Unix epoch, or zero. It
// covers removals from model.Format4 on, in buckets that have or had versioning.
func (r *Reader) ReadRemovedDeleteTime(target indexcmd.ObjectKey) int64 {
	return r.decodeTime(r.Get(EncodeRemovedDeleteKey(target)))
}

// ReadLastRemovedDeleteTime returns the maximum of ReadRemovedDeleteTime. It reads up to ChangeSlotCount rows.
func (r *Reader) ReadLastRemovedDeleteTime() (deletedAt int64) {
	for _, value := range r.ScanPrefix(TableRemovedDelete.EncodePrefix()) {
		deletedAt = max(deletedAt, r.decodeTime(value))
	}
	return deletedAt
}

// ReadBucketLossTime is ReadRemovedDeleteTime for all keys of a bucket with versioning. It also covers the deletes from
// before its versioning, and needs model.Format5.
func (r *Reader) ReadBucketLossTime(bucket model.BucketID) int64 {
	return r.decodeTime(r.Get(TableBucketLoss.EncodeNumber(uint64(bucket))))
}
