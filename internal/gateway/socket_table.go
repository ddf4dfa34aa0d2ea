package gateway

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/rawsocket"
	"photostore/internal/gateway/spool"
)

const (
	// stallTimeout is how long a client may send nothing of a request body, or receive nothing of
	// a response.
	stallTimeout = 60 * time.Second
	// minEvictableWait spares the clients that transfer spool.ProgressSize bytes in this time.
	minEvictableWait = time.Second
	// evictionUtilization is the share of the connection limit at which slow clients are evicted.
	evictionUtilization = 0.9
	// maxUnspooledCount bounds the slow responses that stay in memory. Listings and other documents
	// reserve no transfer memory, so its utilization does not show them.
	maxUnspooledCount = 32
	// evictionDivisor limits one scan to a share of the slow clients, the slowest first.
	evictionDivisor = 16
)

// socketTable tracks the open connections of all listeners. Slow and idle clients may stay while
// resources are plentiful, and are evicted only when others would be refused.
type socketTable struct {
	clock        clock
	maxCount     int
	stallTimeout time.Duration
	// spool is nil if spooling is off.
	spool *spool.File

	mutex sync.Mutex
	// sockets has the memory of each connection, and usedBytes their sum.
	sockets   map[*clientSocket]int
	usedBytes int
}

// addSocket returns nil if the table is full.
func (t *socketTable) addSocket(accepted *net.TCPConn) *clientSocket {
	added := &clientSocket{Conn: rawsocket.Wrap(accepted), table: t}
	added.readWait.beginWait(t.clock.getUptime())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.usedBytes+connectionBytes > t.maxCount*connectionBytes {
		return nil
	}
	t.sockets[added] = connectionBytes
	t.usedBytes += connectionBytes
	return added
}

// chargeRecordBuffer may exceed the limit, until a scan has evicted slow or idle clients.
func (t *socketTable) chargeRecordBuffer(charged *clientSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sockets[charged] == connectionBytes {
		t.sockets[charged] += recordBufferBytes
		t.usedBytes += recordBufferBytes
	}
}

func (t *socketTable) removeSocket(removed *clientSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.usedBytes -= t.sockets[removed]
	delete(t.sockets, removed)
}

func (t *socketTable) countSockets() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.sockets)
}

// scarcity says which resources slow clients must give up.
type scarcity struct {
	// shouldSpool and isMemoryExhausted are the answers of objects.Memory.
	shouldSpool, isMemoryExhausted bool
	areConnectionsScarce           bool
}

func (t *socketTable) areConnectionsScarce() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(t.usedBytes) >= evictionUtilization*float64(t.maxCount*connectionBytes)
}

// scanSockets diverts slow responses to the spool. It closes the connections whose response has
// stalled and the slowest of those that hold a scarce resource, and returns their number.
func (t *socketTable) scanSockets(scarce scarcity) (evictedCount int) {
	type candidate struct {
		socket *clientSocket
		wait   time.Duration
	}
	var stalled, slow []candidate
	now, hasSpoolRoom, unspooledCount := t.clock.getUptime(), t.spool.HasRoom(), 0
	t.mutex.Lock()
	for open := range t.sockets {
		writeWait := open.writeWait.getWait(now)
		wait := max(writeWait, open.readWait.getWait(now))
		if writeWait >= spool.SlowWait && open.canSpool.Load() {
			unspooledCount++
			if scarce.shouldSpool || (unspooledCount > maxUnspooledCount && hasSpoolRoom) {
				open.interruptWrite()
			}
		}
		holdsScarceResource := scarce.areConnectionsScarce || (scarce.isMemoryExhausted && open.isInRequest.Load())
		if holdsScarceResource && wait >= minEvictableWait {
			slow = append(slow, candidate{open, wait})
		} else if writeWait >= t.stallTimeout {
			stalled = append(stalled, candidate{open, wait})
		}
	}
	t.mutex.Unlock()

	stalled = slices.DeleteFunc(stalled, func(blocked candidate) bool {
		return blocked.socket.hasSentWithin(t.stallTimeout)
	})
	slices.SortFunc(slow, func(left, right candidate) int { return cmp.Compare(right.wait, left.wait) })
	evicted := append(stalled, slow[:(len(slow)+evictionDivisor-1)/evictionDivisor]...)
	for _, victim := range evicted {
		// A reset also frees the bytes that are queued in the kernel.
		_ = victim.socket.SetLinger(0)
		_ = victim.socket.Close()
	}
	return len(evicted)
}

// trackingListener enters accepted connections into a table.
type trackingListener struct {
	*net.TCPListener
	table *socketTable
}

// Accept waits while the table is full. New connections then stay in the kernel's backlog until
// a scan has evicted slow or idle ones.
func (l trackingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		for range 2 * minEvictableWait / scanInterval {
			socket := l.table.addSocket(accepted)
			if socket != nil {
				return socket, nil
			}
			time.Sleep(scanInterval)
		}
		_ = accepted.Close()
	}
}
