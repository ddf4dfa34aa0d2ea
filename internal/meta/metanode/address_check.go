package metanode

import (
	"context"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

// checkAddress uses a connection of its own, because a firewall may admit only the existing ones.
func (n *node) checkAddress(
	ctx context.Context, request *wire.CheckAddressRequest,
) (*wire.CheckAddressResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.AddressCheckTimeout)
	defer cancel()
	transport := rpc.NewClient(n.clientConfig.Credentials)
	defer transport.Close()
	startID, err := wire.MethodGetStartID.Call(ctx, transport, request.Address, &rpc.Empty{})
	switch {
	case err != nil:
		return &wire.CheckAddressResponse{Failure: err.Error()}, nil
	case *startID != request.StartID:
		return &wire.CheckAddressResponse{Failure: "another data node answers there"}, nil
	}
	return &wire.CheckAddressResponse{}, nil
}
