package gateway

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/rawsocket"
	"photostore/internal/gateway/spool"
)

const (
	// stallTimeout is how long a client may send nothing of a request body, or receive nothing of
	// a response.
	stallTimeout = 60 * time.Second
	// minEvictableWait spares the connections that were used, or moved spool.ProgressSize bytes, in this time.
	minEvictableWait = time.Second
	// evictionUtilization is the share of the connection limit at which idle and stalled clients are evicted.
	evictionUtilization = 0.9
	// maxTransferUtilization is the share that slow transfers, or requests with large fields, may take.
	// The rest serves small requests, health checks and refusals.
	maxTransferUtilization = 0.95
	// maxUnspooledCount bounds the slow responses that stay in memory. Listings and other documents
	// reserve no transfer memory, so its utilization does not show them.
	maxUnspooledCount = 32
	// evictionDivisor limits one scan to a share of the evictable clients, the longest wait first.
	evictionDivisor = 16
)

// socketTable tracks the open connections of all listeners. Idle and stalled clients may stay while
// resources are plentiful, and are evicted only when others would be refused. A transfer that makes
// progress is never evicted: at a limit, new transfers are refused instead.
type socketTable struct {
	clock        clock
	maxCount     int
	stallTimeout time.Duration
	// spool is nil if spooling is off.
	spool *spool.File

	// isFullOfTransfers is the latest scan's comparison with maxTransferUtilization.
	isFullOfTransfers atomic.Bool
	// scanMutex guards poller and each socket's stallDetector. It is taken before mutex.
	scanMutex sync.Mutex
	poller    emptinessPoller

	mutex sync.Mutex
	// sockets has the memory of each connection, and usedBytes their sum.
	sockets   map[*clientSocket]socketMemory
	usedBytes int
}

// socketMemory is what a connection takes besides connectionBytes.
type socketMemory struct{ recordBufferSize, requestSize int }

func (m socketMemory) getTotalBytes() int {
	return connectionBytes + m.recordBufferSize + m.requestSize
}

func (t *socketTable) getUtilization(size int) float64 {
	return float64(size) / float64(t.maxCount*connectionBytes)
}

// addSocket returns nil if the table is full, or if the kernel does not describe the connection.
func (t *socketTable) addSocket(accepted *net.TCPConn) *clientSocket {
	added := &clientSocket{Conn: rawsocket.Wrap(accepted), table: t}
	added.ctx, added.cancelRequests = context.WithCancel(context.Background())
	if added.beginReceiving() != nil {
		return nil
	}
	added.readWait.beginWait(t.clock.getUptime())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getUtilization(t.usedBytes+connectionBytes) > 1 {
		return nil
	}
	t.sockets[added] = socketMemory{}
	t.usedBytes += connectionBytes
	return added
}

// chargeRecordBuffer may exceed the limit, until a scan has evicted clients or transfers have ended.
func (t *socketTable) chargeRecordBuffer(charged *clientSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if memory, isOpen := t.sockets[charged]; isOpen && memory.recordBufferSize == 0 {
		memory.recordBufferSize = recordBufferBytes
		t.sockets[charged], t.usedBytes = memory, t.usedBytes+recordBufferBytes
	}
}

func (t *socketTable) setRequestMemory(charged *clientSocket, size int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	memory, isOpen := t.sockets[charged]
	usedBytes := t.usedBytes + size - memory.requestSize
	if !isOpen || (usedBytes > t.usedBytes && t.getUtilization(usedBytes) > maxTransferUtilization) {
		return false
	}
	memory.requestSize = size
	t.sockets[charged], t.usedBytes = memory, usedBytes
	return true
}

func (t *socketTable) removeSocket(removed *clientSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if memory, isOpen := t.sockets[removed]; isOpen {
		t.usedBytes -= memory.getTotalBytes()
		delete(t.sockets, removed)
	}
}

func (t *socketTable) countSockets() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.sockets)
}

// cancelRequests ends the context of every open connection's requests.
func (t *socketTable) cancelRequests() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for open := range t.sockets {
		open.cancelRequests()
	}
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
	return t.getUtilization(t.usedBytes) >= evictionUtilization
}

// waitingSocket is a connection whose client has kept the gateway waiting for at least minEvictableWait.
type waitingSocket struct {
	socket          *clientSocket
	wait, writeWait time.Duration
	isInRequest     bool
}

// inspectSockets diverts slow responses to the spool, and updates isFullOfTransfers.
func (t *socketTable) inspectSockets(now uptime, shouldSpool bool) (waiting []waitingSocket) {
	hasSpoolRoom, unspooledCount, transferBytes := t.spool.HasRoom(), 0, 0
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for open, memory := range t.sockets {
		t.poller.addSocket(open)
		writeWait, isInRequest := open.writeWait.getWait(now), open.isInRequest.Load()
		wait := max(writeWait, open.readWait.getWait(now))
		if writeWait >= spool.SlowWait && open.canSpool.Load() {
			unspooledCount++
			if shouldSpool || (unspooledCount > maxUnspooledCount && hasSpoolRoom) {
				open.interruptWrite()
			}
		}
		if isInRequest && wait >= spool.SlowWait {
			open.admission.ReleaseCost()
		}
		if isInRequest && wait > 0 {
			transferBytes += connectionBytes + memory.recordBufferSize
		}
		if wait >= minEvictableWait {
			waiting = append(waiting, waitingSocket{open, wait, writeWait, isInRequest})
		}
	}
	t.isFullOfTransfers.Store(t.getUtilization(transferBytes) >= maxTransferUtilization)
	return waiting
}

// scanSockets closes the connections whose response has timed out, and some of the idle or stalled
// ones that hold a scarce resource. It returns their number.
func (t *socketTable) scanSockets(scarce scarcity) (evictedCount int) {
	t.scanMutex.Lock()
	defer t.scanMutex.Unlock()
	var expired, evictable []waitingSocket
	now := t.clock.getUptime()
	waitingSockets := t.inspectSockets(now, scarce.shouldSpool)
	t.poller.pollSockets(t.clock.getUptime())
	for _, waiting := range waitingSockets {
		open := waiting.socket
		isEvictable := scarce.areConnectionsScarce
		if waiting.isInRequest {
			isStalled := open.stall.checkStalled(now, waiting.wait, open.countTransferredBytes)
			isEvictable = isStalled && (scarce.areConnectionsScarce || scarce.isMemoryExhausted)
		}
		if isEvictable {
			evictable = append(evictable, waiting)
		} else if waiting.writeWait >= t.stallTimeout && !open.hasSentWithin(t.stallTimeout) {
			expired = append(expired, waiting)
		}
	}
	slices.SortFunc(evictable, func(left, right waitingSocket) int { return cmp.Compare(right.wait, left.wait) })
	evicted := append(expired, evictable[:(len(evictable)+evictionDivisor-1)/evictionDivisor]...)
	for _, victim := range evicted {
		// A reset also frees the bytes that are queued in the kernel. On an idle connection those are
		// the end of a response, which a slow client is still receiving.
		if victim.isInRequest {
			_ = victim.socket.SetLinger(0)
		}
		_ = victim.socket.Close()
	}
	return len(evicted)
}
