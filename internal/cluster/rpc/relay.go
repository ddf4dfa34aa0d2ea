package rpc

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/relay"
)

var (
	methodPing  = Method[Empty, Empty]{Name: "rpc.ping", Lane: laneRouteCheck, RestrictReadOnly: AllowAny[Empty]}
	methodRelay = Method[relay.Request, relay.RawMessage]{Name: "rpc.relay"}

	// ErrRerouted is the cause of a call that was pending when its peer was found to be reachable only
	// through a relay. Repeating the call takes the new route.
	ErrRerouted = errors.New("the peer is reachable only through a relay")
)

// ServeRelay lets the server's peers call other nodes through client. See package relay. The server
// forwards a call only over a direct connection, so calls cannot circulate. It also forwards the deadline,
// a cancellation and the queue time. limitBytes bounds the forwarded requests that are unanswered (I9).
func (s *Server) ServeRelay(client *Client, limitBytes int64) {
	budget := semaphore.NewWeighted(limitBytes)
	forwardCall := func(request *relay.Request, payload *buffer.Buffer, responder Responder[relay.RawMessage]) {
		defer payload.Release()
		size := int64(len(*request.Message.(*relay.RawMessage)) + payload.Len())
		if !budget.TryAcquire(size) {
			responder.Respond(nil, nil,
				model.Errorf(model.CodeOverloaded, "the relay holds %d bytes of requests", limitBytes))
			return
		}
		complete := func(result outcome) {
			budget.Release(size)
			message := relay.RawMessage(result.message)
			responder.sendAnswer(&message, &Payload{Buffer: result.payload}, result.queueTime, result.err)
			result.payload.Release()
		}
		to := target{
			address: request.Address, method: request.Method, lane: min(Lane(request.Lane), laneRouteCheck),
			deadline: responder.GetDeadline(),
		}
		forwarded, err := client.sendDirectly(responder.Context(), to, request.Message, payload, complete)
		if err != nil {
			complete(outcome{err: err})
		}
		responder.OnCancel(forwarded.Cancel)
	}
	methodRelay.HandleInline(s, forwardCall)
}

// UseRelays enables CheckRoute. listRelays returns a few nodes that serve as relays and may reach
// address. UseRelays is called before the first call.
func (c *Client) UseRelays(listRelays func(address string) []string) { c.routes.UseRelays(listRelays) }

// UseFallbackRelays is UseRelays for the nodes that serve as relays only if no other does.
func (c *Client) UseFallbackRelays(listRelays func(address string) []string) {
	c.routes.UseFallbackRelays(listRelays)
}

// CountRelayedPeers returns the number of peers that the client reaches through a relay.
func (c *Client) CountRelayedPeers() int { return c.routes.CountRelayedPeers() }

// CheckRoute reports that a call to address is late or has failed. It does not block.
func (c *Client) CheckRoute(address string) { c.routes.CheckRoute(address) }

// WaitForRoute returns when the check of address in progress, if any, has chosen a route, or when ctx ends.
func (c *Client) WaitForRoute(ctx context.Context, address string) {
	c.routes.WaitForRoute(ctx, address)
}

// routeTransport implements relay.Transport.
type routeTransport struct{ client *Client }

func (t routeTransport) Go(function func(context.Context)) {
	t.client.startGoroutine(func() { function(t.client.ctx) })
}

func (t routeTransport) StartPing(ctx context.Context, relayAddress, address string, onAnswer func()) {
	// A ping that cannot be sent is a ping without an answer.
	_, _ = t.client.sendThrough(ctx, relayAddress, methodPing.getTarget(address), &Empty{}, nil, func(result outcome) {
		if result.err == nil {
			onAnswer()
		}
	})
}

func (t routeTransport) CountReceivedBytes(address string) uint64 {
	return t.client.countReceivedBytes(address)
}

func (t routeTransport) CloseDirectConnections(address string) {
	c := t.client
	for lane := range laneRouteCheck {
		c.mutex.RLock()
		connection := c.connections[connectionKey{address, lane}]
		c.mutex.RUnlock()
		if connection != nil {
			connection.interrupt(ErrRerouted)
		}
	}
}
