package apply

import (
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) putObject(command *indexcmd.PutObject) (result indexcmd.CommandResult, err error) {
	object := &command.Object
	key, err := t.openKeyForWrite(indexcmd.ObjectKey{Bucket: command.Bucket, Key: object.Key}, command.Condition)
	if err != nil {
		return result, err
	}
	if err := checkNewObject(key, object); err != nil {
		return result, err
	}
	return t.addObject(key, command, nil)
}

// addObject makes the object of command the newest version. edits may be nil.
func (t *Transaction) addObject(
	key keyState, command *indexcmd.PutObject, edits *rows.OvertakingEdits,
) (indexcmd.CommandResult, error) {
	object := &command.Object
	put := mutation{key: key, kind: change.KindPut, condition: command.Condition, added: object, lock: object.Lock}
	return t.changeVersion(&put, func() (err error) {
		if err := t.applySelfCopy(key, command.Source, object); err != nil {
			return err
		}
		if command.SharedSource != nil && t.Format >= model.Format6 {
			err = t.shareSourceBlobs(&put, command.SharedSource)
		} else {
			err = t.linkUploadedBlobs(key.ObjectKey, command.Upload, object, command.Placement)
		}
		if err != nil {
			return err
		}
		if edits != nil {
			t.applyEdits(key, edits, object)
		}
		t.recordCondition(key, command.Condition, command.Source.Version)
		return nil
	})
}

func checkNewObject(key keyState, object *model.Object) error {
	if object.IsDeleteMarker {
		return model.Errorf(model.CodeInvalidArgument, "PutObject cannot write a delete marker")
	}
	return key.bucket.CheckNewACL(object.Attributes.IsPublic)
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
	if t.Format >= model.Format6 && source.ChecksTags && !slices.Equal(row.Attributes.Tags, source.ExpectedTags) {
		return errTagsChanged
	}
	if t.Format >= model.Format6 {
		object.Origin.UndoTarget = row.Origin.UndoTarget // The copy has the content that was brought back.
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

func (t *Transaction) deleteObject(
	command *indexcmd.DeleteObject, knownIndex model.LogIndex, isExpiry bool,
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
	deletion := mutation{key: key, kind: change.KindRemoval, removed: row, isExpiry: isExpiry}
	deletion.bypassesGovernance = command.BypassesGovernance
	if addsMarker && (row != nil || !isConditional) {
		deletion.kind, deletion.removed = change.KindMarker, nil
		deletion.added = &model.Object{Key: key.Key, IsDeleteMarker: true}
	}
	return t.changeVersion(&deletion, func() error {
		// A delete that finds nothing is a change too: a late write must not land after it.
		t.recordKeyChange(key.ObjectKey)
		if deletion.removed == nil && deletion.added == nil {
			t.batch.idleDeleteCount++
		}
		t.recordCondition(key, command.Condition, command.Version)
		if !addsMarker && !command.IsLost {
			t.recordDeleteWithoutMarker(key.bucket)
		}
		if deletion.removed != nil && command.IsLost && t.Format >= model.Format4 {
			t.Settings.LostVersionCount++
		}
		return nil
	})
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
	edited := *row
	switch keepsFormer := key.bucket.Versioning == model.VersioningEnabled; {
	case !isChanged || t.Format < model.Format4 || command.SkipsHistory:
	case t.Format >= model.Format6 && slices.Equal(attributes.Tags, row.Attributes.Tags):
		edited.RecordACLChange(t.batch.time, keepsFormer)
	default:
		edited.RecordAttributeChange(t.batch.time, attributes.Tags, keepsFormer)
	}
	edited.Attributes = attributes
	update := mutation{
		key: key, kind: change.KindUpdate, edited: &edited, setsTags: command.SetTags, setsACL: command.IsPublic != nil,
	}
	if err := t.editLock(&update, command); err != nil {
		return result, err
	}
	return t.changeVersion(&update, func() error {
		if edited.IsCurrent && t.Format >= model.Format4 {
			t.batch.replacedIndexes[key.ObjectKey], edited.WrittenIndex = key.writtenIndex, t.batch.index
		}
		t.recordOvertakingEdit(key, row, command)
		t.forbidBackdatingAfter(key.ObjectKey, edited.Version)
		t.recordKeyChange(key.ObjectKey)
		return nil
	})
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
	object := key.current.Object
	object.Origin = model.VersionOrigin{}
	t.replaceAttributes(&object, command.Attributes, key.current)
	if t.Format == model.Format5 {
		object.RecordRemovedHeaders(key.current.Attributes, key.current.GetWriteTime())
	}
	rewrite := mutation{key: key, kind: change.KindRewrite, condition: command.Condition, added: &object}
	return t.changeVersion(&rewrite, func() error {
		if key.bucket.Versioning == model.VersioningEnabled || !key.current.IsNullVersion {
			return indexcmd.ErrVersioningChanged
		}
		if err := t.applySelfCopy(key, command.Source, &object); err != nil {
			return err
		}
		if err := t.checkRestoredBlobs(key.current.Blobs); err != nil {
			return err
		}
		if t.Format >= model.Format6 {
			rewrite.source = inheritLabel(&object, &key.current.Object, true)
		} else {
			// The blobs pass to the new version, so the replaced one releases none.
			replaced := *key.current
			replaced.Blobs = nil
			rewrite.key.current, rewrite.destroyed = &replaced, &replaced
		}
		t.recordDependentChange(key.ObjectKey)
		return nil
	})
}
