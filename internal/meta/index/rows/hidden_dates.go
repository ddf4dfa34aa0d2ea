package rows

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/indexcmd"
)

// maxHiddenHashCount bounds a row of TableHiddenDate, and is part of the format. A full row matches every key.
const maxHiddenHashCount = 16

// HiddenDate describes the last objects of one slot that were deleted so soon that a new version could get their date.
type HiddenDate struct {
	// date is in seconds since the Unix epoch.
	date   int64
	hashes []ChangeHash
}

// MatchesKey reports whether an object of target with that date may have been deleted.
func (h HiddenDate) MatchesKey(target indexcmd.ObjectKey, date int64) bool {
	return h.date == date &&
		(len(h.hashes) >= maxHiddenHashCount || slices.Contains(h.hashes, HashChange(target.Bucket, target.Key)))
}

// EncodeWithKey returns the value of a row that matches target and date, and the keys that h matches for date.
func (h HiddenDate) EncodeWithKey(target indexcmd.ObjectKey, date int64) []byte {
	value := binary.AppendUvarint(nil, uint64(date))
	if h.date == date {
		for _, hash := range h.hashes {
			value = binary.AppendUvarint(value, uint64(hash))
		}
	}
	return binary.AppendUvarint(value, uint64(HashChange(target.Bucket, target.Key)))
}

// EncodeHiddenDateKey returns the key of target's row in TableHiddenDate. Object keys share these rows,
// so the table is bounded and retains no name.
func EncodeHiddenDateKey(target indexcmd.ObjectKey) []byte {
	return TableHiddenDate.EncodeNumber(HashChange(target.Bucket, target.Key).GetSlot())
}

// ReadHiddenDate returns the row of target's slot, or the zero value.
func (r *Reader) ReadHiddenDate(target indexcmd.ObjectKey) (row HiddenDate) {
	value := r.Get(EncodeHiddenDateKey(target))
	if value == nil {
		return row
	}
	number, value := r.DecodeUvarint(value)
	row.date = int64(number)
	for len(value) > 0 {
		number, value = r.DecodeUvarint(value)
		row.hashes = append(row.hashes, ChangeHash(number))
	}
	return row
}
