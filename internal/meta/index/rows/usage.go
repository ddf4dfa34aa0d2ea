package rows

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// ReadUsage returns the bucket's row in TableUsage, or zero counts.
func (r *Reader) ReadUsage(bucket model.BucketID) indexquery.Usage {
	if stored := DecodeRecord[indexquery.Usage](r, r.Get(TableUsage.EncodeNumber(uint64(bucket)))); stored != nil {
		return *stored
	}
	return indexquery.Usage{}
}

// IsRowCounted reports whether TableUsage counts the version at rowKey.
func (s *State) IsRowCounted(rowKey []byte) bool {
	return s.IsUsageComplete || string(rowKey) < s.UsageCursor
}

// AddToUsage adds a version of the table source if sign is 1, and subtracts it if sign is -1.
func AddToUsage(usage *indexquery.Usage, source Table, object *model.Object, sign int64) {
	switch {
	case source == TableCurrent:
		usage.Objects += sign
		usage.Bytes += sign * object.Size
	case object.IsDeleteMarker:
		usage.DeleteMarkers += sign
	default:
		usage.NoncurrentVersions += sign
		usage.NoncurrentBytes += sign * object.Size
	}
}
