package rpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// priorityProtocol is an ALPN name that no server selects. It is not authenticated, and only skips a queue.
	priorityProtocol = "photostore-priority"
	// handshakeQueueTimeout exceeds the longest handshake timeout of a client.
	handshakeQueueTimeout = time.Minute
)

var errAbandonedHandshake = errors.New("the client has closed the connection before its handshake")

// handshakeQueue bounds the key exchanges that a server computes at once, so that a fleet which reconnects leaves
// processors to the established connections. A slot is held from the client's first message to the server's
// answer, and so never waits for a peer. The newest handshake goes first, because its client will wait the longest.
type handshakeQueue struct {
	mutex         sync.Mutex
	freeSlotCount int
	// waiters holds a chan struct{} for each waiting handshake, which is closed when that gets a slot.
	waiters list.List
}

func newHandshakeQueue() *handshakeQueue {
	return &handshakeQueue{freeSlotCount: max(1, runtime.GOMAXPROCS(0)/2)}
}

// acquireSlot returns nil if the caller must call releaseSlot.
func (q *handshakeQueue) acquireSlot(ctx context.Context) error {
	q.mutex.Lock()
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		q.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	element := q.waiters.PushFront(granted)
	q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		q.waiters.Remove(element)
		return ctx.Err()
	}
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if newest := q.waiters.Front(); newest != nil {
		close(q.waiters.Remove(newest).(chan struct{}))
	} else {
		q.freeSlotCount++
	}
}

// WithPriority returns credentials whose handshakes wait in no server's queue. They suit the few processes on which
// all others depend.
func (c *Credentials) WithPriority() *Credentials {
	prioritized := *c
	prioritized.hasPriority = true
	return &prioritized
}

// buildClientConfig returns the TLS configuration for one connection.
func (c *Credentials) buildClientConfig(own *identity) *tls.Config {
	if !c.hasPriority {
		return own.clientConfig
	}
	config := own.clientConfig.Clone()
	config.NextProtos = slices.Concat(config.NextProtos, []string{priorityProtocol})
	return config
}

// authenticateClient runs the server's side of the handshake. It pauses timeout while that waits in the queue.
func (c *serverConnection) authenticateClient(timeout *time.Timer) (peer, error) {
	own, releaseSlot := c.server.credentials.identity.Load(), func() {}
	defer func() { releaseSlot() }()
	config := own.serverConfig.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, priorityProtocol) {
			timeout.Reset(handshakeQueueTimeout)
			if err := c.server.handshakes.acquireSlot(c.ctx); err != nil {
				return nil, err
			}
			timeout.Reset(handshakeTimeout)
			releaseSlot = sync.OnceFunc(c.server.handshakes.releaseSlot)
			c.stream.CallBeforeNextWrite(releaseSlot)
		}
		if c.stream.IsClosedByPeer() {
			return nil, errAbandonedHandshake
		}
		return nil, nil
	}
	return own.authenticate(c.ctx, c.stream, c.transport, tls.Server, config, c.cancel)
}
