package index

import (
	"bytes"
	"maps"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Each bucket has a row in tableUsage, unless its counts are all zero.
//
// The rows count exactly the versions whose row keys precede header.UsageCursor, or all versions once
// header.IsUsageComplete is set. A cluster that had format 1 starts with an empty cursor. The leader
// then proposes countUsage until it has passed both tables. Meanwhile a write behind the cursor
// adjusts the counts, and one ahead of it is left for the scan, so every version counts once.

// rowsPerUsageStep keeps a step of the scan to a few milliseconds of the apply loop.
const rowsPerUsageStep = 5000

func (r *rowReader) readUsage(bucket model.BucketID) indexquery.Usage {
	if stored := decodeRecord[indexquery.Usage](r, r.get(tableUsage.encodeNumber(uint64(bucket)))); stored != nil {
		return *stored
	}
	return indexquery.Usage{}
}

// openUsage returns the bucket's counts, which storeUsage stores.
func (t *transaction) openUsage(bucket model.BucketID) *indexquery.Usage {
	usage := t.openedUsage[bucket]
	if usage == nil {
		stored, isCached := t.storedUsage[bucket]
		if !isCached {
			stored = t.readUsage(bucket)
		}
		usage = &stored
		t.openedUsage[bucket] = usage
	}
	return usage
}

func (t *transaction) storeUsage() {
	for bucket, usage := range t.openedUsage {
		if key := tableUsage.encodeNumber(uint64(bucket)); *usage == (indexquery.Usage{}) {
			t.deleteRow(key)
			delete(t.storedUsage, bucket)
		} else {
			t.setRecord(key, usage)
			t.storedUsage[bucket] = *usage
		}
	}
	clear(t.openedUsage)
}

func (s *state) isRowCounted(rowKey []byte) bool {
	return s.IsUsageComplete || string(rowKey) < s.UsageCursor
}

// adjustUsage records that the row of object is added, if sign is 1, or removed, if sign is -1.
func (t *transaction) adjustUsage(rowKey []byte, object *model.Object, sign int64) {
	if t.isRowCounted(rowKey) {
		addToUsage(t.openUsage(model.BucketID(decodeNumber(rowKey))), table(rowKey[0]), object, sign)
	}
}

func addToUsage(usage *indexquery.Usage, source table, object *model.Object, sign int64) {
	switch {
	case source == tableCurrent:
		usage.Objects += sign
		usage.Bytes += sign * object.Size
	case object.IsDeleteMarker:
		usage.DeleteMarkers += sign
	default:
		usage.NoncurrentVersions += sign
		usage.NoncurrentBytes += sign * object.Size
	}
}

// countUsage moves the cursor past up to rowsPerUsageStep versions.
func (t *transaction) countUsage() {
	if t.Format < model.Format2 || t.IsUsageComplete {
		return
	}
	const maxBytesPerStep = 4 << 20
	rowCount, byteCount := 0, 0
	for rowKey, value := range t.scanVersions([]byte(t.UsageCursor)) {
		if rowCount == rowsPerUsageStep || byteCount >= maxBytesPerStep {
			t.UsageCursor = string(rowKey)
			return
		}
		summary := t.decodeSummary("", value)
		addToUsage(t.openUsage(model.BucketID(decodeNumber(rowKey))), table(rowKey[0]), &summary, 1)
		rowCount++
		byteCount += len(value)
	}
	t.UsageCursor, t.IsUsageComplete = "", true
}

// scanVersions yields the rows of tableCurrent and then of tableHistory, from the row key start on.
func (r *rowReader) scanVersions(start []byte) func(yield func(key, value []byte) bool) {
	return func(yield func(key, value []byte) bool) {
		for _, source := range []table{tableCurrent, tableHistory} {
			lower := slices.MaxFunc([][]byte{start, source.encodePrefix()}, bytes.Compare)
			upper := computePrefixEnd(source.encodePrefix())
			if bytes.Compare(lower, upper) >= 0 {
				continue
			}
			for key, value := range r.scanRange(lower, upper) {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// hasVersions reports whether a bucket has objects, versions or delete markers.
func (t *transaction) hasVersions(bucket model.BucketID) bool {
	if t.IsUsageComplete {
		return *t.openUsage(bucket) != indexquery.Usage{}
	}
	return t.hasPrefix(tableCurrent.encodeNumber(uint64(bucket))) ||
		t.hasPrefix(tableHistory.encodeNumber(uint64(bucket)))
}

// listUsage returns the usage of every bucket, sorted by name.
func (v *view) listUsage() ([]indexquery.BucketUsage, error) {
	switch {
	case v.Format < model.Format2:
		return nil, model.Errorf(model.CodeInvalidRequest,
			"buckets are counted once every process has been upgraded to format %d", model.Format2)
	case !v.IsUsageComplete:
		return nil, model.Errorf(model.CodeInvalidRequest,
			"the versions from before the upgrade are still being counted: %d so far", v.countVersions())
	}
	usage := make([]indexquery.BucketUsage, 0, len(v.bucketsByName))
	for _, name := range slices.Sorted(maps.Keys(v.bucketsByName)) {
		usage = append(usage, indexquery.BucketUsage{Name: name, Usage: v.readUsage(v.bucketsByName[name].ID)})
	}
	return usage, nil
}

func (v *view) countVersions() (versionCount int64) {
	for id := range v.bucketsByID {
		usage := v.readUsage(id)
		versionCount += usage.Objects + usage.NoncurrentVersions + usage.DeleteMarkers
	}
	return versionCount
}
