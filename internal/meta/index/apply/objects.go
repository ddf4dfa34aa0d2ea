package apply

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) putObject(command *indexcmd.PutObject) (result indexcmd.CommandResult, err error) {
	object := &command.Object
	key, err := t.openKey(indexcmd.ObjectKey{Bucket: command.Bucket, Key: object.Key}, t.batch.knownIndex)
	if err != nil {
		return result, err
	}
	if err := t.checkPut(command, key); err != nil {
		return result, err
	}
	if err := t.linkUploadedBlobs(key.ObjectKey, command.Upload, object, command.Placement); err != nil {
		return result, err
	}
	t.recordCondition(key, command.Condition, command.Source.Version)
	return t.addVersion(key, object), nil
}

// checkPut also completes the attributes of a copy within key.
func (t *Transaction) checkPut(command *indexcmd.PutObject, key keyState) error {
	if command.Object.IsDeleteMarker {
		return model.Errorf(model.CodeInvalidArgument, "PutObject cannot write a delete marker")
	}
	if err := key.bucket.CheckNewACL(command.Object.Attributes.IsPublic); err != nil {
		return err
	}
	if err := t.checkWriteCondition(command.Condition, key); err != nil {
		return err
	}
	return t.applySelfCopy(key, command.Source, &command.Object)
}

// linkUploadedBlobs hands its blobs over to object, and ends their internal upload unless uploadID is zero.
func (t *Transaction) linkUploadedBlobs(
	target indexcmd.ObjectKey, uploadID model.UploadID, object *model.Object, placement *indexcmd.PlacementProof,
) (err error) {
	var upload *rows.Upload
	if uploadID != 0 {
		upload, err = t.findActiveUpload(indexcmd.UploadRef{Target: target, ID: uploadID})
		if err != nil {
			return err
		}
		if !upload.Upload.IsInternal {
			return rows.ErrNoSuchUpload
		}
	}
	if err := t.linkBlobs(uploadID, object.Blobs, object.Seals, object.Size, placement); err != nil {
		return err
	}
	if upload != nil {
		t.removeUpload(upload)
	}
	return nil
}

func (t *Transaction) checkWriteCondition(condition indexcmd.Condition, key keyState) error {
	if err := checkCondition(condition, key.current); err != nil {
		return err
	}
	return t.checkReversible(condition, key)
}

// checkReversible evaluates condition.IfReversible for a write, or for a delete that names no version.
// From model.Format4 on, it also protects a current version that is not the null version.
func (t *Transaction) checkReversible(condition indexcmd.Condition, key keyState) error {
	if !condition.IfReversible || t.Format < model.Format3 || key.bucket.Versioning == model.VersioningEnabled {
		return nil
	}
	changesObject := key.current != nil && t.Format >= model.Format4
	if row := t.findKeyVersion(key, model.NullVersion); !changesObject && (row == nil || row.IsDeleteMarker) {
		return nil
	}
	return model.Errorf(model.CodeAccessDenied,
		"the access key may not destroy the existing object, and the bucket %q does not have versioning enabled",
		key.bucket.Name)
}

// checkCondition evaluates a condition against a version, which is nil if there is no object.
func checkCondition(condition indexcmd.Condition, row *rows.Version) error {
	switch {
	case row == nil:
		return condition.CheckVersion(0, "")
	case condition.IfMatch == "":
		return condition.CheckVersion(row.Version, "")
	}
	return condition.CheckVersion(row.Version, row.FormatETag())
}

// applySelfCopy checks that the source of a copy within key still exists, and updates the tags of object from it.
func (t *Transaction) applySelfCopy(key keyState, source indexcmd.SelfCopy, object *model.Object) error {
	if source.Version == 0 || t.Format < model.Format2 {
		return nil
	}
	row := t.findKeyVersion(key, source.Version)
	if row == nil {
		return model.Errorf(model.CodePreconditionFailed,
			"the source version of key %q was replaced or deleted during the copy", key.Key)
	}
	if source.KeepsTags {
		attributes := object.Attributes
		attributes.Tags = row.Attributes.Tags
		t.replaceAttributes(object, attributes, row)
	}
	return nil
}

