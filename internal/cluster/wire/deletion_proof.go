package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// The methods with which `check-erased` asks the nodes what they have erased.
var (
	// MethodEraseGarbage makes a data node compare its whole disk with the index. It returns once the
	// bytes of the blobs that the index lacks have left the disk and the flash cache.
	MethodEraseGarbage = rpc.Method[EraseGarbageRequest, EraseGarbageResponse]{
		Name: "audit.erase", Lane: rpc.LaneBackground,
	}
	// MethodListErasurePasses returns a metadata node's most recent passes, oldest first.
	MethodListErasurePasses = rpc.Method[rpc.Empty, []ErasurePass]{Name: "index.erasure", Lane: rpc.LaneBackground}
)

// EraseGarbageRequest names the disk that the caller expects.
type EraseGarbageRequest struct {
	DiskID model.DiskID `cbor:"1,keyasint"`
}

// EraseGarbageResponse limits the statement to the blobs of the generations below CleanBelow.
type EraseGarbageResponse struct {
	CleanBelow model.Generation `cbor:"1,keyasint,omitempty"`
}

// ErasurePass states that from EndedAt on, a metadata node's files held no key or attribute that was
// deleted before ErasedUntil. Both are in milliseconds since the Unix epoch.
type ErasurePass struct {
	ErasedUntil int64 `cbor:"1,keyasint" json:"erased_until"`
	EndedAt     int64 `cbor:"2,keyasint" json:"ended_at"`
	// EndIndex is the log index that the node had applied at EndedAt. It is zero before release 0.6.0.
	EndIndex model.LogIndex `cbor:"1451,keyasint,omitempty" json:"end_index,omitempty"`
}
