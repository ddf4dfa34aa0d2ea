package index

import (
	"photostore/internal/codec"
	"photostore/internal/model"
	"photostore/internal/wire"
)

func (t *transaction) applyObjectCommand(command *wire.Command, target wire.ObjectKey, result *wire.CommandResult) *model.Error {
	switch {
	case command.PutObject != nil:
		return t.putObject(command.PutObject, target, result)
	case command.DeleteObject != nil:
		return t.deleteObject(command.DeleteObject, result)
	case command.UpdateObject != nil:
		return t.updateObject(command.UpdateObject, result)
	default:
		return t.completeUpload(command.CompleteUpload, result)
	}
}

func describeVersion(object *model.Object, result *wire.CommandResult) {
	result.Version, result.IsNullVersion = object.Version, object.IsNullVersion
	result.IsDeleteMarker, result.ModifiedAt = object.IsDeleteMarker, object.ModifiedAt
}

func (t *transaction) checkCondition(target wire.ObjectKey, version model.VersionID, condition wire.Condition) *model.Error {
	if condition == (wire.Condition{}) {
		return nil
	}
	current, _ := t.findVersion(target, version)
	switch {
	case current == nil || current.IsDeleteMarker:
		if condition.IfMatch != "" || condition.IfVersion != 0 {
			return model.Errorf(model.CodeNoSuchKey, "The specified key does not exist.")
		}
	case condition.IfAbsent, condition.IfVersion != 0 && condition.IfVersion != current.Version,
		condition.IfMatch != "" && condition.IfMatch != "*" && condition.IfMatch != current.FormatETag():
		return model.Errorf(model.CodePreconditionFailed, "At least one of the preconditions that you specified did not hold.")
	}
	return nil
}

func (t *transaction) putObject(command *wire.PutObject, target wire.ObjectKey, result *wire.CommandResult) *model.Error {
	upload := wire.UploadRef{Target: target, ID: command.Upload}
	if upload.ID != 0 {
		if _, err := t.getOpenUpload(upload); err != nil {
			return err
		}
	}
	if err := t.checkCondition(target, model.LatestVersion, command.Condition); err != nil {
		return err
	}
	if err := t.linkBlobs(upload.ID, command.Object.Blobs, command.Placement); err != nil {
		return err
	}
	if upload.ID != 0 {
		t.removeUpload(upload)
	}
	t.addVersion(target, &command.Object, result)
	return nil
}

func (t *transaction) addVersion(target wire.ObjectKey, object *model.Object, result *wire.CommandResult) {
	versioning := t.buckets[target.Bucket].Versioning
	object.Version, object.ModifiedAt = model.VersionID(t.allocateID()), t.batch.Time
	object.IsNullVersion = versioning != model.VersioningEnabled
	if object.IsNullVersion {
		if replaced, rowKey := t.findVersion(target, model.NullVersion); replaced != nil {
			t.doomBlobs(replaced.Blobs)
			t.deleteRow(rowKey)
		}
	}
	if versioning != model.VersioningOff {
		if current := decodeManifest(target.Key, t.getRow(newObjectKey(target))); current != nil {
			t.setRow(newVersionKey(target, current.Version), current.AppendManifest(nil))
			t.deleteRow(newObjectKey(target))
		}
	}
	rowKey := newObjectKey(target)
	if object.IsDeleteMarker {
		rowKey = newVersionKey(target, object.Version)
	}
	t.setRow(rowKey, object.AppendManifest(nil))
	describeVersion(object, result)
}

func (t *transaction) deleteObject(command *wire.DeleteObject, result *wire.CommandResult) *model.Error {
	target := command.Target
	if err := t.checkCondition(target, command.Version, command.Condition); err != nil && err.Code != model.CodeNoSuchKey {
		return err
	}
	if command.Version == model.LatestVersion && t.buckets[target.Bucket].Versioning != model.VersioningOff {
		t.addVersion(target, &model.Object{IsDeleteMarker: true}, result)
		return nil
	}
	removed, rowKey := t.findVersion(target, command.Version)
	if removed == nil {
		return nil
	}
	t.doomBlobs(removed.Blobs)
	t.deleteRow(rowKey)
	describeVersion(removed, result)
	if latest, rowKey := t.findVersion(target, model.LatestVersion); latest != nil && !latest.IsDeleteMarker && rowKey[0] == tableVersion {
		t.deleteRow(rowKey)
		t.setRow(newObjectKey(target), latest.AppendManifest(nil))
	}
	return nil
}

func (t *transaction) updateObject(command *wire.UpdateObject, result *wire.CommandResult) *model.Error {
	object, rowKey := t.findVersion(command.Target, command.Version)
	if object == nil || object.IsDeleteMarker {
		return model.Errorf(model.CodeNoSuchKey, "The specified key does not exist.")
	}
	if command.SetTags {
		object.Attributes.Tags = command.Tags
	}
	replaceValue(&object.Attributes.IsPublic, command.IsPublic)
	t.setRow(rowKey, object.AppendManifest(nil))
	describeVersion(object, result)
	return nil
}

func newStagedKey(upload model.UploadID, id model.BlobID) []byte {
	return append(newKey(tableStaged, uint64(upload)), id[:]...)
}

// linkBlobs takes over staged blobs, and enters the last blob if it has a placement.
func (t *transaction) linkBlobs(upload model.UploadID, blobs []model.BlobRef, placement *wire.Placement) *model.Error {
	if t.Settings.IndexFull {
		return model.Errorf(model.CodeDiskFull, "a metadata disk is nearly full, so new objects are refused")
	}
	staged := blobs
	if placement != nil && len(blobs) > 0 {
		staged = blobs[:len(blobs)-1]
	}
	for _, blob := range staged {
		if t.getRow(newStagedKey(upload, blob.ID)) == nil {
			return model.Errorf(model.CodeInvalidRequest, "blob %v is not staged under upload %d", blob.ID, upload)
		}
	}
	if len(staged) < len(blobs) {
		if err := t.enterBlob(blobs[len(staged)], placement); err != nil {
			return err
		}
	}
	for _, blob := range staged {
		t.deleteRow(newStagedKey(upload, blob.ID))
	}
	return nil
}

// enterBlob enforces invariants I1, I2 and I4.
func (t *transaction) enterBlob(blob model.BlobRef, placement *wire.Placement) *model.Error {
	if generation := blob.ID.Generation(); generation < t.getFloor() || generation > t.Generation {
		return model.Errorf(model.CodeStalePlacement, "blob %v is outside generations %d to %d", blob.ID, t.getFloor(), t.Generation)
	}
	if err := t.placement.CheckAcks(blob.ID, placement.Acks, placement.Epoch); err != nil {
		return classifyError(err)
	}
	partition := blob.ID.Partition(t.Map.PartitionCount)
	if t.getRow(newBlobKey(partition, blob.ID)) != nil {
		return model.Errorf(model.CodeStalePlacement, "blob %v is already in the index", blob.ID)
	}
	t.setRow(newBlobKey(partition, blob.ID), codec.Marshal(&blob))
	digest := t.getDigest(partition)
	digest.Add(blob.ID, blob.Size)
	t.setRow(newKey(tableDigest, uint64(partition)), codec.Marshal(&digest))
	return nil
}

func (t *transaction) doomBlobs(blobs []model.BlobRef) {
	for _, blob := range blobs {
		t.setRow(append(newKey(tableDoomed, uint64(t.Generation)), blob.ID[:]...), codec.Marshal(&blob))
	}
}
