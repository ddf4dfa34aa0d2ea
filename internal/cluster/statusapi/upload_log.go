package statusapi

// UploadLog describes the log on a data node's SSD in which new blobs wait for the hard disk.
type UploadLog struct {
	SizeBytes int64 `json:"size_bytes"`
	// BacklogBlobs and BacklogBytes count the blobs that the hard disk does not have yet.
	BacklogBlobs int64 `json:"backlog_blobs"`
	BacklogBytes int64 `json:"backlog_bytes"`
	// Error, unless empty, is why the log takes no uploads, or cannot read or erase its files.
	Error string `json:"error,omitempty"`
}
