package metaclient

import (
	"context"
	"errors"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/wire"
)

// addressCheckHedgeDelay is how long each member may take before the next one is asked too.
const addressCheckHedgeDelay = 100 * time.Millisecond

// CheckAddress asks the members to connect to a data node, until one succeeds. A failure is returned only if
// no member could connect, and an error only if none answered.
func (c *Client) CheckAddress(
	ctx context.Context, request *wire.CheckAddressRequest,
) (verdict *wire.CheckAddressResponse, _ error) {
	type outcome struct {
		response *wire.CheckAddressResponse
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, wire.AddressCheckTimeout+time.Second)
	defer cancel()
	addresses := c.router.getAddresses()
	outcomes := make(chan outcome, len(addresses))
	for turn := range addresses {
		// The StartID is random, and so spreads the data nodes over the members.
		address := addresses[(request.StartID+uint64(turn))%uint64(len(addresses))]
		go func() {
			var result outcome
			if result.err = wait.Sleep(ctx, time.Duration(turn)*addressCheckHedgeDelay); result.err == nil {
				result.response, result.err = wire.MethodCheckAddress.Call(ctx, c.transport, address, request)
			}
			outcomes <- result
		}()
	}
	var err error
	for range addresses {
		switch result := <-outcomes; {
		case result.err != nil:
			err = errors.Join(err, result.err)
		case result.response.Failure == "":
			return result.response, nil
		default:
			verdict = result.response
		}
	}
	if verdict == nil {
		return nil, err
	}
	return verdict, nil
}
