package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MethodScanLifecycle makes the metadata leader apply the lifecycle rules to all versions without its usual pause.
// A new leader does not know the request, so the caller repeats it until the scan is finished.
var MethodScanLifecycle = rpc.Method[ScanLifecycleRequest, ScanLifecycleResponse]{Name: "lifecycle.scan"}

// ScanLifecycleRequest asks for a scan that begins after the log entry MinIndex, or with it.
type ScanLifecycleRequest struct {
	MinIndex model.LogIndex `cbor:"1,keyasint"`
}

// ScanLifecycleResponse answers at once.
type ScanLifecycleResponse struct {
	// IsFinished means that such a scan has ended, and that its commands are committed.
	IsFinished bool `cbor:"1,keyasint,omitempty"`
}
