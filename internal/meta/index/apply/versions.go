package apply

import (
	"maps"
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) linkVersion(command *indexcmd.LinkVersion) (result indexcmd.CommandResult, err error) {
	key, err := t.openKey(command.Target, t.batch.knownIndex)
	if err != nil {
		return result, err
	}
	if err := t.checkIndexSpace(); err != nil {
		return result, err
	}
	var newestVersion model.VersionID
	newest := t.findKeyVersion(key, model.LatestVersion)
	if newest != nil {
		newestVersion = newest.Version
	}
	if newestVersion != command.IfNewest {
		return result, model.Errorf(model.CodePreconditionFailed, "the newest version is %d, expected %d",
			newestVersion, command.IfNewest)
	}
	if command.IfUnchangedAfter != 0 && t.Format >= model.Format4 && newest != nil &&
		newest.WrittenIndex > command.IfUnchangedAfter {
		return result, model.Errorf(model.CodePreconditionFailed, "the object changed at log index %d, after %d",
			newest.WrittenIndex, command.IfUnchangedAfter)
	}
	if (command.SourceBucket == key.Bucket || command.SourceVersion == 0) &&
		key.bucket.Versioning != model.VersioningEnabled {
		return result, model.Errorf(model.CodeInvalidRequest,
			"bucket %q does not have versioning enabled", key.bucket.Name)
	}
	origin := model.VersionOrigin{UndoTarget: command.UndoTarget}
	if command.SourceVersion == 0 {
		marker := &model.Object{Key: key.Key, IsDeleteMarker: true, Origin: origin}
		return t.changeVersion(&mutation{key: key, kind: change.KindMarker, added: marker}, func() error {
			t.recordDependentChange(key.ObjectKey)
			t.recordKeyChange(key.ObjectKey)
			return nil
		})
	}
	t.recordDependentChange(key.ObjectKey) // Formats 3 and 4 do this even if the source is missing.
	sourceKey := key
	if command.SourceBucket != key.Bucket {
		sourceKey, err = t.openKey(indexcmd.ObjectKey{Bucket: command.SourceBucket, Key: key.Key}, t.batch.knownIndex)
		if err != nil {
			return result, err
		}
	}
	source := t.findKeyVersion(sourceKey, command.SourceVersion)
	if source == nil || source.IsDeleteMarker {
		return result, model.Errorf(model.CodeNoSuchVersion,
			"the source version %d does not exist or is a delete marker", command.SourceVersion)
	}
	object := source.Object
	object.Origin = origin
	if t.Format >= model.Format4 {
		object.FirstVersion = source.GetFirstVersion()
	}
	if command.Attributes != nil {
		t.replaceAttributes(&object, *command.Attributes, source)
	}
	isKeyPrivate := key.current == nil || !key.current.Attributes.IsPublic
	if (command.KeepsKeyPrivate && isKeyPrivate) || key.bucket.CheckNewACL(object.Attributes.IsPublic) != nil {
		object.Attributes.IsPublic = false
	}
	link := mutation{key: key, kind: change.KindLink, added: &object, source: blobSource{Object: &source.Object}}
	return t.changeVersion(&link, func() error { return nil })
}

// recordOrigin completes the Origin of object, which becomes the newest version of key.
func (t *Transaction) recordOrigin(key keyState, object *model.Object) {
	if t.Format < model.Format4 || key.bucket.Versioning == model.VersioningOff {
		if t.Format < model.Format6 || object.Origin.UndoTarget == 0 {
			object.Origin = model.VersionOrigin{}
		}
		return
	}
	object.Origin.IsKnown, object.Origin.Predecessor = true, 0
	if key.current != nil {
		object.Origin.Predecessor = key.current.Version
	}
}

// recordRemovedDelete maintains rows.TableRemovedDelete for a removal that promotes no older object. An upload
// to a key without a current object names no predecessor, so only that table shows that the key existed before.
func (t *Transaction) recordRemovedDelete(key keyState, removed *rows.Version) {
	if t.Format < model.Format4 || key.bucket.Versioning == model.VersioningOff ||
		(!removed.IsDeleteMarker && !removed.IsCurrent) {
		return
	}
	deletedAt := removed.ModifiedAt
	if removed.IsCurrent {
		deletedAt = max(deletedAt, removed.PromotedAt, t.batch.time)
	}
	if deletedAt > t.ReadRemovedDeleteTime(key.ObjectKey) {
		t.setRow(rows.EncodeRemovedDeleteKey(key.ObjectKey), rows.EncodeTime(deletedAt))
	}
	if t.Format >= model.Format5 {
		t.recordBucketLoss(key.Bucket, min(deletedAt, t.Time))
	}
}

