// Package relay finds the routes that carry calls through a partial partition (promise P6).
//
// A node that does not answer is either stopped or cut off from this process alone. The controller
// replaces a stopped node, but it sees nothing wrong with one that it can still reach. So a caller
// whose call is late or has failed asks for a check of the route:
//
//  1. The client waits for any byte from the peer, and then pings it. If it answers, the route is direct.
//  2. Otherwise it pings the peer through a few other nodes. If none gets an answer, the peer is
//     stopped, and the route stays direct.
//  3. Otherwise the first that did becomes the peer's relay. The calls that wait on direct
//     connections fail with rpc.ErrRerouted, and later calls travel inside calls to the relay.
//  4. The check repeats every routeCheckInterval while the peer has a relay.
//
// A fallback relay is used only for as long as no other relay reaches the peer.
//
// For example, a gateway is cut from rack C. Its write to nodes A1, B1 and C1 is late at 40 ms. At
// 190 ms it pings C1 through A2, and at 265 ms it sends the blob for C1 to A2.
package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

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
	// maxSearchCount bounds the peers for which a first route is sought at once. A search costs up to two handshakes
	// for each candidate, so unbounded searches would make late peers later still.
	maxSearchCount = 8
	// A search that finds the direct route was needless, and its handshakes have delayed a peer that was late already.
	// Each doubles the silence that precedes a search, up to maxSilence, until none was needless for silenceMemory.
	maxSilence    = 8 * directPingLead
	silenceMemory = 10 * time.Second
)

// Transport is the client whose routes a Table holds.
type Transport interface {
	// Go runs function on a goroutine, with a context that ends when the client is closed.
	Go(function func(context.Context))
	// StartPing pings address, through relay unless that is empty. It calls onAnswer if the ping succeeds.
	StartPing(ctx context.Context, relay, address string, onAnswer func())
	// CountReceivedBytes covers the direct connections to address.
	CountReceivedBytes(address string) uint64
	// CloseDirectConnections fails the calls that wait on them.
	CloseDirectConnections(address string)
}

// Table has the relay of each peer that needs one. It is safe for concurrent use.
type Table struct {
	transport Transport
	// listRelays is nil if the client uses no relays.
	listRelays func(address string) []string
	// listFallbackRelays is nil if the client has none.
	listFallbackRelays func(address string) []string
	// relays maps a peer's address to its relay's. It is replaced under mutex, never modified.
	relays      atomic.Pointer[map[string]string]
	searchSlots *semaphore.Weighted

	mutex sync.Mutex
	// checkedAddresses holds the peers whose check is in progress. Each channel is closed at its first result.
	checkedAddresses map[string]chan struct{}
	// silence applies until silenceEndsAt.
	silence       time.Duration
	silenceEndsAt time.Time
}

// NewTable returns a table in which every route is direct.
func NewTable(transport Transport) *Table {
	return &Table{
		transport: transport, searchSlots: semaphore.NewWeighted(maxSearchCount),
		checkedAddresses: map[string]chan struct{}{},
	}
}

// UseRelays enables CheckRoute. listRelays returns a few nodes that serve as relays and may reach
// address. UseRelays is called before the first call.
func (t *Table) UseRelays(listRelays func(address string) []string) { t.listRelays = listRelays }

// UseFallbackRelays is UseRelays for the nodes that serve as relays only if no other does.
func (t *Table) UseFallbackRelays(listRelays func(address string) []string) {
	t.listFallbackRelays = listRelays
}

// GetRelay returns the address of the relay for address, or "" if its route is direct.
func (t *Table) GetRelay(address string) string { return t.getRelays()[address] }

// CountRelayedPeers returns the number of peers that have a relay.
func (t *Table) CountRelayedPeers() int { return len(t.getRelays()) }

