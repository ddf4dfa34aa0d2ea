package index

import (
	"slices"

	"photostore/internal/codec"
	"photostore/internal/model"
	"photostore/internal/wire"
)

type uploadRow struct {
	_      struct{} `cbor:",toarray"`
	Upload model.Upload
	// Generation is when the upload was last used.
	Generation model.Generation
}

func parseUploadKey(key []byte) wire.UploadRef {
	return wire.UploadRef{Target: parseGroupKey(key), ID: model.UploadID(getLastNumber(key))}
}

func newNoSuchUpload() *model.Error {
	return model.Errorf(model.CodeNoSuchUpload, "The specified upload does not exist. It may have been aborted or completed.")
}

func (v *view) getOpenUpload(ref wire.UploadRef) (*model.Upload, *model.Error) {
	row := decodeRow[uploadRow](v.getRow(newUploadKey(ref)))
	if row == nil || row.Upload.Completed != nil {
		return nil, newNoSuchUpload()
	}
	return &row.Upload, nil
}

func (t *transaction) storeUpload(ref wire.UploadRef, upload *model.Upload) {
	t.setRow(newUploadKey(ref), codec.Marshal(&uploadRow{Upload: *upload, Generation: t.Generation}))
}

func (t *transaction) createUpload(command *wire.CreateUpload, result *wire.CommandResult) *model.Error {
	if _, err := t.getBucket(command.Bucket); err != nil {
		return err
	}
	upload := &command.Upload
	upload.ID, upload.CreatedAt = model.UploadID(t.allocateID()), t.batch.Time
	t.storeUpload(wire.UploadRef{Target: wire.ObjectKey{Bucket: command.Bucket, Key: upload.Key}, ID: upload.ID}, upload)
	result.Upload = upload.ID
	return nil
}

func (t *transaction) stageBlob(command *wire.StageBlob) *model.Error {
	upload, err := t.getOpenUpload(command.Upload)
	if err != nil {
		return err
	}
	if command.Placement != nil {
		if err := t.linkBlobs(upload.ID, []model.BlobRef{command.Blob}, command.Placement); err != nil {
			return err
		}
		t.setRow(newStagedKey(upload.ID, command.Blob.ID), codec.Marshal(&command.Blob))
	}
	t.storeUpload(command.Upload, upload)
	return nil
}

func (t *transaction) putPart(command *wire.PutPart, result *wire.CommandResult) *model.Error {
	upload, err := t.getOpenUpload(command.Upload)
	if err != nil {
		return err
	}
	part := &command.Part
	if err := t.linkBlobs(upload.ID, part.Blobs, command.Placement); err != nil {
		return err
	}
	key := newKey(tablePart, uint64(upload.ID), uint64(part.Number))
	if replaced := decodeRow[model.Part](t.getRow(key)); replaced != nil {
		t.doomBlobs(replaced.Blobs)
	}
	part.Revision, part.ModifiedAt, result.ModifiedAt = t.allocateID(), t.batch.Time, t.batch.Time
	t.setRow(key, codec.Marshal(part))
	t.storeUpload(command.Upload, upload)
	return nil
}

func (t *transaction) completeUpload(command *wire.CompleteUpload, result *wire.CommandResult) *model.Error {
	ref, object := command.Upload, &command.Object
	row := decodeRow[uploadRow](t.getRow(newUploadKey(ref)))
	switch {
	case row == nil, row.Upload.Completed != nil && row.Upload.Completed.MD5 != object.MD5:
		return newNoSuchUpload()
	case row.Upload.Completed != nil:
		describeVersion(row.Upload.Completed, result)
		return nil
	}
	if err := t.checkCondition(ref.Target, model.LatestVersion, command.Condition); err != nil {
		return err
	}
	object.Blobs = nil
	for index, summary := range object.Parts {
		part := decodeRow[model.Part](t.getRow(newKey(tablePart, uint64(ref.ID), uint64(summary.Number))))
		if part == nil || index >= len(command.Revisions) || part.Revision != command.Revisions[index] {
			return model.Errorf(model.CodeInvalidPart, "Part %d is missing or was replaced.", summary.Number)
		}
		object.Blobs = append(object.Blobs, part.Blobs...)
	}
	if len(object.Blobs) > model.MaxBlobsPerObject {
		return model.Errorf(model.CodeEntityTooLarge, "The object has more than %d blobs.", model.MaxBlobsPerObject)
	}
	for summary := range slices.Values(object.Parts) {
		t.deleteRow(newKey(tablePart, uint64(ref.ID), uint64(summary.Number)))
	}
	t.removeUpload(ref)
	t.addVersion(ref.Target, object, result)
	object.Blobs = nil
	row.Upload.Completed = object
	t.storeUpload(ref, &row.Upload)
	return nil
}

// removeUpload dooms the upload's parts and staged blobs.
func (t *transaction) removeUpload(ref wire.UploadRef) {
	t.scanRows(newKey(tablePart, uint64(ref.ID)), nil, func(key, value []byte) bool {
		t.doomBlobs(decodeRow[model.Part](value).Blobs)
		t.deleteRow(key)
		return true
	})
	t.scanRows(newKey(tableStaged, uint64(ref.ID)), nil, func(key, value []byte) bool {
		t.doomBlobs([]model.BlobRef{*decodeRow[model.BlobRef](value)})
		t.deleteRow(key)
		return true
	})
	t.deleteRow(newUploadKey(ref))
}