// recordDeleteWithoutMarker remains so that the log of release 0.4.0 replays to the same checksum.
// It records no change of the bucket, because no client can observe one (invariant I6).
func (t *Transaction) recordDeleteWithoutMarker(bucket *model.Bucket) {
	if t.Format < model.Format4 || bucket.Creator != model.RecreatedBucketCreator {
		return
	}
	edited := *bucket
	edited.Creator = model.ConfirmedBucketCreator
	t.writeBucket(&edited)
}

// recordNullVersionRemoval maintains rows.TableMovedNullVersion, and precedes the removal of a noncurrent version.
func (t *Transaction) recordNullVersionRemoval(key keyState, removed *rows.Version) {
	if t.Format < model.Format4 || !removed.IsNullVersion {
		return
	}
	if newest := t.findKeyVersion(key, model.LatestVersion); newest != nil && newest.Version != removed.Version {
		t.setRow(rows.EncodeMovedNullVersionKey(key.ObjectKey), []byte{1})
	}
}

// replaceBlobs records no change of the key, because no client can observe one (invariant I6).
func (t *Transaction) replaceBlobs(command *indexcmd.ReplaceBlobs) (result indexcmd.CommandResult, err error) {
	key, err := t.openKey(command.Target, t.batch.knownIndex)
	if err != nil {
		return result, err
	}
	row := t.findKeyVersion(key, command.Version)
	if row == nil || len(row.Blobs) == 0 || row.Blobs[0].ID != command.IfFirstBlob {
		return result, model.Errorf(model.CodePreconditionFailed,
			"version %d does not exist or does not begin with blob %s", command.Version, command.IfFirstBlob)
	}
	replaced := *row
	replaced.Blobs, replaced.Seals = command.Blobs, command.Seals
	if t.Format >= model.Format4 {
		replaced.RecordSealedTags(command.SealedTags)
	}
	return t.changeVersion(&mutation{key: key, kind: change.KindReencryption, edited: &replaced}, func() error {
		if err := t.linkUploadedBlobs(key.ObjectKey, command.Upload, &replaced.Object, command.Placement); err != nil {
			return err
		}
		t.releaseVersionBlobs(&row.Object)
		t.acquireBlobs(key.ObjectKey, &replaced.Object, blobSource{})
		t.recordSealedTagRelease(key, row)
		return nil
	})
}

// expireAttributes records no change of the key either.
func (t *Transaction) expireAttributes(command *indexcmd.ExpireAttributes) {
	key, err := t.openKey(command.Target, t.batch.knownIndex)
	if err != nil {
		return // The next scan evaluates the rule again.
	}
	if row := t.findKeyVersion(key, command.Version); row != nil && row.History != nil {
		history := *row.History
		history.Former = slices.DeleteFunc(slices.Clone(history.Former),
			func(former model.FormerAttributes) bool { return former.ReplacedAt <= command.ReplacedUntil })
		edited := *row
		edited.History = &history
		expiry := mutation{key: key, kind: change.KindAttributeExpiry, edited: &edited, isExpiry: true}
		_, _ = t.changeVersion(&expiry, func() error { return nil }) // The next scan repeats a refused one.
	}
}

// recordSealedTagRelease precedes the release of blobs that may hold what was deleted earlier: a removed tag, or an
// object that has been brought back.
func (t *Transaction) recordSealedTagRelease(key keyState, row *rows.Version) {
	isRevived := t.Format >= model.Format6 && row.Origin.UndoTarget != 0 && !row.IsDeleteMarker
	if isRevived {
		t.Settings.RevivalChangedAt = t.batch.time
	}
	if isRevived || row.History.HasRemovedSealedTag() || t.Settings.HasUntrackedDescriptor(&row.Object) {
		times, hash := map[uint8]int64{}, model.HashBucketName(key.bucket.Name)
		maps.Copy(times, t.SealedTagReleaseTimes)
		times[hash] = max(times[hash], t.LeaderTime, t.batch.time)
		t.SealedTagReleaseTimes = times
	}
}
