package rpc

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
)

const (
	// routeCheckInterval separates two checks of one address.
	routeCheckInterval = 250 * time.Millisecond
	// routeCheckTimeout bounds the wait for a relay's answer, which may need two TLS handshakes.
	routeCheckTimeout = 500 * time.Millisecond
	// directPingLead is how long the direct ping is awaited before relays are asked, and again
	// after one has answered. It keeps a peer that is slow or has just resumed on its direct route.
	directPingLead = 75 * time.Millisecond
)

// ErrRerouted is the cause of a call that was pending when its peer was found to be reachable only
// through a relay. Repeating the call takes the new route.
var ErrRerouted = errors.New("the peer is reachable only through a relay")

// routeTable carries calls through a partial partition (promise P6).
//
// A node that does not answer is either stopped or cut off from this process alone. The controller
// replaces a stopped node, but it sees nothing wrong with one that it can still reach. So a caller
// whose call is late or has failed asks for a check of the route:
//
//  1. The client waits for any byte from the peer, and then pings it. If it answers, the route is direct.
//  2. Otherwise it pings the peer through a few other nodes. If none gets an answer, the peer is
//     stopped, and the route stays direct.
//  3. Otherwise the first that did becomes the peer's relay. The calls that wait on direct
//     connections fail with ErrRerouted, and later calls travel inside calls to the relay.
//  4. The check repeats every routeCheckInterval while the peer has a relay.
//
// For example, a gateway is cut from rack C. Its write to nodes A1, B1 and C1 is late at 40 ms. At
// 190 ms it pings C1 through A2, and at 265 ms it sends the blob for C1 to A2.
type routeTable struct {
	// listRelays is nil if the client uses no relays.
	listRelays func(address string) []string
	// relays maps a peer's address to its relay's. It is replaced under mutex, never modified.
	relays atomic.Pointer[map[string]string]

	mutex sync.Mutex
	// checkedAddresses holds the peers whose check is in progress.
	checkedAddresses map[string]struct{}
}

// UseRelays enables CheckRoute. listRelays returns a few nodes that serve as relays and may reach
// address. UseRelays is called before the first call.
func (c *Client) UseRelays(listRelays func(address string) []string) {
	c.routes.listRelays = listRelays
	c.routes.checkedAddresses = map[string]struct{}{}
}

// CountRelayedPeers returns the number of peers that the client reaches through a relay.
func (c *Client) CountRelayedPeers() int { return len(c.routes.getRelays()) }

func (t *routeTable) getRelays() map[string]string {
	if relays := t.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

func (t *routeTable) setRelay(address, relay string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getRelays()[address] == relay {
		return
	}
	relays := map[string]string{}
	maps.Copy(relays, t.getRelays())
	relays[address] = relay
	if relay == "" {
		delete(relays, address)
	}
	t.relays.Store(&relays)
}

// CheckRoute reports that a call to address is late or has failed. It does not block.
func (c *Client) CheckRoute(address string) {
	table := &c.routes
	if table.listRelays == nil {
		return
	}
	table.mutex.Lock()
	_, isChecked := table.checkedAddresses[address]
	table.checkedAddresses[address] = struct{}{}
	table.mutex.Unlock()
	if isChecked {
		return
	}
	c.startGoroutine(func() {
		c.followRoute(address)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.checkedAddresses, address)
	})
}

// followRoute checks address until its route is direct.
func (c *Client) followRoute(address string) {
	// Most late peers are only busy. A ping would cost each of them a handshake for each caller.
	receivedBytes := c.countReceivedBytes(address)
	if wait.Sleep(c.ctx, directPingLead) != nil || c.countReceivedBytes(address) != receivedBytes {
		return
	}
	for relay := ""; ; {
		isDirect := false
		if relay != "" {
			relay, isDirect = c.findRoute(address, []string{relay})
		}
		if relay == "" && !isDirect {
			relay, _ = c.findRoute(address, c.routes.listRelays(address))
		}
		c.routes.setRelay(address, relay)
		if relay != "" {
			c.closeDirectConnections(address)
		}
		if wait.Sleep(c.ctx, routeCheckInterval) != nil || relay == "" {
			return
		}
	}
}

// findRoute reports whether address answers directly. If not, it returns the first of candidates
// through which it answers, or "".
func (c *Client) findRoute(address string, candidates []string) (relay string, isDirect bool) {
	ctx, cancel := context.WithTimeout(c.ctx, routeCheckTimeout+2*directPingLead)
	defer cancel()
	directAnswers, relayAnswers := make(chan string, 1), make(chan string, len(candidates))
	startPing := func(relay string, answers chan<- string) {
		// A ping that cannot be sent is a ping without an answer.
		_, _ = c.sendThrough(ctx, relay, methodPing.getTarget(address), &Empty{}, nil,
			func(_ []byte, _ *buffer.Buffer, err error) {
				if err == nil {
					answers <- relay
				}
			})
	}
	awaitDirectAnswer := func() bool {
		select {
		case <-directAnswers:
			return true
		case <-time.After(directPingLead):
			return false
		}
	}
	startPing("", directAnswers)
	if awaitDirectAnswer() {
		return "", true
	}
	for _, candidate := range candidates {
		startPing(candidate, relayAnswers)
	}
	select {
	case <-directAnswers:
		return "", true
	case <-ctx.Done():
		return "", false
	case relay = <-relayAnswers:
	}
	if awaitDirectAnswer() {
		return "", true
	}
	return relay, false
}

func (c *Client) closeDirectConnections(address string) {
	for lane := range laneRouteCheck {
		c.mutex.RLock()
		connection := c.connections[connectionKey{address, lane}]
		c.mutex.RUnlock()
		if connection != nil {
			connection.close(ErrRerouted)
		}
	}
}
