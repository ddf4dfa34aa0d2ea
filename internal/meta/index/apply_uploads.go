package index

import (
	"cmp"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	maxPartNumber = 10_000
	// maxBlobsPerUpload bounds the work of ending an upload. It leaves room for abandoned parts.
	maxBlobsPerUpload = 2 * model.MaxBlobsPerObject
	// completedUploadRetention is how long a repeated Complete gets the first one's answer.
	completedUploadRetention = time.Hour
)

var errNoSuchUpload = model.Errorf(model.CodeNoSuchUpload,
	"the upload does not exist: it was completed, aborted or has expired")

// uploadRow is a row of tableUpload or tableUnlistedUpload.
type uploadRow struct {
	_      struct{} `cbor:",toarray"`
	Bucket model.BucketID
	Upload model.Upload
	// LastActive is header.Uptime at the last command that named the upload.
	LastActive time.Duration
	// BlobCount counts the upload's staged blobs and those of its parts.
	BlobCount int
}

func (u *uploadRow) getRef() indexcmd.UploadRef {
	return indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: u.Bucket, Key: u.Upload.Key}, ID: u.Upload.ID}
}

func (u *uploadRow) encodeKey() []byte {
	destination := tableUpload
	if u.Upload.IsInternal || u.Upload.Completed != nil {
		destination = tableUnlistedUpload
	}
	return destination.encodeSuffixedKey(u.getRef().Target, uint64(u.Upload.ID))
}

func (u *uploadRow) checkCapacity() error {
	if u.BlobCount >= maxBlobsPerUpload {
		return model.Errorf(model.CodeEntityTooLarge, "the upload has %d blobs, which is the limit", u.BlobCount)
	}
	return nil
}

// readUpload returns an upload of any kind, even one of a deleted bucket, or nil.
func (r *rowReader) readUpload(ref indexcmd.UploadRef) *uploadRow {
	value := r.get(tableUpload.encodeSuffixedKey(ref.Target, uint64(ref.ID)))
	if value == nil {
		value = r.get(tableUnlistedUpload.encodeSuffixedKey(ref.Target, uint64(ref.ID)))
	}
	return decodeRecord[uploadRow](r, value)
}

func (s *state) findUpload(rows *rowReader, ref indexcmd.UploadRef) (*uploadRow, error) {
	if _, err := s.findBucket(ref.Target.Bucket); err != nil {
		return nil, err
	}
	if upload := rows.readUpload(ref); upload != nil {
		return upload, nil
	}
	return nil, errNoSuchUpload
}

func (t *transaction) findActiveUpload(ref indexcmd.UploadRef) (*uploadRow, error) {
	upload, err := t.findUpload(&t.rowReader, ref)
	if err == nil && upload.Upload.Completed != nil {
		return nil, errNoSuchUpload
	}
	return upload, err
}

func (t *transaction) storeUpload(upload *uploadRow) {
	upload.LastActive = t.Uptime
	t.setRecord(upload.encodeKey(), upload)
}

func (t *transaction) createUpload(command *indexcmd.CreateUpload) (result indexcmd.CommandResult, err error) {
	if _, err := t.findBucket(command.Bucket); err != nil {
		return result, err
	}
	if err := validateKey(command.Upload.Key); err != nil {
		return result, err
	}
	if err := t.checkIndexSpace(); err != nil {
		return result, err
	}
	upload := command.Upload
	upload.ID, upload.CreatedAt, upload.Completed = model.UploadID(t.assignID()), t.batch.time, nil
	t.storeUpload(&uploadRow{Bucket: command.Bucket, Upload: upload})
	if !upload.IsInternal {
		t.recordUploadChange(uploadScope{bucket: command.Bucket})
	}
	return indexcmd.CommandResult{Upload: upload.ID}, nil
}

func (t *transaction) stageBlob(command *indexcmd.StageBlob) error {
	upload, err := t.findActiveUpload(command.Upload)
	if err != nil {
		return err
	}
	if command.Placement != nil {
		if err := upload.checkCapacity(); err != nil {
			return err
		}
		blobs := []model.BlobRef{command.Blob}
		if err := t.linkBlobs(command.Upload.ID, blobs, nil, int64(command.Blob.Size), command.Placement); err != nil {
			return err
		}
		t.setRow(encodeStagedKey(command.Upload.ID, command.Blob.ID), appendBlobContent(nil, command.Blob))
		upload.BlobCount++
	}
	t.storeUpload(upload)
	return nil
}

func encodePartKey(upload model.UploadID, number int) []byte {
	return tablePart.encodeNumbers(uint64(upload), uint64(number))
}

