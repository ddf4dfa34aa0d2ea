package apply

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

var errPartIdle = model.Errorf(model.CodeUnavailable, "the part was idle for longer than the grace period")

func (t *Transaction) findActiveUpload(ref indexcmd.UploadRef) (*rows.Upload, error) {
	upload, err := t.FindUpload(&t.Reader, ref)
	if err == nil && upload.Upload.Completed != nil {
		return nil, rows.ErrNoSuchUpload
	}
	return upload, err
}

func (t *Transaction) storeUpload(upload *rows.Upload) {
	upload.LastActive = t.Uptime
	t.setRecord(upload.EncodeKey(), upload)
}

func (t *Transaction) createUpload(command *indexcmd.CreateUpload) (result indexcmd.CommandResult, err error) {
	findBucket := t.FindBucket
	if !command.Upload.IsInternal && t.Format >= model.Format4 {
		findBucket = t.openBucket // The bucket may have replaced the one that a delayed request was sent to.
	}
	bucket, err := findBucket(command.Bucket)
	if err != nil {
		return result, err
	}
	if err := validateKey(command.Upload.Key); err != nil {
		return result, err
	}
	if err := t.checkIndexSpace(); err != nil {
		return result, err
	}
	row := &rows.Upload{Bucket: command.Bucket, Upload: command.Upload}
	upload := &row.Upload
	if upload.Lock != (model.ObjectLock{}) {
		if err := bucket.RequireLock(); err != nil {
			return result, err
		}
	}
	var growth model.Footprint
	if t.Format >= model.Format6 && !upload.IsInternal {
		growth.Objects = 1
	}
	if err := t.checkQuota(bucket, growth); err != nil {
		return result, err
	}
	upload.ID, upload.CreatedAt, upload.Completed = model.UploadID(t.assignID()), t.batch.time, nil
	upload.Lock.Retention = t.startRetention(upload.Lock.Retention)
	t.growUpload(row, growth)
	t.storeUpload(row)
	if !upload.IsInternal {
		t.recordUploadChange(uploadScope{bucket: command.Bucket})
	} else if t.Format >= model.Format3 {
		t.allowBackdating(row.GetRef(), t.batch.index)
	}
	return indexcmd.CommandResult{Upload: upload.ID}, nil
}

func (t *Transaction) stageBlob(command *indexcmd.StageBlob) error {
	upload, err := t.findActiveUpload(command.Upload)
	if err != nil {
		return err
	}
	if command.Placement != nil {
		if err := upload.CheckCapacity(); err != nil {
			return err
		}
		growth, err := t.checkUploadGrowth(upload, rows.MeasureStagedBlob(command.Blob))
		if err != nil {
			return err
		}
		blobs := []model.BlobRef{command.Blob}
		if err := t.linkBlobs(command.Upload.ID, blobs, nil, int64(command.Blob.Size), command.Placement); err != nil {
			return err
		}
		t.setRow(rows.EncodeStagedKey(command.Upload.ID, command.Blob.ID), rows.AppendBlobContent(nil, command.Blob))
		upload.BlobCount++
		t.growUpload(upload, growth)
	}
	t.storeUpload(upload)
	return nil
}

func (t *Transaction) putPart(command *indexcmd.PutPart) (result indexcmd.CommandResult, err error) {
	upload, err := t.findActiveUpload(command.Upload)
	if err != nil {
		return result, err
	}
	part := command.Part
	if upload.Upload.IsInternal {
		return result, rows.ErrNoSuchUpload
	}
	if part.Number < 1 || part.Number > rows.MaxPartNumber {
		return result, model.Errorf(model.CodeInvalidArgument, "the part number is %d, expected 1 to %d",
			part.Number, rows.MaxPartNumber)
	}
	scope := uploadScope{bucket: upload.Bucket, upload: upload.Upload.ID, partNumber: part.Number}
	if err := t.checkUploadsUnchanged(scope); err != nil {
		return result, err
	}
	if err := upload.CheckCapacity(); err != nil {
		return result, err
	}
	if t.Format < model.Format6 {
		command.Staging = 0
	}
	key := rows.EncodePartKey(command.Upload.ID, part.Number)
	replaced := rows.DecodeRecord[model.Part](&t.Reader, t.Get(key))
	growth, err := t.checkUploadGrowth(upload, measurePartGrowth(command, replaced))
	if err != nil {
		return result, err
	}
	addedCount, err := t.linkPartBlobs(command)
	if err != nil {
		return result, err
	}
	upload.BlobCount += addedCount
	t.growUpload(upload, growth)
	if replaced != nil {
		t.scheduleBlobDeletion(replaced.Blobs...)
		upload.BlobCount -= len(replaced.Blobs)
	}
	part.Revision, part.ModifiedAt = t.assignID(), t.batch.time
	t.setRecord(key, part)
	t.recordUploadChange(scope, uploadScope{bucket: scope.bucket, upload: scope.upload},
		uploadScope{bucket: scope.bucket})
	t.storeUpload(upload)
	return indexcmd.CommandResult{ModifiedAt: part.ModifiedAt}, nil
}