func (t *Table) getRelays() map[string]string {
	if relays := t.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

// SetRelay routes the calls for address through relay, or directly if relay is empty.
func (t *Table) SetRelay(address, relay string) {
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
func (t *Table) CheckRoute(address string) {
	if t.listRelays == nil {
		return
	}
	t.mutex.Lock()
	_, isChecked := t.checkedAddresses[address]
	if !isChecked {
		t.checkedAddresses[address] = make(chan struct{})
	}
	hasResult := t.checkedAddresses[address]
	t.mutex.Unlock()
	if isChecked {
		return
	}
	t.transport.Go(func(ctx context.Context) {
		reportResult := sync.OnceFunc(func() { close(hasResult) })
		defer reportResult()
		t.followRoute(ctx, address, reportResult)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.checkedAddresses, address)
	})
}

// WaitForRoute returns when the check of address in progress, if any, has chosen a route, or when ctx ends.
func (t *Table) WaitForRoute(ctx context.Context, address string) {
	t.mutex.Lock()
	hasResult, isChecked := t.checkedAddresses[address]
	t.mutex.Unlock()
	if isChecked {
		select {
		case <-hasResult:
		case <-ctx.Done():
		}
	}
}

// getSilence returns how long a late peer must send nothing before a route is sought.
func (t *Table) getSilence() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().Before(t.silenceEndsAt) {
		return t.silence
	}
	return directPingLead
}

func (t *Table) setSilence(silence time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.silence, t.silenceEndsAt = silence, time.Now().Add(silenceMemory)
}

// followRoute checks address until its route is direct.
func (t *Table) followRoute(ctx context.Context, address string, reportResult func()) {
	// Most late peers are only busy. A ping would cost each of them a handshake for each caller.
	receivedBytes, silence := t.transport.CountReceivedBytes(address), t.getSilence()
	if wait.Sleep(ctx, silence) != nil || t.searchSlots.Acquire(ctx, 1) != nil {
		return
	}
	releaseSlot := sync.OnceFunc(func() { t.searchSlots.Release(1) })
	defer releaseSlot()
	if t.transport.CountReceivedBytes(address) != receivedBytes {
		return
	}
	for relay := ""; ; {
		isDirect := false
		var fallbacks []string
		if t.listFallbackRelays != nil {
			fallbacks = t.listFallbackRelays(address)
		}
		if slices.Contains(fallbacks, relay) {
			relay, isDirect = t.findRoute(ctx, address, t.listRelays(address), []string{relay})
		} else if relay != "" {
			relay, isDirect = t.findRoute(ctx, address, []string{relay}, nil)
		}
		if relay == "" && !isDirect {
			if relay, isDirect = t.findRoute(ctx, address, t.listRelays(address), fallbacks); isDirect {
				t.setSilence(min(2*silence, maxSilence))
			} else if relay != "" {
				t.setSilence(directPingLead) // A partition seldom cuts off a single peer.
			}
		}
		t.SetRelay(address, relay)
		if relay != "" {
			t.transport.CloseDirectConnections(address)
		}
		releaseSlot()
		reportResult()
		if wait.Sleep(ctx, routeCheckInterval) != nil || relay == "" {
			return
		}
	}
}

// findRoute reports whether address answers directly. If not, it returns the first of candidates
// through which it answers, or else the first such of fallbacks, or "".
func (t *Table) findRoute(
	ctx context.Context, address string, candidates, fallbacks []string,
) (relay string, isDirect bool) {
	ctx, cancel := context.WithTimeout(ctx, routeCheckTimeout+2*directPingLead)
	defer cancel()
	directAnswers, relayAnswers := make(chan string, 1), make(chan string, len(candidates)+len(fallbacks))
	startPing := func(relay string, answers chan<- string) {
		t.transport.StartPing(ctx, relay, address, func() { answers <- relay })
	}
	// On a congested link the ping can be lost while other connections still receive.
	receivedBytes := t.transport.CountReceivedBytes(address)
	awaitDirectAnswer := func() bool {
		select {
		case <-directAnswers:
			return true
		case <-time.After(directPingLead):
			return t.transport.CountReceivedBytes(address) > receivedBytes
		}
	}
	startPing("", directAnswers)
	if awaitDirectAnswer() {
		return "", true
	}
	for _, candidate := range slices.Concat(candidates, fallbacks) {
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
	for len(relayAnswers) > 0 && slices.Contains(fallbacks, relay) {
		if next := <-relayAnswers; !slices.Contains(fallbacks, next) {
			relay = next
		}
	}
	return relay, false
}
