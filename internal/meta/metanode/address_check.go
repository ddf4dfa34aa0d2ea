package metanode

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// Each check costs a TLS handshake, so only maxAddressCheckCount run at once. One that has taken
	// addressCheckSlotTimeout no longer counts, because a firewall may be dropping its packets.
	maxAddressCheckCount    = 4
	addressCheckSlotTimeout = 250 * time.Millisecond
)

// addressChecker serves wire.MethodCheckAddress.
type addressChecker struct {
	credentials *rpc.Credentials
	slots       *semaphore.Weighted
}

func newAddressChecker(credentials *rpc.Credentials) addressChecker {
	return addressChecker{credentials: credentials, slots: semaphore.NewWeighted(maxAddressCheckCount)}
}

// checkAddress uses a connection of its own, because a firewall may admit only the existing ones.
func (c addressChecker) checkAddress(
	ctx context.Context, request *wire.CheckAddressRequest,
) (*wire.CheckAddressResponse, error) {
	// The caller waits a second longer than a check may take.
	queueCtx, cancelQueue := context.WithTimeout(ctx, time.Second)
	defer cancelQueue()
	if err := c.slots.Acquire(queueCtx, 1); err != nil {
		return nil, model.Errorf(model.CodeOverloaded, "the metadata node is checking other addresses: %w", err)
	}
	releaseSlot := sync.OnceFunc(func() { c.slots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(addressCheckSlotTimeout, releaseSlot).Stop()

	ctx, cancel := context.WithTimeout(ctx, wire.AddressCheckTimeout)
	defer cancel()
	transport := rpc.NewClient(c.credentials)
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