// linkPartBlobs returns the number of blobs that the multipart upload gains.
func (t *Transaction) linkPartBlobs(command *indexcmd.PutPart) (addedCount int, err error) {
	part := &command.Part
	if command.Staging == 0 {
		if command.Placement != nil {
			addedCount = 1
		}
		return addedCount, t.linkBlobs(command.Upload.ID, part.Blobs, part.Seals, part.Size, command.Placement)
	}
	content := model.Object{Blobs: part.Blobs, Seals: part.Seals, Size: part.Size}
	err = t.linkUploadedBlobs(command.Upload.Target, command.Staging, &content, command.Placement)
	if model.CodeOf(err) == model.CodeNoSuchUpload {
		err = errPartIdle
	}
	return len(part.Blobs), err
}

func (t *Transaction) completeUpload(command *indexcmd.CompleteUpload) (result indexcmd.CommandResult, err error) {
	upload, err := t.FindUpload(&t.Reader, command.Upload)
	if err != nil {
		return result, err
	}
	object := command.Object
	if completed := upload.Upload.Completed; completed != nil && t.isSameCompletion(completed, &object) {
		result = describeVersion(completed)
		result.IsSealed = upload.Upload.IsSealed
		return result, nil
	} else if completed != nil || upload.Upload.IsInternal {
		return result, rows.ErrNoSuchUpload
	}
	key, err := t.openKeyForWrite(command.Upload.Target, command.Condition)
	if err != nil {
		return result, err
	}
	// The completion discards the parts that it does not name, which a later request may have added.
	if t.Format >= model.Format2 {
		if err := t.checkUploadsUnchanged(uploadScope{bucket: upload.Bucket, upload: upload.Upload.ID}); err != nil {
			return result, err
		}
	}
	if err := key.bucket.CheckNewACL(object.Attributes.IsPublic); err != nil {
		return result, err
	}
	completion := mutation{key: key, kind: change.KindCompletion, condition: command.Condition, added: &object}
	completion.lock, completion.endedUpload = upload.Upload.Lock, upload.Upload.GetFootprint()
	result, err = t.changeVersion(&completion, func() error { return t.linkParts(key, command, upload, &object) })
	if err != nil {
		return result, err
	}
	result.IsSealed = len(object.Seals) > 0 && object.IsSealed()
	object.Blobs, object.Seals = nil, nil
	upload.Upload.Completed, upload.BlobCount = &object, 0
	upload.Upload.IsSealed = result.IsSealed && t.Format >= model.Format4
	t.storeUpload(upload)
	return result, nil
}

// linkParts hands the blobs of the parts that command names over to object, and removes upload.
func (t *Transaction) linkParts(
	key keyState, command *indexcmd.CompleteUpload, upload *rows.Upload, object *model.Object,
) error {
	if err := t.collectParts(command, object); err != nil {
		return err
	}
	if err := t.checkRestoredBlobs(object.Blobs); err != nil {
		return err
	}
	if err := t.linkCompletionBlob(command, object); err != nil {
		return err
	}
	for _, part := range object.Parts {
		t.deleteRow(rows.EncodePartKey(command.Upload.ID, part.Number))
	}
	t.removeUpload(upload)
	object.Key, object.PartCount, object.IsDeleteMarker = key.Key, len(object.Parts), false
	t.recordCondition(key, command.Condition, model.LatestVersion)
	return nil
}

