package statusapi

import "photostore/internal/cluster/recoverylog"

// Tail describes the file in which a data node keeps its part of the recovery log.
type Tail struct {
	// ID is zero if the node has no file.
	ID        recoverylog.TailID `json:"-" cbor:"ID"`
	SizeBytes int64              `json:"size_bytes"`
	// HasLogDirectory means that the file is in --log-dir.
	HasLogDirectory bool `json:"log_dir"`
	// Error, unless empty, is why the file takes no frames.
	Error string `json:"error,omitempty"`
}
