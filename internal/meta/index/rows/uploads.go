package rows

import (
	"cmp"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// MaxPartNumber is S3's limit.
	MaxPartNumber = 10_000
	// maxBlobsPerUpload bounds the work of ending an upload. It leaves room for abandoned parts.
	maxBlobsPerUpload = 2 * model.MaxBlobsPerObject
	// CompletedUploadRetention is how long a repeated Complete gets the first one's answer.
	CompletedUploadRetention = time.Hour
)

// ErrNoSuchUpload is the result of commands and queries that name no active upload.
var ErrNoSuchUpload = model.Errorf(model.CodeNoSuchUpload,
	"the upload does not exist: it was completed, aborted or has expired")

// Upload is a row of TableUpload or TableUnlistedUpload.
type Upload struct {
	_      struct{} `cbor:",toarray"`
	Bucket model.BucketID
	Upload model.Upload
	// LastActive is header.Uptime at the last command that named the upload.
	LastActive time.Duration
	// BlobCount counts the upload's staged blobs and those of its parts.
	BlobCount int
}

// GetRef returns the reference by which commands name the upload.
func (u *Upload) GetRef() indexcmd.UploadRef {
	return indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: u.Bucket, Key: u.Upload.Key}, ID: u.Upload.ID}
}

// EncodeKey returns the key of the row.
func (u *Upload) EncodeKey() []byte {
	destination := TableUpload
	if u.Upload.IsInternal || u.Upload.Completed != nil {
		destination = TableUnlistedUpload
	}
	return destination.EncodeSuffixedKey(u.GetRef().Target, uint64(u.Upload.ID))
}

// CheckCapacity fails if the upload may have no further blob.
func (u *Upload) CheckCapacity() error {
	if u.BlobCount >= maxBlobsPerUpload {
		return model.Errorf(model.CodeEntityTooLarge, "the upload has %d blobs, which is the limit", u.BlobCount)
	}
	return nil
}

// EncodePartKey returns a key of TablePart.
func EncodePartKey(upload model.UploadID, number int) []byte {
	return TablePart.EncodeNumbers(uint64(upload), uint64(number))
}

// ReadUpload returns an upload of any kind, even one of a deleted bucket, or nil.
func (r *Reader) ReadUpload(ref indexcmd.UploadRef) *Upload {
	value := r.Get(TableUpload.EncodeSuffixedKey(ref.Target, uint64(ref.ID)))
	if value == nil {
		value = r.Get(TableUnlistedUpload.EncodeSuffixedKey(ref.Target, uint64(ref.ID)))
	}
	return DecodeRecord[Upload](r, value)
}

// MeasureStagedBlob returns the bytes with which a blob counts until a part names it. Every new blob is sealed.
func MeasureStagedBlob(blob model.BlobRef) int64 {
	return int64(model.ComputeContentSize(int(blob.Size)))
}

// MeasureUpload returns the bytes of the parts and the staged blobs of an upload.
func (r *Reader) MeasureUpload(id model.UploadID) (byteCount int64) {
	for _, value := range r.ScanPrefix(TablePart.EncodeNumber(uint64(id))) {
		byteCount += DecodeRecord[model.Part](r, value).Size
	}
	for key, value := range r.ScanPrefix(TableStaged.EncodeNumber(uint64(id))) {
		byteCount += MeasureStagedBlob(r.DecodeBlob(key, value))
	}
	return byteCount
}

// FindUpload fails unless the upload and its bucket exist.
func (s *State) FindUpload(reader *Reader, ref indexcmd.UploadRef) (*Upload, error) {
	if _, err := s.FindBucket(ref.Target.Bucket); err != nil {
		return nil, err
	}
	if upload := reader.ReadUpload(ref); upload != nil {
		return upload, nil
	}
	return nil, ErrNoSuchUpload
}

// IsUploadExpired reports whether an upload is abandoned, or is selected by a lifecycle rule.
func (s *State) IsUploadExpired(upload *Upload) bool {
	return s.IsUploadAbandoned(upload) ||
		!upload.Upload.IsInternal && upload.Upload.Completed == nil &&
			isUploadSelected(s.BucketsByID[upload.Bucket].Lifecycle, &upload.Upload, &s.Header)
}

// IsUploadAbandoned reports whether an upload has been idle too long, or has lost its bucket.
func (s *State) IsUploadAbandoned(upload *Upload) bool {
	bucket := s.BucketsByID[upload.Bucket]
	// LastActive trails the real time of the last command by up to one clock step.
	idleTime := s.Uptime - upload.LastActive - s.GetClockStep()
	switch {
	case bucket == nil:
		return true
	case upload.Upload.IsInternal:
		return idleTime > s.Settings.GCGrace
	case upload.Upload.Completed != nil:
		return idleTime > CompletedUploadRetention
	}
	return idleTime > cmp.Or(s.Settings.UploadExpiry, model.DefaultUploadExpiry)
}