// isSameCompletion reports whether a CompleteUpload for object repeats the one that gave completed.
func (t *Transaction) isSameCompletion(completed, object *model.Object) bool {
	hasSameNumber := func(left, right model.PartSummary) bool { return left.Number == right.Number }
	hasSameDetails := slices.EqualFunc(completed.Parts, object.Parts, hasSameNumber) &&
		completed.Checksum.Algorithm == object.Checksum.Algorithm &&
		slices.Equal(completed.Checksum.Value, object.Checksum.Value)
	return completed.MD5 == object.MD5 && (hasSameDetails || t.Format < model.Format4)
}

// collectParts gives object the blobs of the parts that command names, in order, and their earliest UndoTarget.
func (t *Transaction) collectParts(command *indexcmd.CompleteUpload, object *model.Object) error {
	object.Blobs, object.Seals = nil, nil
	parts := command.Object.Parts
	if len(parts) == 0 || len(parts) != len(command.Revisions) {
		return model.Errorf(model.CodeInvalidArgument,
			"the command has %d parts and %d revisions, expected the same positive count",
			len(parts), len(command.Revisions))
	}
	for i, summary := range parts {
		if i > 0 && summary.Number <= parts[i-1].Number {
			return model.Errorf(model.CodeInvalidArgument,
				"part %d follows part %d, expected ascending order",
				summary.Number, parts[i-1].Number)
		}
		part := rows.DecodeRecord[model.Part](&t.Reader, t.Get(rows.EncodePartKey(command.Upload.ID, summary.Number)))
		if part == nil || part.Revision != command.Revisions[i] || part.Size != summary.Size {
			return model.Errorf(model.CodeInvalidPart,
				"part %d does not exist or was replaced", summary.Number)
		}
		t.batch.work += len(part.Blobs)
		for index, blob := range part.Blobs {
			object.Seals = object.Seals.AppendSeal(len(object.Blobs), part.Seals.GetSeal(index))
			object.Blobs = append(object.Blobs, blob)
		}
		if target := part.UndoTarget; target != 0 {
			object.Origin.UndoTarget = min(cmp.Or(object.Origin.UndoTarget, target), target)
		}
	}
	return ValidateBlobList(object.Blobs, object.Seals, command.Object.Size)
}

func (t *Transaction) abortUpload(ref indexcmd.UploadRef) error {
	upload, err := t.findActiveUpload(ref)
	if err == nil {
		err = t.checkUploadsUnchanged(uploadScope{bucket: upload.Bucket, upload: ref.ID})
	}
	if err == nil {
		t.discardUpload(upload)
	}
	return err
}

// discardUpload removes an upload that has become no object.
func (t *Transaction) discardUpload(upload *rows.Upload) {
	t.recordDiscardedPut(upload)
	t.removeUpload(upload)
}

// recordDiscardedPut makes `photostore check-erased` wait for the blobs of an internal upload.
func (t *Transaction) recordDiscardedPut(upload *rows.Upload) {
	if upload.Upload.IsInternal && t.Format >= model.Format4 {
		now := max(t.batch.time, t.LeaderTime) + 1
		t.Settings.PutDiscardedAt = max(t.Settings.PutDiscardedAt, now)
		t.Settings.MaxDiscardedPutAge = max(t.Settings.MaxDiscardedPutAge, now-upload.Upload.CreatedAt)
	}
}

// removeUpload removes an upload with its remaining parts and staged blobs, and releases their blobs.
func (t *Transaction) removeUpload(upload *rows.Upload) {
	id := uint64(upload.Upload.ID)
	for key, value := range t.ScanPrefix(rows.TablePart.EncodeNumber(id)) {
		t.scheduleBlobDeletion(rows.DecodeRecord[model.Part](&t.Reader, value).Blobs...)
		t.deleteRow(key)
	}
	for key, value := range t.ScanPrefix(rows.TableStaged.EncodeNumber(id)) {
		t.scheduleBlobDeletion(t.DecodeBlob(key, value))
		t.deleteRow(key)
	}
	t.growUpload(upload, model.Footprint{}.Subtract(upload.Upload.GetFootprint()))
	t.deleteRow(upload.EncodeKey())
	if upload.Upload.IsInternal {
		t.endBackdating(upload.GetRef())
	}
}
