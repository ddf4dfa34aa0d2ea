package wire

import (
	"time"

	"photostore/internal/cluster/rpc"
)

// AddressCheckTimeout bounds a metadata node's connection and call to a data node.
const AddressCheckTimeout = 4 * time.Second

// MethodCheckAddress makes any metadata node open a new connection to the caller's advertised address.
var MethodCheckAddress = rpc.Method[CheckAddressRequest, CheckAddressResponse]{
	Name: "cluster.check-address", Lane: rpc.LaneControl,
}

// MethodGetStartID returns the ring.Registration.StartID of a data node's process.
var MethodGetStartID = rpc.Method[rpc.Empty, uint64]{Name: "node.start-id", Lane: rpc.LaneControl}

// CheckAddressRequest names the process that must answer at Address.
type CheckAddressRequest struct {
	Address string `cbor:"1,keyasint"`
	StartID uint64 `cbor:"2,keyasint"`
}

// CheckAddressResponse has an empty Failure if the process has answered.
type CheckAddressResponse struct {
	Failure string `cbor:"1,keyasint,omitempty"`
}
