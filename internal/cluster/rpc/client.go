package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/relay"
	"photostore/internal/cluster/rpc/stream"
)

// Lane selects a connection to a peer, so that one class of traffic does not wait behind another.
// Requests in one lane arrive in order, except in LaneBulk and across a reconnection.
type Lane uint8

// The lanes.
const (
	// LaneSmall is the default, for calls of up to some tens of kilobytes.
	LaneSmall Lane = iota
	// LaneControl is for heartbeats and votes.
	LaneControl
	// LaneBackground is for backfill, snapshots and audits.
	LaneBackground
	// LaneBulk is for large foreground payloads. It spreads concurrent calls over several
	// connections, because one connection encrypts on one core.
	LaneBulk
	// laneRouteCheck follows the lanes of the bulk connections.
	laneRouteCheck = LaneBulk + bulkConnectionCount
)

const (
	bulkConnectionCount = 4
	// redialDelay is how long calls fail at once after a failed dial.
	redialDelay = 25 * time.Millisecond
	// watchdogInterval is the period of the liveness checks. They count ticks and read no clock,
	// so a process that was paused does not close its healthy connections.
	watchdogInterval = time.Second
)

var errClientClosed = errors.New("the client is closed")

// connectionKey identifies a connection. Bulk connections use the lanes from LaneBulk upwards.
type connectionKey struct {
	address string
	lane    Lane
}

// Client is a pool of connections, which are dialed on first use. It is safe for concurrent use.
type Client struct {
	credentials  *Credentials
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	routes       *relay.Table
	sendInterval atomic.Int64

	mutex       sync.RWMutex
	connections map[connectionKey]*clientConnection
}

// NewClient returns an empty pool. The caller closes it.
func NewClient(credentials *Credentials) *Client {
	client := &Client{credentials: credentials, connections: map[connectionKey]*clientConnection{}}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.routes = relay.NewTable(routeTransport{client})
	client.goroutines.Go(func() { wait.Repeat(client.ctx, watchdogInterval, client.checkConnections) })
	return client
}

// Close fails all calls in progress and all later ones.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	connections := c.connections
	c.connections = nil
	c.mutex.Unlock()
	for _, connection := range connections {
		connection.close(errClientClosed)
	}
	c.goroutines.Wait()
}

// SetSendInterval sets the least time from a write on a connection to the next, if that begins with a
// paced request and is not full. A write costs a system call here and a wake-up in the peer, however
// many requests it holds. The default is zero.
func (c *Client) SetSendInterval(interval time.Duration) { c.sendInterval.Store(int64(interval)) }

// startGoroutine runs function unless the client is closed. Close waits for it.
func (c *Client) startGoroutine(function func()) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.ctx.Err() == nil {
		c.goroutines.Go(function)
	}
}

// target is where a request goes.
type target struct {
	address string
	method  string
	lane    Lane
	// payloadTag is nil unless the payload bypasses TLS.
	payloadTag *PayloadTag
	isPaced    bool
	// deadline is zero if the caller has none.
	deadline time.Time
}

// send queues a request on the route that the peer has now. complete is nil for a one-way request.
func (c *Client) send(
	ctx context.Context, to target, request any, payload *buffer.Buffer, complete completion,
) (Call, error) {
	return c.sendThrough(ctx, c.routes.GetRelay(to.address), to, request, payload, complete)
}

// sendThrough wraps the request in a call to relayAddress, unless that is empty.
func (c *Client) sendThrough(
	ctx context.Context, relayAddress string, to target, request any, payload *buffer.Buffer, complete completion,
) (Call, error) {
	if relayAddress != "" {
		request = &relay.Request{Address: to.address, Method: to.method, Lane: uint8(to.lane), Message: request}
		to = target{address: relayAddress, method: methodRelay.Name, lane: to.lane, deadline: to.deadline}
	}
	return c.sendDirectly(ctx, to, request, payload, complete)
}

func (c *Client) sendDirectly(
	ctx context.Context, to target, request any, payload *buffer.Buffer, complete completion,
) (Call, error) {
	connection := c.getConnection(to.address, to.lane)
	if connection == nil {
		return Call{}, model.Errorf(model.CodeUnavailable, "request not sent to %s: %v", to.address, errClientClosed)
	}
	if err := ctx.Err(); err != nil {
		return Call{}, connection.describeFailure(false, err)
	}
	frame, err := stream.EncodeFrame(stream.KindRequest, to.method, request, Payload{Buffer: payload})
	if err != nil {
		return Call{}, err
	}
	frame.IsPaced, frame.Deadline = to.isPaced, to.deadline
	if to.payloadTag != nil && payload != nil {
		frame.BypassTLS(to.payloadTag)
	}
	return connection.send(ctx, &call{frame: frame, complete: complete})
}

// getConnection returns the connection for a call. It is closed if a dial has just failed, and
// nil if the client is closed.
func (c *Client) getConnection(address string, lane Lane) *clientConnection {
	c.mutex.RLock()
	key := connectionKey{address, lane}
	if lane == LaneBulk {
		key = c.selectBulkConnection(address)
	}
	connection := c.connections[key]
	c.mutex.RUnlock()
	if connection != nil && !connection.isReplaceable() {
		return connection
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	connection = c.connections[key]
	if connection == nil || connection.isReplaceable() {
		timeoutCount := connection.getHandshakeTimeoutCount()
		connection = newClientConnection(c.ctx, address, &c.sendInterval)
		// A handshake with priority waits in no queue, and a longer one would collect stale one-way requests.
		if !c.credentials.hasPriority {
			connection.handshake = newHandshakeTimer(timeoutCount)
		}
		c.connections[key] = connection
		c.goroutines.Go(func() { connection.run(c.credentials) })
	}
	return connection
}

// selectBulkConnection returns the first bulk connection without calls, or else the one with the fewest.
func (c *Client) selectBulkConnection(address string) connectionKey {
	var best connectionKey
	var fewestCalls int32
	for lane := LaneBulk; lane < LaneBulk+bulkConnectionCount; lane++ {
		key := connectionKey{address, lane}
		connection := c.connections[key]
		if connection == nil {
			return key
		}
		callCount := connection.callCount.Load()
		if callCount == 0 {
			return key
		}
		if lane == LaneBulk || callCount < fewestCalls {
			best, fewestCalls = key, callCount
		}
	}
	return best
}

func (c *Client) checkConnections() {
	c.mutex.Lock()
	connections := make([]*clientConnection, 0, len(c.connections))
	for key, connection := range c.connections {
		if !connection.isReplaceable() {
			connections = append(connections, connection)
		} else if connection.tickClosed() {
			delete(c.connections, key)
		}
	}
	c.mutex.Unlock()
	for _, connection := range connections {
		connection.checkLiveness()
	}
}

// GetCredentials returns the argument of NewClient.
func (c *Client) GetCredentials() *Credentials { return c.credentials }
