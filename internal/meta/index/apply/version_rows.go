package apply

import (
	"encoding/binary"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Only changeVersion leads to the functions of this file. None of them can fail.

// addVersion makes m.added the newest version of the key. It assigns the object's version and timestamp.
func (t *Transaction) addVersion(m *mutation) {
	key, object, replaced := m.key, m.added, m.destroyed
	object.Version, object.ModifiedAt = model.VersionID(t.assignID()), t.selectVersionTime(key)
	object.PromotedAt, object.SharesDate = 0, t.isDateShared(key, object)
	object.HiddenDate = t.findLaterHiddenDate(key, object)
	object.History = object.History.CopyForSharedBlobs()
	object.IsNullVersion = key.bucket.Versioning != model.VersioningEnabled
	t.assignLock(m, object)
	t.recordOrigin(key, object)
	object.Origin.TimeOffset = object.ModifiedAt - t.batch.time
	t.acquireBlobs(key.ObjectKey, object, m.source)
	if replaced != key.current {
		t.chargeVersion(replaced)
	}
	if replaced != nil {
		t.releaseVersionBlobs(&replaced.Object)
		t.recordSealedTagRelease(key, replaced)
		if !replaced.IsCurrent {
			t.recordNullVersionRemoval(key, replaced)
			t.deleteHistoryRow(key.ObjectKey, replaced)
			t.recordRemovedDelete(key, replaced)
		}
	}
	if key.current != nil && key.current != replaced {
		hidden := *key.current
		hidden.SharesDate = hidden.SharesDate || (object.SharesDate && hasSameDate(&hidden.Object, object))
		t.insertHistoryRow(key.ObjectKey, &hidden)
	} else if key.current == nil && object.SharesDate {
		if newest := t.findKeyVersion(key, model.LatestVersion); newest != nil {
			t.markSharedDate(key.ObjectKey, newest.Version, object)
		}
	}
	row := &rows.Version{Object: *object, WrittenIndex: t.batch.index}
	t.batch.replacedIndexes[key.ObjectKey] = key.writtenIndex
	if object.IsDeleteMarker {
		t.insertHistoryRow(key.ObjectKey, row)
		t.replaceCurrentRow(key, nil)
		if t.Format == model.Format4 {
			t.MaxMarkerTime = max(t.MaxMarkerTime, object.ModifiedAt)
		}
	} else {
		t.replaceCurrentRow(key, row)
		t.GatewayTime = t.batch.clientTime
	}
}

// insertBackdatedVersion stores row in front of its successor. A null version has been replaced by that already.
func (t *Transaction) insertBackdatedVersion(key keyState, row *rows.Version) {
	if row.IsNullVersion {
		t.scheduleBlobDeletion(row.Blobs...)
		return
	}
	if t.Format >= model.Format4 {
		row.SharesDate = true // It has the time of its successor.
		t.markSharedDate(key.ObjectKey, row.Version, &row.Object)
	}
	t.acquireBlobs(key.ObjectKey, &row.Object, blobSource{})
	t.insertHistoryRow(key.ObjectKey, row)
	// An expiry that was planned without this version could remove the delete marker above it.
	t.recordKeyChange(key.ObjectKey)
}

// removeVersion removes one version for good. If it was the newest, the next one takes over.
func (t *Transaction) removeVersion(key keyState, row *rows.Version) {
	t.releaseVersionBlobs(&row.Object)
	t.recordSealedTagRelease(key, row)
	if !row.IsCurrent {
		t.recordNullVersionRemoval(key, row)
		t.deleteHistoryRow(key.ObjectKey, row)
		if key.current != nil {
			t.recordRemovedDelete(key, row)
			return
		}
	}
	t.batch.replacedIndexes[key.ObjectKey] = key.writtenIndex
	next := t.FindVersion(key.bucket, key.Key, nil, model.LatestVersion)
	t.chargeVersion(next)
	if next != nil && t.Format >= model.Format4 && row.Version > next.Version {
		next.WrittenIndex = t.batch.index
		if next.IsDeleteMarker {
			t.storeEditedVersion(key, next)
		}
	}
	if next == nil || next.IsDeleteMarker {
		t.recordRemovedDelete(key, row)
		t.replaceCurrentRow(key, nil)
		return
	}
	t.deleteHistoryRow(key.ObjectKey, next)
	if t.Format >= model.Format4 && row.Version > next.Version {
		next.PromotedAt = max(t.batch.time, row.ModifiedAt, row.PromotedAt)
		next.HiddenDate = t.findLaterHiddenDate(key, &next.Object)
	}
	if t.Format >= model.Format4 && key.current != nil {
		next.SharesDate = next.SharesDate || hasSameDate(&next.Object, &key.current.Object)
		t.recordHiddenDate(key)
	}
	t.replaceCurrentRow(key, next)
}

func (t *Transaction) storeEditedVersion(key keyState, row *rows.Version) {
	if row.IsCurrent {
		t.replaceCurrentRow(key, row)
	} else {
		t.setRow(rows.EncodeHistoryKey(key.ObjectKey, row.Version), row.Encode())
	}
}

// replaceCurrentRow writes the key's row in rows.TableCurrent, or removes it if row is nil.
func (t *Transaction) replaceCurrentRow(key keyState, row *rows.Version) {
	t.CurrentRows[key.ObjectKey] = row
	rowKey := rows.TableCurrent.EncodeObjectKey(key.ObjectKey)
	if key.current != nil {
		t.adjustUsage(rowKey, &key.current.Object, -1)
	}
	if row != nil {
		t.adjustUsage(rowKey, &row.Object, 1)
		row.IsCurrent, row.ChargedIndex = true, 0
		t.setVersionRow(rowKey, row)
	} else if key.current != nil {
		t.recordHiddenDate(key)
		t.deleteRow(rowKey)
	}
}

func (t *Transaction) setVersionRow(rowKey []byte, row *rows.Version) {
	t.encodedVersion = row.AppendValue(t.encodedVersion[:0])
	t.setRow(rowKey, t.encodedVersion)
}

func (t *Transaction) insertHistoryRow(target indexcmd.ObjectKey, row *rows.Version) {
	rowKey := rows.EncodeHistoryKey(target, row.Version)
	t.setVersionRow(rowKey, row)
	t.adjustUsage(rowKey, &row.Object, 1)
	t.HistoryGaps.RecordInsertion(target, row.Version)
	if row.IsNullVersion {
		t.setRow(rows.TableNullVersion.EncodeObjectKey(target), binary.AppendUvarint(nil, uint64(row.Version)))
	}
}

func (t *Transaction) deleteHistoryRow(target indexcmd.ObjectKey, row *rows.Version) {
	rowKey := rows.EncodeHistoryKey(target, row.Version)
	t.deleteRow(rowKey)
	t.adjustUsage(rowKey, &row.Object, -1)
	if row.IsNullVersion {
		t.deleteRow(rows.TableNullVersion.EncodeObjectKey(target))
	}
}