// replaceAttributes gives attributes to object, which is a copy of source and has its blobs already.
func (t *Transaction) replaceAttributes(object *model.Object, attributes model.Attributes, source *rows.Version) {
	if t.Format < model.Format4 {
		object.Attributes = attributes
	} else {
		object.ReplaceAttributes(attributes, source.GetWriteTime())
	}
}

var errNoSuchKey = model.Errorf(model.CodeNoSuchKey, "the key does not exist")

// addVersion makes object, which may be a delete marker, the newest version of the key. It assigns
// the object's version and timestamp.
func (t *Transaction) addVersion(key keyState, object *model.Object) indexcmd.CommandResult {
	object.Version, object.ModifiedAt = model.VersionID(t.assignID()), t.selectVersionTime(key)
	object.PromotedAt, object.SharesDate = 0, t.isDateShared(key, object)
	object.HiddenDate = t.findLaterHiddenDate(key, object)
	object.History = object.History.CopyForSharedBlobs()
	object.IsNullVersion = key.bucket.Versioning != model.VersioningEnabled
	t.recordOrigin(key, object)
	object.Origin.TimeOffset = object.ModifiedAt - t.batch.time
	var replaced *rows.Version
	if object.IsNullVersion {
		replaced = t.findKeyVersion(key, model.NullVersion)
	}
	if replaced != nil {
		t.releaseVersionBlobs(replaced.Blobs)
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
		if t.Format >= model.Format4 {
			t.MaxMarkerTime = max(t.MaxMarkerTime, object.ModifiedAt)
		}
	} else {
		t.replaceCurrentRow(key, row)
		t.GatewayTime = t.batch.clientTime
	}
	result := describeVersion(object)
	if object.Origin.UndoTarget != 0 {
		result.TimeOffset = object.Origin.TimeOffset
	}
	return result
}

func describeVersion(object *model.Object) indexcmd.CommandResult {
	return indexcmd.CommandResult{
		Version:        object.Version,
		IsNullVersion:  object.IsNullVersion,
		IsDeleteMarker: object.IsDeleteMarker,
		ModifiedAt:     object.ModifiedAt,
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
		row.IsCurrent = true
		t.setRow(rowKey, row.Encode())
		if key.current == nil {
			t.writer.RecordCreatedKey(rowKey)
		}
	} else if key.current != nil {
		t.recordHiddenDate(key)
		t.deleteRow(rowKey)
	}
}

