package indexcmd

import "photostore/internal/cluster/model"

// UpdateGateways changes the gateways that the status expects to be up. It needs model.Format3.
type UpdateGateways struct {
	// Add displaces the oldest gateways beyond model.MaxGatewayCount.
	Add    []model.GatewayID `cbor:"1,keyasint,omitempty"`
	Forget []model.GatewayID `cbor:"2,keyasint,omitempty"`
}
