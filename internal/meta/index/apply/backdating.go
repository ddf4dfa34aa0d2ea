package apply

import (
	"math"
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A large PUT or copy can take so long that a later request for its key commits first. Invariant I6 then
// forbids it to become the newest version. It is still linearizable (promise P2) if it is backdated: it
// takes effect just before a write or delete that committed after its internal upload was created.
//
// That is legal unless somebody has seen that it did not take effect then. Two kinds of request can see
// it: a change that has a condition or acts on an existing version, and a listing of the key's versions.
// Both remove the upload's row in rows.TableBackdatable before they are answered. The receivers of events
// see the order of all changes, so a key that a notification rule matches is never backdated.
//
// Example: a copy creates upload 7, and a PUT commits version 8. The copy is backdated. With versioning it
// becomes the noncurrent version 7. Without, version 8 has replaced it, so its blobs are released.

var errNotBackdatable = model.Errorf(model.CodeConflict, "no later write or delete of the key can follow this one")

func encodeBackdatableKey(upload indexcmd.UploadRef) []byte {
	return rows.TableBackdatable.EncodeSuffixedKey(upload.Target, uint64(upload.ID))
}

// allowBackdating keeps the cache in the order in which a restart loads it.
func (t *Transaction) allowBackdating(upload indexcmd.UploadRef, createdIndex model.LogIndex) {
	t.setRow(encodeBackdatableKey(upload), rows.Backdatable{CreatedIndex: createdIndex}.Encode())
	ids := t.backdatableUploads[upload.Target]
	if index, isCached := slices.BinarySearch(ids, upload.ID); !isCached {
		t.backdatableUploads[upload.Target] = slices.Insert(ids, index, upload.ID)
	}
}

func (t *Transaction) deleteBackdatable(upload indexcmd.UploadRef) {
	t.deleteRow(encodeBackdatableKey(upload))
	t.removeOvertakingEdits(func(other indexcmd.UploadRef) bool { return other == upload })
}

func (t *Transaction) endBackdating(upload indexcmd.UploadRef) {
	t.deleteBackdatable(upload)
	ids := slices.DeleteFunc(t.backdatableUploads[upload.Target],
		func(id model.UploadID) bool { return id == upload.ID })
	if t.backdatableUploads[upload.Target] = ids; len(ids) == 0 {
		delete(t.backdatableUploads, upload.Target)
	}
}

// forbidBackdating fails if the upload has ended, since it may then have been backdated already.
func (t *Transaction) forbidBackdating(upload indexcmd.UploadRef) error {
	_, err := t.findActiveUpload(upload)
	if err == nil {
		t.deleteBackdatable(upload)
	}
	return err
}

// recordDependentChange precedes a change of target that depends on its versions.
func (t *Transaction) recordDependentChange(target indexcmd.ObjectKey) {
	t.forbidBackdatingAfter(target, 0)
}

// forbidBackdatingAfter applies to the uploads of target that are newer than version.
func (t *Transaction) forbidBackdatingAfter(target indexcmd.ObjectKey, version model.VersionID) {
	end := rows.ComputePrefixEnd(rows.TableBackdatable.EncodeEscapedKey(target))
	for rowKey := range t.ScanRange(rows.TableBackdatable.EncodeSuffixedKey(target, uint64(version)), end) {
		t.deleteRow(rowKey)
	}
}

// forbidBackdatingInBucket precedes a change of versioning or of the default retention.
// A later request that wrote or deleted the null version may leave no row, and findSuccessor would then return a
// version that follows it.
func (t *Transaction) forbidBackdatingInBucket(bucket model.BucketID) {
	prefix := rows.TableBackdatable.EncodeNumber(uint64(bucket))
	t.deleteRange(prefix, rows.ComputePrefixEnd(prefix))
}

// recordCondition precedes a client's write or delete of key. See dependsOnKey.
func (t *Transaction) recordCondition(key keyState, condition indexcmd.Condition, namedVersion model.VersionID) {
	if dependsOnKey(condition, namedVersion, key.bucket.Versioning != model.VersioningEnabled) {
		t.recordDependentChange(key.ObjectKey)
	} else if t.Format >= model.Format4 {
		t.recordOvertaking(key)
	}
}

// recordOvertaking notes in each upload of key which change it can precede. With versioning enabled that is the
// first one, because the upload's ID is its position. Otherwise each change replaces the one before.
func (t *Transaction) recordOvertaking(key keyState) {
	keepsVersions := key.bucket.Versioning == model.VersioningEnabled
	// An upload that could still precede the edits of the current version can also precede the change that destroys it.
	if t.Format >= model.Format6 && key.replacesNullVersion() && !t.batch.command.IsBackdated {
		for _, edits := range key.overtakingEdits {
			if _, err := t.findActiveUpload(edits.Upload); err == nil {
				t.allowBackdating(edits.Upload, edits.CreatedIndex)
			}
		}
	}
	for _, id := range t.backdatableUploads[key.ObjectKey] {
		rowKey := encodeBackdatableKey(indexcmd.UploadRef{Target: key.ObjectKey, ID: id})
		row := t.ReadBackdatable(rowKey)
		switch {
		case row == nil || (keepsVersions && row.OvertakenIndex != 0):
		case t.hasWaitedUntil(row.CreatedIndex):
			row.OvertakenIndex = t.batch.index
			t.setRow(rowKey, row.Encode())
		case keepsVersions:
			t.deleteRow(rowKey)
		}
	}
}

// hasWaitedUntil reports whether the command's client waited until an upload was created at createdIndex. If not,
// the upload may be that client's next request, which the command must not undo (I6). An exemption hides how long
// the client has waited.
func (t *Transaction) hasWaitedUntil(createdIndex model.LogIndex) bool {
	return t.batch.deadlineIndex >= createdIndex && t.batch.knownIndex != indexcmd.ExemptKnownIndex
}

func (t *Transaction) backdateObject(command *indexcmd.PutObject) (result indexcmd.CommandResult, err error) {
	object := &command.Object
	key, err := t.openKey(indexcmd.ObjectKey{Bucket: command.Bucket, Key: object.Key}, math.MaxInt64)
	if err != nil {
		return result, err
	}
	if err := checkNewObject(key, object); err != nil {
		return result, err
	}
	if edits := t.findOvertakingEdits(key, command.Upload); edits != nil {
		return t.addObject(key, command, edits)
	}
	// A command that fails has no effect, so the present state may decide that.
	put := mutation{key: key, kind: change.KindPut, condition: command.Condition, lock: object.Lock}
	put.backdated = &rows.Version{Object: *object}
	return t.changeVersion(&put, func() error { return t.prepareBackdating(key, command, put.backdated) })
}

// prepareBackdating links the blobs of command, and fills row.
func (t *Transaction) prepareBackdating(key keyState, command *indexcmd.PutObject, row *rows.Version) error {
	object := &command.Object
	if err := t.applySelfCopy(key, command.Source, object); err != nil {
		return err
	}
	successor := t.findSuccessor(key, command.Upload)
	if successor == nil || dependsOnKey(command.Condition, command.Source.Version, successor.IsNullVersion) ||
		key.bucket.HasNotificationRule(key.Key) {
		return errNotBackdatable
	}
	upload, err := t.findActiveUpload(indexcmd.UploadRef{Target: key.ObjectKey, ID: command.Upload})
	if err != nil {
		return err
	}
	if err := t.linkUploadedBlobs(key.ObjectKey, command.Upload, object, command.Placement); err != nil {
		return err
	}
	object.Version = model.VersionID(command.Upload)
	object.IsNullVersion, object.ModifiedAt = successor.IsNullVersion, successor.ModifiedAt
	object.Origin = model.VersionOrigin{IsKnown: successor.Origin.IsKnown, Predecessor: successor.Origin.Predecessor}
	object.Origin.TimeOffset = successor.Origin.TimeOffset
	if object.IsNullVersion {
		t.recordDiscardedPut(upload)
	}
	*row = rows.Version{Object: *object, WrittenIndex: successor.WrittenIndex}
	return nil
}

// dependsOnKey reports whether a write of the null version, or of another, depends on the key's versions.
// namedVersion is the one that the command deletes or copies, or model.LatestVersion.
func dependsOnKey(condition indexcmd.Condition, namedVersion model.VersionID, isNullVersion bool) bool {
	condition.IfReversible = condition.IfReversible && isNullVersion
	return condition != indexcmd.Condition{} || namedVersion != model.LatestVersion
}

// findSuccessor returns the version in front of which upload can be backdated, or nil. A delete without
// versioning leaves no version, so it is returned as a null delete marker.
func (t *Transaction) findSuccessor(key keyState, upload model.UploadID) *rows.Version {
	row := t.ReadBackdatable(encodeBackdatableKey(indexcmd.UploadRef{Target: key.ObjectKey, ID: upload}))
	// A change up to the known index came while the client was sending or waiting, so the upload must follow it.
	if row == nil || (t.Format >= model.Format4 && row.OvertakenIndex <= t.batch.knownIndex) {
		return nil
	}
	// A later request can precede an upload that the store has delayed. The version would then follow it (I6).
	if key.bucket.Versioning != model.VersioningOff && row.CreatedIndex > t.batch.knownIndex {
		return nil
	}
	var oldestValue []byte
	for _, value := range t.ScanRange(rows.TableHistory.EncodeEscapedKey(key.ObjectKey),
		rows.EncodeHistoryKey(key.ObjectKey, model.VersionID(upload))) {
		oldestValue = append(oldestValue[:0], value...)
		t.batch.work++
	}
	switch {
	case oldestValue != nil:
		return t.DecodeVersion(key.Key, oldestValue, rows.TableHistory)
	case key.current != nil && key.current.Version > model.VersionID(upload):
		return key.current
	case key.current != nil || key.bucket.Versioning != model.VersioningOff:
		return nil
	}
	// Before RecentChangesStart, a change may belong to another key. From model.Format4 on, the row has proved it.
	exactIndex := max(row.CreatedIndex, t.RecentChangesStart)
	if t.Format < model.Format4 && t.findChangeAfter(rows.HashChange(key.Bucket, key.Key), exactIndex) == 0 {
		return nil
	}
	return &rows.Version{Object: model.Object{IsNullVersion: true, IsDeleteMarker: true, ModifiedAt: t.batch.time}}
}
