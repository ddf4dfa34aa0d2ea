package gateway

import (
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/rawsocket"
)

const (
	// maxUnblockedBytes of unread bytes leave room in every receive window, and so does half of its present limit.
	maxUnblockedBytes = 16 << 10
	// minProbeDelay is less than the 200 ms after which a sender probes a full window, and may add bytes to it.
	minProbeDelay = 150 * time.Millisecond
	// maxKernelTick is the resolution of the ages in TCP_INFO.
	maxKernelTick = 10 * time.Millisecond
	// minIdleTime without a byte after a TLS handshake shows that no request was waiting for that handshake.
	// It allows for two retransmissions.
	minIdleTime = time.Second
)

// receiveTimer keeps a lower bound on the time at which a connection's current request would have arrived
// completely if the gateway had never kept its sender waiting (invariant I6).
//
// The arrival of the newest bytes is no such bound: they may have waited for the receive window, a TLS
// handshake or "100 Continue". So the bound starts at an instant that precedes the request, and advances
// only by the time for which the gateway wanted bytes and the kernel shows that none had arrived.
//
// Example: a connection starts at 0 ms, and its ClientHello arrives at 1 ms. The gateway is paused until
// 3,000 ms, answers, and waits 2 ms for the request. The bound is 3 ms.
type receiveTimer struct {
	// emptyAt is an instant at which the socket had no unread byte, or only a few that are read before the
	// next sample. The table's scan raises it too.
	emptyAt atomic.Int64
	// sendingAt is the bound. It may be read from another goroutine.
	sendingAt atomic.Int64
	// isBetweenRequests means that the next bytes begin a request, which earlier delays have not affected.
	isBetweenRequests        bool
	receivedBytes, readBytes uint64
	segmentCount             uint32
	// mayHaveBacklog means that the receive window may have been full since the last sample without unread bytes.
	mayHaveBacklog bool
	// isAfterHandshake means that the next bytes are the first after the TLS handshake.
	isAfterHandshake bool
}

// beginConnection takes a TCP_INFO that was read after now, and before the gateway has sent a byte.
func (t *receiveTimer) beginConnection(now uptime, info *unix.TCPInfo) {
	establishedAt := now - time.Duration(info.Last_data_sent)*time.Millisecond - maxKernelTick
	t.emptyAt.Store(int64(establishedAt))
	t.sendingAt.Store(int64(establishedAt))
	t.isBetweenRequests = true
}

func (t *receiveTimer) hasUnreadBytes() bool { return t.receivedBytes > t.readBytes }

// recordSample takes a TCP_INFO that was read after now, during a wait for bytes that began at waitStart.
// No read lies between waitStart and the sample. It reports whether the wait has ended.
func (t *receiveTimer) recordSample(waitStart, now uptime, info *unix.TCPInfo) (isReadable bool) {
	isOneSegment := info.Data_segs_in-t.segmentCount == 1
	t.receivedBytes, t.segmentCount = info.Bytes_received, info.Data_segs_in
	if !t.hasUnreadBytes() {
		t.emptyAt.Store(int64(now))
		t.mayHaveBacklog = false
		return info.State != unix.BPF_TCP_ESTABLISHED
	}
	waitEnd, lastArrival := uptime(t.emptyAt.Load()), now-time.Duration(info.Last_data_recv)*time.Millisecond
	mayBeBlocked := t.receivedBytes-t.readBytes > max(maxUnblockedBytes, uint64(info.Rcv_ssthresh/2))
	if t.isBetweenRequests || (t.isAfterHandshake && waitEnd-waitStart >= minIdleTime) {
		waitStart = t.getSendingAt()
	}
	t.isBetweenRequests, t.isAfterHandshake = false, false
	switch {
	case !isOneSegment && lastArrival-waitEnd >= minProbeDelay:
		// The last segment may be a window probe, a TLS alert or the next request, long after the first.
	case mayBeBlocked && lastArrival-waitStart <= maxKernelTick:
		// The whole wait may be a scheduling delay that the kernel's ticks hide.
	default:
		waitEnd = max(waitEnd, lastArrival)
	}
	t.sendingAt.Add(int64(max(0, waitEnd-waitStart)))
	// With pipelining the socket is never empty, but the window had room for any byte beyond this sample.
	if t.mayHaveBacklog = t.mayHaveBacklog || mayBeBlocked; !t.mayHaveBacklog {
		t.emptyAt.Store(int64(now))
	}
	return true
}

func (t *receiveTimer) getSendingAt() uptime { return uptime(t.sendingAt.Load()) }

// byteWait is the state of awaitBytes, which thus allocates no closure.
type byteWait struct {
	socket syscall.RawConn
	// takeSample is clientSocket.sampleReceivedBytes.
	takeSample func(descriptor uintptr) (isDone bool)
	startedAt  uptime
}

func (s *clientSocket) beginReceiving() error {
	s.byteWait.socket, _ = s.SyscallConn() // It fails only for a nil connection.
	s.byteWait.takeSample = s.sampleReceivedBytes
	return useDescriptor(s, func(descriptor int) error {
		var info unix.TCPInfo
		now := s.table.clock.getUptime()
		err := rawsocket.ReadTCPInfo(uintptr(descriptor), &info)
		if err == nil {
			s.descriptor = descriptor
			s.receive.beginConnection(now, &info)
			// The handshake's last ACK may have been lost with the request. It is the only sample of the round trip.
			s.lastSentAt = s.receive.getSendingAt() - time.Duration(info.Rtt)*time.Microsecond
			if info.Total_retrans > 0 {
				s.lastSentAt -= maxHandshakeTime
			}
		}
		return err
	})
}

// awaitBytes returns when a read of the socket would not block.
func (s *clientSocket) awaitBytes(waitStart uptime) error {
	if s.receive.hasUnreadBytes() {
		return nil
	}
	s.byteWait.startedAt = waitStart
	return s.byteWait.socket.Read(s.byteWait.takeSample)
}

func (s *clientSocket) sampleReceivedBytes(descriptor uintptr) (isDone bool) {
	var info unix.TCPInfo
	now := s.table.clock.getUptime()
	return rawsocket.ReadTCPInfo(descriptor, &info) != nil || s.receive.recordSample(s.byteWait.startedAt, now, &info)
}

// emptinessPoller raises receiveTimer.emptyAt of all sockets with one system call. Without it, a large
// request on an idle connection would only be known to follow the previous one.
type emptinessPoller struct {
	sockets []*clientSocket
	events  []unix.PollFd
}

func (p *emptinessPoller) addSocket(socket *clientSocket) {
	p.sockets = append(p.sockets, socket)
	p.events = append(p.events, unix.PollFd{Fd: int32(socket.descriptor), Events: unix.POLLIN})
}

// pollSockets forgets the sockets. A descriptor may have been reused, but its socket is then closed.
func (p *emptinessPoller) pollSockets(now uptime) {
	if _, err := unix.Poll(p.events, 0); err == nil {
		for index, socket := range p.sockets {
			if p.events[index].Revents == 0 {
				socket.receive.emptyAt.Store(int64(now))
			}
		}
	}
	clear(p.sockets)
	p.sockets, p.events = p.sockets[:0], p.events[:0]
}
