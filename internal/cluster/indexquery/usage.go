package indexquery

// Usage counts the versions of a bucket and their content. Unfinished uploads are not included.
// Its field numbers are stored.
type Usage struct {
	// Objects and Bytes count the current versions, without delete markers.
	Objects            int64 `cbor:"1,keyasint,omitempty" json:"objects"`
	Bytes              int64 `cbor:"2,keyasint,omitempty" json:"bytes"`
	NoncurrentVersions int64 `cbor:"3,keyasint,omitempty" json:"noncurrent_versions"`
	NoncurrentBytes    int64 `cbor:"4,keyasint,omitempty" json:"noncurrent_bytes"`
	DeleteMarkers      int64 `cbor:"5,keyasint,omitempty" json:"delete_markers"`
}

// BucketUsage is the exact Usage of one bucket.
type BucketUsage struct {
	Name string `cbor:"20,keyasint" json:"name"`
	Usage
}
