package rpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"photostore/internal/base/wait"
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

// route is the key of a connection. Bulk connections use the lanes from LaneBulk upwards.
type route struct {
	address string
	lane    Lane
}

// Client is a pool of connections, which are dialed on first use. It is safe for concurrent use.
type Client struct {
	credentials *Credentials
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	mutex       sync.RWMutex
	connections map[route]*clientConnection
}

// NewClient returns an empty pool. The caller closes it.
func NewClient(credentials *Credentials) *Client {
	client := &Client{credentials: credentials, connections: map[route]*clientConnection{}}
	client.ctx, client.cancel = context.WithCancel(context.Background())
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

// getConnection returns the connection for a call. It is closed if a dial has just failed, and
// nil if the client is closed.
func (c *Client) getConnection(address string, lane Lane) *clientConnection {
	c.mutex.RLock()
	key := route{address, lane}
	if lane == LaneBulk {
		key = c.selectBulkRoute(address)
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
	if connection = c.connections[key]; connection == nil || connection.isReplaceable() {
		connection = newClientConnection(c.ctx, address)
		c.connections[key] = connection
		c.goroutines.Go(func() { connection.run(c.credentials) })
	}
	return connection
}

// selectBulkRoute returns the first bulk route without calls, or else the one with the fewest.
func (c *Client) selectBulkRoute(address string) route {
	var best route
	var fewestCalls int32
	for lane := LaneBulk; lane < LaneBulk+bulkConnectionCount; lane++ {
		key := route{address, lane}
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
		if connection.isReplaceable() {
			delete(c.connections, key)
		} else {
			connections = append(connections, connection)
		}
	}
	c.mutex.Unlock()
	for _, connection := range connections {
		connection.checkLiveness()
	}
}
