package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/seal"
)

// MethodSyncDataKeys makes a data node verify its key files, store the index's data keys, and import
// those that the index lacks. It answers when all of that is durable.
var MethodSyncDataKeys = rpc.Method[SyncDataKeysRequest, SyncDataKeysResponse]{
	Name: "keys.sync", Lane: rpc.LaneBackground,
}

// SyncDataKeysRequest names the disk that the placement map expects at the address.
type SyncDataKeysRequest struct {
	DiskID model.DiskID `cbor:"1,keyasint"`
}

// SyncDataKeysResponse states that the disk holds each of Keys under the secret of each of Wrappers.
type SyncDataKeysResponse struct {
	Keys     []model.DataKeyID `cbor:"1,keyasint,omitempty"`
	Wrappers []seal.WrapperID  `cbor:"2,keyasint,omitempty"`
	// Locked are the keys that the index lacks, and that the disk holds only under other secrets.
	Locked []model.DataKeyID `cbor:"3,keyasint,omitempty"`
}
