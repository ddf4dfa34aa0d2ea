package rows

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// maxHiddenHashCount bounds a row of TableHiddenDate, and is part of the format.
const maxHiddenHashCount = 16

// HiddenDate describes the objects of one slot that were deleted so soon that a new version could get their date,
// or an earlier one. Dates are in seconds since the Unix epoch.
type HiddenDate struct {
	// overflowDate is the highest date among the entries that maxHiddenHashCount has evicted.
	overflowDate int64
	// entries is sorted by date, and has each hash at most once.
	entries []hiddenEntry
}

type hiddenEntry struct {
	hash ChangeHash
	date int64
}

// HashObjectName returns the target of the functions in this file, and is part of the format. It takes bucketName
// because a bucket that is deleted and created again has another ID, while its objects have the same URLs.
func HashObjectName(bucketName, key string) ChangeHash {
	return HashChange(0, bucketName).extend("/").extend(key)
}

// GetDate returns the highest date of target's deleted objects, or zero if the row has no entry for it.
func (h HiddenDate) GetDate(target ChangeHash) int64 {
	for _, entry := range h.entries {
		if entry.hash == target {
			return entry.date
		}
	}
	return 0
}

// GetHighestDate returns the highest date in the row, of any key.
func (h HiddenDate) GetHighestDate() int64 {
	if len(h.entries) == 0 {
		return h.overflowDate
	}
	return max(h.overflowDate, h.entries[len(h.entries)-1].date)
}

// MatchesKey reports whether an object of target with that date or a later one may have been deleted.
func (h HiddenDate) MatchesKey(target ChangeHash, date int64) bool {
	return date <= max(h.overflowDate, h.GetDate(target))
}

// EncodeWithKey returns the value of a row that has date for target, and the other entries of h from minDate on.
func (h HiddenDate) EncodeWithKey(target ChangeHash, date, minDate int64) []byte {
	entries := slices.DeleteFunc(slices.Clone(h.entries),
		func(entry hiddenEntry) bool { return entry.hash == target || entry.date < minDate })
	entries = append(entries, hiddenEntry{target, date})
	slices.SortStableFunc(entries, func(a, b hiddenEntry) int { return cmp.Compare(a.date, b.date) })
	overflowDate := h.overflowDate
	if len(entries) > maxHiddenHashCount {
		overflowDate, entries = max(overflowDate, entries[0].date), entries[1:]
	}
	value := binary.AppendUvarint(nil, uint64(overflowDate))
	for _, entry := range entries {
		value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(entry.hash)), uint64(entry.date))
	}
	return value
}

// EncodeHiddenDateKey returns the key of target's row in TableHiddenDate. Object keys share these rows,
// so the table is bounded and retains no name.
func EncodeHiddenDateKey(target ChangeHash) []byte {
	return TableHiddenDate.EncodeNumber(target.GetSlot())
}

// ReadHiddenDate returns the row of target's slot, or the zero value.
func (r *Reader) ReadHiddenDate(target ChangeHash) HiddenDate {
	return r.DecodeHiddenDate(r.Get(EncodeHiddenDateKey(target)))
}

// DecodeHiddenDate returns the zero value if value is nil.
func (r *Reader) DecodeHiddenDate(value []byte) (row HiddenDate) {
	if value == nil {
		return row
	}
	number, value := r.DecodeUvarint(value)
	row.overflowDate = int64(number)
	for len(value) > 0 {
		var hash, date uint64
		hash, value = r.DecodeUvarint(value)
		date, value = r.DecodeUvarint(value)
		row.entries = append(row.entries, hiddenEntry{ChangeHash(hash), int64(date)})
	}
	return row
}
