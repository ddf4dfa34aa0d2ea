package apply

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Each bucket has a row in rows.TableUsage, unless its counts are all zero.
//
// The rows count exactly the versions whose row keys precede header.UsageCursor, or all versions once
// header.IsUsageComplete is set. A cluster that had format 1 starts with an empty cursor. The leader
// then proposes countUsage until it has passed both tables. Meanwhile a write behind the cursor
// adjusts the counts, and one ahead of it is left for the scan, so every version counts once.

// RowsPerUsageStep keeps a step of the scan to a few milliseconds of the apply loop.
const RowsPerUsageStep = 5000

// openUsage returns the bucket's counts, which storeUsage stores.
func (t *Transaction) openUsage(bucket model.BucketID) *indexquery.Usage {
	usage := t.openedUsage[bucket]
	if usage == nil {
		stored, isCached := t.storedUsage[bucket]
		if !isCached {
			stored = t.ReadUsage(bucket)
		}
		usage = &stored
		t.openedUsage[bucket] = usage
	}
	return usage
}

func (t *Transaction) storeUsage() {
	for bucket, usage := range t.openedUsage {
		if key := rows.TableUsage.EncodeNumber(uint64(bucket)); *usage == (indexquery.Usage{}) {
			t.deleteRow(key)
			delete(t.storedUsage, bucket)
		} else {
			t.setRecord(key, usage)
			t.storedUsage[bucket] = *usage
		}
	}
	clear(t.openedUsage)
}

// adjustUsage records that the row of object is added, if sign is 1, or removed, if sign is -1.
func (t *Transaction) adjustUsage(rowKey []byte, object *model.Object, sign int64) {
	if t.IsRowCounted(rowKey) {
		rows.AddToUsage(t.openUsage(model.BucketID(rows.DecodeNumber(rowKey))), rows.Table(rowKey[0]), object, sign)
	}
}

// countUsage moves the cursor past up to RowsPerUsageStep versions.
func (t *Transaction) countUsage() {
	if t.Format < model.Format2 || t.IsUsageComplete {
		return
	}
	const maxBytesPerStep = 4 << 20
	rowCount, byteCount := 0, 0
	for rowKey, value := range t.ScanVersions([]byte(t.UsageCursor)) {
		if rowCount == RowsPerUsageStep || byteCount >= maxBytesPerStep {
			t.UsageCursor = string(rowKey)
			return
		}
		summary := t.DecodeSummary("", value)
		rows.AddToUsage(t.openUsage(model.BucketID(rows.DecodeNumber(rowKey))), rows.Table(rowKey[0]), &summary, 1)
		rowCount++
		byteCount += len(value)
	}
	t.UsageCursor, t.IsUsageComplete = "", true
}

// hasVersions reports whether a bucket has objects, versions or delete markers.
func (t *Transaction) hasVersions(bucket model.BucketID) bool {
	if t.IsUsageComplete {
		usage := t.openUsage(bucket)
		return usage.Objects+usage.NoncurrentVersions+usage.DeleteMarkers != 0
	}
	return t.HasPrefix(rows.TableCurrent.EncodeNumber(uint64(bucket))) ||
		t.HasPrefix(rows.TableHistory.EncodeNumber(uint64(bucket)))
}

// DeletionCause says how a version has been destroyed or hidden.
type DeletionCause int

// The causes.
const (
	// CauseRemoval is a delete that destroys a version, and CauseMarker one that hides it behind a delete marker.
	CauseRemoval DeletionCause = iota
	CauseMarker
	// CauseOverwrite is a write that destroys the null version.
	CauseOverwrite
	// CauseExpiry is a lifecycle rule that destroys or hides a version.
	CauseExpiry
	causeCount
)

// DeletionCounts has a count of versions for each DeletionCause.
type DeletionCounts [causeCount]int64

// countDeletion follows the writes of m, and changes only the statistics.
func (t *Transaction) countDeletion(m *mutation) {
	isDestruction := m.destroyed != nil && !m.destroyed.IsDeleteMarker
	isMarker := m.added != nil && m.added.IsDeleteMarker
	cause := CauseRemoval
	switch {
	case !isDestruction && (!isMarker || m.key.current == nil):
		return
	case m.isExpiry:
		cause = CauseExpiry
	case !isDestruction:
		cause = CauseMarker
	case m.added != nil && !isMarker:
		cause = CauseOverwrite
	}
	counts := t.Statistics.Deletions[m.key.bucket.Name]
	if counts == nil {
		if t.Statistics.Deletions == nil {
			t.Statistics.Deletions = map[string]*DeletionCounts{}
		}
		counts = new(DeletionCounts)
		t.Statistics.Deletions[m.key.bucket.Name] = counts
	}
	counts[cause]++
}