func (t *Transaction) insertHistoryRow(target indexcmd.ObjectKey, row *rows.Version) {
	rowKey := rows.EncodeHistoryKey(target, row.Version)
	t.setRow(rowKey, row.Encode())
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

func (t *Transaction) deleteObject(
	command *indexcmd.DeleteObject, knownIndex model.LogIndex,
) (result indexcmd.CommandResult, err error) {
	key, err := t.openKey(command.Target, knownIndex)
	if err != nil {
		return result, err
	}
	addsMarker := command.Version == model.LatestVersion && key.bucket.Versioning != model.VersioningOff
	if err := t.checkReversible(command.Condition, key); err != nil {
		return result, err
	}
	isConditional := command.Condition != indexcmd.Condition{IfReversible: command.Condition.IfReversible}
	var row *rows.Version
	if !addsMarker || isConditional {
		row = t.findKeyVersion(key, command.Version)
	}
	if row != nil && isConditional {
		if row.IsDeleteMarker && addsMarker {
			return result, model.Errorf(model.CodePreconditionFailed, "the newest version is a delete marker")
		}
		if err := checkCondition(command.Condition, row); err != nil {
			return result, err
		}
	}
	// A delete that finds nothing is a change too: a late write must not land after it.
	t.recordKeyChange(key.ObjectKey)
	t.recordCondition(key, command.Condition, command.Version)
	if !addsMarker && !command.IsLost {
		t.recordDeleteWithoutMarker(key.bucket)
	}
	switch {
	case addsMarker && (row != nil || !isConditional):
		return t.addVersion(key, &model.Object{Key: key.Key, IsDeleteMarker: true}), nil
	case row == nil:
		return result, nil
	}
	if command.IsLost && t.Format >= model.Format4 {
		t.Settings.LostVersionCount++
	}
	t.removeVersion(key, row)
	result = describeVersion(&row.Object)
	result.ModifiedAt = 0
	return result, nil
}

// removeVersion removes one version for good. If it was the newest, the next one takes over.
func (t *Transaction) removeVersion(key keyState, row *rows.Version) {
	t.releaseVersionBlobs(row.Blobs)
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

func (t *Transaction) updateObject(command *indexcmd.UpdateObject) (result indexcmd.CommandResult, err error) {
	key, err := t.openKey(command.Target, t.batch.knownIndex)
	if err != nil {
		return result, err
	}
	row := t.findKeyVersion(key, command.Version)
	switch {
	case command.Version == model.LatestVersion && key.current == nil:
		return result, errNoSuchKey
	case row == nil:
		return result, model.Errorf(model.CodeNoSuchVersion, "the version does not exist")
	case row.IsDeleteMarker:
		return result, model.Errorf(model.CodeMethodNotAllowed, "the version is a delete marker")
	}
	if err := key.bucket.CheckNewACL(command.IsPublic != nil && *command.IsPublic); err != nil {
		return result, err
	}
	attributes := row.Attributes
	if command.SetTags {
		attributes.Tags = command.Tags
	}
	assignIfSet(&attributes.IsPublic, command.IsPublic)
	isChanged := attributes.IsPublic != row.Attributes.IsPublic || !slices.Equal(attributes.Tags, row.Attributes.Tags)
	if isChanged && t.Format >= model.Format4 && !command.SkipsHistory {
		row.RecordAttributeChange(t.batch.time, attributes.Tags, key.bucket.Versioning == model.VersioningEnabled)
	}
	row.Attributes = attributes
	if row.IsCurrent && t.Format >= model.Format4 {
		t.batch.replacedIndexes[key.ObjectKey], row.WrittenIndex = key.writtenIndex, t.batch.index
	}
	t.storeEditedVersion(key, row)
	t.forbidBackdatingAfter(key.ObjectKey, row.Version)
	t.recordKeyChange(key.ObjectKey)
	return describeVersion(&row.Object), nil
}

func (t *Transaction) storeEditedVersion(key keyState, row *rows.Version) {
	if row.IsCurrent {
		t.replaceCurrentRow(key, row)
	} else {
		t.setRow(rows.EncodeHistoryKey(key.ObjectKey, row.Version), row.Encode())
	}
}

func (t *Transaction) rewriteObject(command *indexcmd.RewriteObject) (result indexcmd.CommandResult, err error) {
	key, err := t.openKey(command.Target, t.batch.knownIndex)
	if err != nil {
		return result, err
	}
	if key.current == nil {
		return result, errNoSuchKey
	}
	if err := key.bucket.CheckNewACL(command.Attributes.IsPublic); err != nil {
		return result, err
	}
	if err := t.checkWriteCondition(command.Condition, key); err != nil {
		return result, err
	}
	if key.bucket.Versioning == model.VersioningEnabled || !key.current.IsNullVersion {
		return result, indexcmd.ErrVersioningChanged
	}
	object := key.current.Object
	object.Origin = model.VersionOrigin{}
	t.replaceAttributes(&object, command.Attributes, key.current)
	if err := t.applySelfCopy(key, command.Source, &object); err != nil {
		return result, err
	}
	if err := t.checkRestoredBlobs(key.current.Blobs); err != nil {
		return result, err
	}
	// The blobs pass to the new version, so the replaced one releases none.
	replaced := *key.current
	replaced.Blobs = nil
	key.current = &replaced
	t.recordDependentChange(key.ObjectKey)
	return t.addVersion(key, &object), nil
}
