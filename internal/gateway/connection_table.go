package gateway

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// stallTimeout is how long a client may send nothing of a request body, or take to receive
	// progressSize bytes of a response.
	stallTimeout = 60 * time.Second
	// minEvictableWait spares the clients that transfer at least progressSize bytes in this time.
	minEvictableWait = time.Second
	// evictionThreshold is the utilization of connections or memory at which slow clients are evicted.
	evictionThreshold = 0.9
	// evictionDivisor limits one pass to a share of the slow clients, the slowest first.
	evictionDivisor = 8
)

// connectionTable tracks the open connections of all listeners. Slow and idle clients may stay
// while resources are plentiful, and are evicted when others would be refused.
type connectionTable struct {
	clock    clock
	maxCount int

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// addConnection returns nil if the table is full.
func (t *connectionTable) addConnection(socket *net.TCPConn) *connection {
	added := &connection{TCPConn: socket, table: t}
	added.beginIdle(t.clock.getUptime())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.connections) >= t.maxCount {
		return nil
	}
	t.connections[added] = struct{}{}
	return added
}

func (t *connectionTable) removeConnection(removed *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections, removed)
}

func (t *connectionTable) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}

func (t *connectionTable) isNearlyFull() bool {
	return float64(t.countConnections()) >= evictionThreshold*float64(t.maxCount)
}

// evictSlowClients closes the connections whose response has stalled, and the slowest of those
// that hold a scarce resource. It returns their number.
func (t *connectionTable) evictSlowClients(isMemoryScarce bool) int {
	type candidate struct {
		connection *connection
		wait       time.Duration
	}
	var stalled, slow []candidate
	now, isNearlyFull := t.clock.getUptime(), t.isNearlyFull()
	t.mutex.Lock()
	for open := range t.connections {
		writeWait := open.writeWait.getWait(now)
		wait := max(writeWait, open.readWait.getWait(now))
		if writeWait >= stallTimeout {
			stalled = append(stalled, candidate{open, wait})
		} else if wait >= minEvictableWait && (isNearlyFull || isMemoryScarce && open.isInRequest.Load()) {
			slow = append(slow, candidate{open, wait})
		}
	}
	t.mutex.Unlock()

	slices.SortFunc(slow, func(left, right candidate) int { return cmp.Compare(right.wait, left.wait) })
	evicted := append(stalled, slow[:(len(slow)+evictionDivisor-1)/evictionDivisor]...)
	for _, victim := range evicted {
		// A reset also frees the bytes that are queued in the kernel.
		_ = victim.connection.SetLinger(0)
		_ = victim.connection.Close()
	}
	return len(evicted)
}

// trackingListener enters accepted connections into a table.
type trackingListener struct {
	*net.TCPListener
	table *connectionTable
}

// Accept waits while the table is full. New connections then stay in the kernel's backlog until
// the monitor has evicted slow or idle ones.
func (l trackingListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		for range 2 * minEvictableWait / monitorInterval {
			if accepted := l.table.addConnection(socket); accepted != nil {
				return accepted, nil
			}
			time.Sleep(monitorInterval)
		}
		_ = socket.Close()
	}
}
