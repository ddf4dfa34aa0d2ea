// Package logclient runs the calls of package commit on the real network.
package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
)

const (
	// callTimeout is that of a commit. A shorter one would discard the answers of slow disks that a commit waits for.
	callTimeout = 5 * time.Second
	// routeCheckDelay is the wait after which the transport looks for a relay (promise P6).
	routeCheckDelay = 50 * time.Millisecond
)

// NewNetwork returns a network whose calls end with ctx. Done may run before the network returns.
func NewNetwork(ctx context.Context, transport *rpc.Client) commit.Network {
	return func(call commit.Call) {
		switch request := call.Request.(type) {
		case *wire.AppendFrameRequest:
			startCall(ctx, transport, wire.MethodAppendFrame, request, call)
		case *wire.SealTailRequest:
			startCall(ctx, transport, wire.MethodSealTail, request, call)
		case *wire.ReadTailRequest:
			startCall(ctx, transport, wire.MethodReadTail, request, call)
		case *wire.StoreWitnessRequest:
			startCall(ctx, transport, wire.MethodStoreWitness, request, call)
		case *wire.ProgressRequest:
			startCall(ctx, transport, wire.MethodGetProgress, request, call)
		case *wire.ReadEntriesRequest:
			startCall(ctx, transport, wire.MethodReadEntries, request, call)
		case *uint64:
			startCall(ctx, transport, wire.MethodGetConfirmation, request, call)
		case *wire.LogProgress:
			_ = wire.MethodPushProgress.Send(transport, call.Address, request, nil) // The leader repeats it.
		default:
			panic(fmt.Sprintf("no method takes a request of type %T", request))
		}
	}
}

func startCall[Request, Response any](
	ctx context.Context, transport *rpc.Client, method rpc.Method[Request, Response], request *Request,
	call commit.Call,
) {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	routeCheck := time.AfterFunc(routeCheckDelay, func() { transport.CheckRoute(call.Address) })
	method.Start(callCtx, transport, call.Address, request, nil, func(response *Response, _ *buffer.Buffer, err error) {
		cancel()
		routeCheck.Stop()
		// Done may build the next frame, which must not delay the connection's goroutine.
		go func() {
			if errors.Is(err, rpc.ErrRerouted) {
				startCall(ctx, transport, method, request, call)
				return
			} else if err != nil {
				transport.CheckRoute(call.Address)
			}
			call.Done(response, err)
		}()
	})
}
