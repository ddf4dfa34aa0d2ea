package statusapi

// Flash describes the flash cache of a data node.
type Flash struct {
	SizeBytes int64 `json:"size_bytes"`
	UsedBytes int64 `json:"used_bytes"`
	BlobCount int64 `json:"blobs"`
	// HitRate is the share of the node's recent reads that the flash served, from 0 to 1.
	HitRate float64 `json:"hit_rate"`
	// Error, unless empty, is why the cache is out of service.
	Error string `json:"error,omitempty"`
}
