package indexquery

import "photostore/internal/cluster/model"

// Usage counts the versions of a bucket and their content. Unfinished uploads are not included.
// Its field numbers are stored.
type Usage struct {
	// Objects and Bytes count the current versions, without delete markers.
	Objects            int64 `cbor:"1,keyasint,omitempty" json:"objects"`
	Bytes              int64 `cbor:"2,keyasint,omitempty" json:"bytes"`
	NoncurrentVersions int64 `cbor:"3,keyasint,omitempty" json:"noncurrent_versions"`
	NoncurrentBytes    int64 `cbor:"4,keyasint,omitempty" json:"noncurrent_bytes"`
	DeleteMarkers      int64 `cbor:"5,keyasint,omitempty" json:"delete_markers"`
	// Uploads and UploadBytes count the unfinished multipart uploads with model.Upload.IsCounted.
	Uploads     int64 `cbor:"1010,keyasint,omitempty" json:"uploads"`
	UploadBytes int64 `cbor:"1011,keyasint,omitempty" json:"upload_bytes"`
}

// GetFootprint returns what counts against the bucket's quota.
func (u Usage) GetFootprint() model.Footprint {
	return model.Footprint{
		Bytes: u.Bytes + u.NoncurrentBytes + u.UploadBytes, Objects: u.Objects + u.NoncurrentVersions + u.Uploads,
	}
}

// QuotaUsage tells whether a write of a key fits into its bucket's quota.
type QuotaUsage struct {
	Used model.Footprint `cbor:"1,keyasint,omitzero"`
	// Replaced is the version that the write would destroy, or zero.
	Replaced model.Footprint `cbor:"2,keyasint,omitzero"`
}

// BucketUsage is the exact Usage of one bucket.
type BucketUsage struct {
	Name string `cbor:"20,keyasint" json:"name"`
	Usage
	// Quota is model.Bucket.Quota, and HasObjectLock is model.BucketLock.IsEnabled.
	Quota         model.Footprint `cbor:"1012,keyasint,omitzero"  json:"quota,omitzero"`
	HasObjectLock bool            `cbor:"1013,keyasint,omitempty" json:"object_lock,omitempty"`
}