func (t *transaction) putPart(command *indexcmd.PutPart) (result indexcmd.CommandResult, err error) {
	upload, err := t.findActiveUpload(command.Upload)
	if err != nil {
		return result, err
	}
	part := command.Part
	if upload.Upload.IsInternal {
		return result, errNoSuchUpload
	}
	if part.Number < 1 || part.Number > maxPartNumber {
		return result, model.Errorf(model.CodeInvalidArgument, "the part number is %d, expected 1 to %d",
			part.Number, maxPartNumber)
	}
	scope := uploadScope{bucket: upload.Bucket, upload: upload.Upload.ID, partNumber: part.Number}
	if err := t.checkUploadsUnchanged(scope); err != nil {
		return result, err
	}
	if err := upload.checkCapacity(); err != nil {
		return result, err
	}
	if err := t.linkBlobs(command.Upload.ID, part.Blobs, part.Seals, part.Size, command.Placement); err != nil {
		return result, err
	}
	if command.Placement != nil {
		upload.BlobCount++
	}
	key := encodePartKey(command.Upload.ID, part.Number)
	if replaced := decodeRecord[model.Part](&t.rowReader, t.get(key)); replaced != nil {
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

func (t *transaction) completeUpload(command *indexcmd.CompleteUpload) (result indexcmd.CommandResult, err error) {
	upload, err := t.findUpload(&t.rowReader, command.Upload)
	if err != nil {
		return result, err
	}
	object := command.Object
	if completed := upload.Upload.Completed; completed != nil && completed.MD5 == object.MD5 {
		return describeVersion(completed), nil
	} else if completed != nil || upload.Upload.IsInternal {
		return result, errNoSuchUpload
	}
	key, err := t.openKey(command.Upload.Target, t.batch.knownIndex)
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
	if err := checkCondition(command.Condition, key.current); err != nil {
		return result, err
	}
	object.Blobs, object.Seals, err = t.collectPartBlobs(command)
	if err != nil {
		return result, err
	}
	if err := t.linkCompletionBlob(command, &object); err != nil {
		return result, err
	}
	for _, part := range object.Parts {
		t.deleteRow(encodePartKey(command.Upload.ID, part.Number))
	}
	t.removeUpload(upload)
	object.Key, object.PartCount, object.IsDeleteMarker = key.Key, len(object.Parts), false
	result = t.addVersion(key, &object)
	result.IsSealed = len(object.Seals) > 0 && object.IsSealed()
	object.Blobs, object.Seals = nil, nil
	upload.Upload.Completed, upload.BlobCount = &object, 0
	t.storeUpload(upload)
	return result, nil
}

// collectPartBlobs returns the blobs of the parts that a CompleteUpload names, in order.
func (t *transaction) collectPartBlobs(
	command *indexcmd.CompleteUpload,
) (blobs []model.BlobRef, seals model.Seals, err error) {
	parts := command.Object.Parts
	if len(parts) == 0 || len(parts) != len(command.Revisions) {
		return nil, nil, model.Errorf(model.CodeInvalidArgument,
			"the command has %d parts and %d revisions, expected the same positive count",
			len(parts), len(command.Revisions))
	}
	for i, summary := range parts {
		if i > 0 && summary.Number <= parts[i-1].Number {
			return nil, nil, model.Errorf(model.CodeInvalidArgument,
				"part %d follows part %d, expected ascending order",
				summary.Number, parts[i-1].Number)
		}
		part := decodeRecord[model.Part](&t.rowReader, t.get(encodePartKey(command.Upload.ID, summary.Number)))
		if part == nil || part.Revision != command.Revisions[i] || part.Size != summary.Size {
			return nil, nil, model.Errorf(model.CodeInvalidPart,
				"part %d does not exist or was replaced", summary.Number)
		}
		t.batch.work += len(part.Blobs)
		for index, blob := range part.Blobs {
			seals, blobs = seals.AppendSeal(len(blobs), part.Seals.GetSeal(index)), append(blobs, blob)
		}
	}
	return blobs, seals, validateBlobList(blobs, seals, command.Object.Size)
}

func (t *transaction) abortUpload(ref indexcmd.UploadRef) error {
	upload, err := t.findActiveUpload(ref)
	if err == nil {
		err = t.checkUploadsUnchanged(uploadScope{bucket: upload.Bucket, upload: ref.ID})
	}
	if err == nil {
		t.removeUpload(upload)
	}
	return err
}

// removeUpload removes an upload with its remaining parts and staged blobs, and releases their blobs.
func (t *transaction) removeUpload(upload *uploadRow) {
	id := uint64(upload.Upload.ID)
	for key, value := range t.scanPrefix(tablePart.encodeNumber(id)) {
		t.scheduleBlobDeletion(decodeRecord[model.Part](&t.rowReader, value).Blobs...)
		t.deleteRow(key)
	}
	for key, value := range t.scanPrefix(tableStaged.encodeNumber(id)) {
		t.scheduleBlobDeletion(t.decodeBlob(key, value))
		t.deleteRow(key)
	}
	t.deleteRow(upload.encodeKey())
}

// isUploadExpired reports whether an upload has been idle too long, has lost its bucket, or is
// selected by a lifecycle rule.
func (s *state) isUploadExpired(upload *uploadRow) bool {
	bucket := s.bucketsByID[upload.Bucket]
	// LastActive trails the real time of the last command by up to one clock step.
	idleTime := s.Uptime - upload.LastActive - s.getClockStep()
	switch {
	case bucket == nil:
		return true
	case upload.Upload.IsInternal:
		return idleTime > s.Settings.GCGrace
	case upload.Upload.Completed != nil:
		return idleTime > completedUploadRetention
	}
	return idleTime > cmp.Or(s.Settings.UploadExpiry, model.DefaultUploadExpiry) ||
		isUploadSelected(bucket.Lifecycle, &upload.Upload, s.WallTime)
}
