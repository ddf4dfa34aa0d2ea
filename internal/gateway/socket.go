package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/rawsocket"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/requesttrace"
	"photostore/internal/gateway/spool"
)

// maxUnsentSize bounds the kernel's memory for the response to a spooled client.
const maxUnsentSize = 2 * spool.BlockSize

var errClientGone = errors.New("the client has closed its connection")

// clientSocket is a client's TCP connection, below TLS and HTTP. Every wait for a client happens in
// its Read or Write, so here a request gives up what a slow client must not hold: its slot, and by
// way of the spool the memory of its response. It works under any HTTP/1.1 server that runs the
// handler and the socket's I/O on one goroutine.
type clientSocket struct {
	*rawsocket.Conn
	table      *socketTable
	descriptor int
	receive    receiveTimer
	byteWait   byteWait
	// connectionID is zero until the first mutation.
	connectionID uint64
	// lastSentAt precedes the gateway's last bytes, or else its SYN-ACK. The kernel's own record moves with each
	// retransmission.
	lastSentAt uptime
	// ctx is the parent of the requests' context. It has no parent itself, so that connections share no lock.
	ctx            context.Context
	cancelRequests context.CancelFunc

	// The table's scan reads the fields of this group from another goroutine. readWait covers the
	// request body during a request, and the wait for the next request otherwise.
	readWait, writeWait waitTimer
	isInRequest         atomic.Bool
	requestCount        atomic.Uint64
	// canSpool is set while the handler's writes go straight to the kernel.
	canSpool atomic.Bool
	// isInterrupted means that the write deadline was set by interruptWrite.
	isInterrupted atomic.Bool
	// stall belongs to the table's scan.
	stall stallDetector

	// The remaining fields belong to the current request.
	request   *http.Request
	admission admission.Request
	trace     requesttrace.Trace
	// usage has the counters of the last request, which the next one usually shares.
	usage *usageCounters
	// skipsBody is set after a refusal for lack of bandwidth, which the refused body must not use either.
	skipsBody bool
	// requester is nil unless the request is a mutation.
	requester *requester
	// spooled, unless nil, has the bytes that precede any later write.
	spooled *spool.Queue
}

func (s *clientSocket) beginRequest(request *http.Request) {
	s.request, s.skipsBody = request, false
	s.trace.Reset()
	s.receive.isBetweenRequests, s.receive.isAfterHandshake = false, false
	s.readWait.resetWait()
	s.writeWait.resetWait()
	s.isInRequest.Store(true)
	s.requestCount.Add(1)
	s.canSpool.Store(true)
}

// endRequest discards what has not been flushed, which is only the case if the handler panicked.
func (s *clientSocket) endRequest(now uptime) {
	s.spooled.Close()
	s.request, s.requester, s.spooled = nil, nil, nil
	s.receive.isBetweenRequests = true
	s.canSpool.Store(false)
	s.isInRequest.Store(false)
	s.readWait.resetWait()
	s.readWait.beginWait(now)
}

func (s *clientSocket) Read(data []byte) (int, error) {
	if s.request == nil {
		return s.receiveBytes(data, s.table.clock.getUptime())
	}
	s.admission.Slot.BeginWait()
	defer s.admission.Slot.EndWait()
	err := s.FlushSpool() // The client may be waiting for "100 Continue".
	if err != nil {
		return 0, err
	}
	startedAt := s.table.clock.getUptime()
	s.readWait.beginWait(startedAt)
	count, err := s.receiveBytes(data, startedAt)
	endedAt := s.table.clock.getUptime()
	s.readWait.endWait(endedAt, count)
	s.trace.RecordDuration(requesttrace.Client, endedAt-startedAt)
	s.admission.CountBytes(count)
	if s.requester != nil {
		s.requester.recordRead(count, startedAt)
	}
	return count, err
}

func (s *clientSocket) receiveBytes(data []byte, startedAt uptime) (int, error) {
	if err := s.awaitBytes(startedAt); err != nil {
		return 0, err
	}
	count, err := s.Conn.Read(data)
	s.receive.readBytes += uint64(count)
	return count, err
}

// Write moves the rest of data to the spool if the table interrupts it. If the spool does not take all
// of that, Write sends the spooled bytes and continues from data.
func (s *clientSocket) Write(data []byte) (writtenSize int, err error) {
	s.admission.Slot.BeginWait()
	defer s.admission.Slot.EndWait()
	for writtenSize < len(data) && err == nil {
		var count int
		if s.spooled == nil {
			count, err = s.sendBytes(data[writtenSize:])
		} else if count, err = s.spooled.Write(data[writtenSize:]); err != nil {
			err = s.FlushSpool()
		}
		writtenSize += count
	}
	if err != nil {
		s.spooled.Close()
		s.spooled = nil
	}
	return writtenSize, err
}

// sendBytes returns early without an error only if it has set s.spooled. It sends at most
// spool.ProgressSize bytes at a time, so that a fast client's wait starts anew.
func (s *clientSocket) sendBytes(data []byte) (sentSize int, err error) {
	for sentSize < len(data) && err == nil && s.spooled == nil {
		var count int
		startedAt := s.table.clock.getUptime()
		s.lastSentAt = startedAt
		s.writeWait.beginWait(startedAt)
		count, err = s.Conn.Write(data[sentSize:min(len(data), sentSize+spool.ProgressSize)])
		endedAt := s.table.clock.getUptime()
		wait := s.writeWait.endWait(endedAt, count)
		s.trace.RecordDuration(requesttrace.Client, endedAt-startedAt)
		s.admission.CountBytes(count)
		sentSize += count
		if !errors.Is(err, os.ErrDeadlineExceeded) || !s.isInterrupted.Load() {
			continue
		}
		// The deadline is cleared first, so that it is never in the past while the flag is unset.
		err = s.SetWriteDeadline(time.Time{})
		s.isInterrupted.Store(false)
		// The interruption may have been meant for an earlier write.
		if wait >= spool.SlowWait && s.table.spool.HasRoom() && s.canSpool.Swap(false) {
			s.spooled = s.table.spool.NewQueue(int64(len(data) - sentSize))
		}
	}
	return sentSize, err
}

// interruptWrite makes a blocked write continue in the spool. It is called by the table's scan.
func (s *clientSocket) interruptWrite() {
	if !s.isInterrupted.Swap(true) {
		_ = s.SetWriteDeadline(time.Unix(0, 1)) // The write reports a closed socket.
	}
}

// IsSpooling implements spool.Output.
func (s *clientSocket) IsSpooling() bool { return s.spooled != nil }

// FlushSpool implements spool.Output.
func (s *clientSocket) FlushSpool() error {
	if s.spooled == nil {
		return nil
	}
	s.admission.Slot.BeginWait()
	defer s.admission.Slot.EndWait()
	flushed := s.spooled
	defer flushed.Close()
	s.spooled = nil
	s.limitUnsentBytes(maxUnsentSize)
	_, err := flushed.WriteTo(writerFunc(s.sendBytes))
	if err != nil {
		// No later write may follow the gap.
		return errors.Join(err, s.Close())
	}
	s.limitUnsentBytes(0)
	s.canSpool.Store(true)
	return nil
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// limitUnsentBytes restores the system's default for a size of zero.
func (s *clientSocket) limitUnsentBytes(size int) {
	// Without the limit the kernel only buffers more.
	_ = useDescriptor(s, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
	})
}

// CorkOutput implements proxy.Socket. The proxy then cannot close first, which would keep one of its ports in
// TIME_WAIT for a minute.
func (s *clientSocket) CorkOutput() {
	// The next write reports a closed socket.
	_ = useDescriptor(s, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	})
}

// SetRequestMemory implements httpserver.MemoryAccount.
func (s *clientSocket) SetRequestMemory(size int) bool { return s.table.setRequestMemory(s, size) }

// GetTotalMemory implements httpserver.MemoryAccount.
func (s *clientSocket) GetTotalMemory() int { return s.table.maxCount * connectionBytes }

func (s *clientSocket) Close() error {
	s.table.removeSocket(s)
	return s.Conn.Close()
}

// CheckConnected asks the kernel whether the client has closed the connection (invariant I6).
func (s *clientSocket) CheckConnected() error {
	isClosed := true
	_ = s.byteWait.socket.Control(func(descriptor uintptr) { isClosed = rawsocket.IsClosedByPeer(descriptor) })
	if isClosed {
		return errClientGone
	}
	return nil
}

// hasSentWithin asks the kernel, because a write to a large socket buffer can stay blocked for
// minutes while a slow client receives steadily.
func (s *clientSocket) hasSentWithin(duration time.Duration) bool {
	info, err := s.getTCPInfo()
	return err == nil && time.Duration(info.Last_data_sent)*time.Millisecond < duration
}

// hasDelivered reports whether the connection needs no more bandwidth for the request with that requestCount.
func (s *clientSocket) hasDelivered(requestNumber uint64) bool {
	if isInRequest := s.isInRequest.Load(); s.requestCount.Load() != requestNumber {
		return true
	} else if isInRequest {
		return false
	}
	info, err := s.getTCPInfo()
	return err != nil || info.Unacked+info.Notsent_bytes == 0
}

// countTransferredBytes returns the bytes that the client has sent or acknowledged, or zero after Close.
func (s *clientSocket) countTransferredBytes() uint64 {
	info, err := s.getTCPInfo()
	if err != nil {
		return 0
	}
	return info.Bytes_received + info.Bytes_acked
}

func (s *clientSocket) getTCPInfo() (info *unix.TCPInfo, err error) {
	info = new(unix.TCPInfo)
	controlErr := s.byteWait.socket.Control(func(descriptor uintptr) { err = rawsocket.ReadTCPInfo(descriptor, info) })
	return info, cmp.Or(controlErr, err)
}

func useDescriptor(connection syscall.Conn, use func(descriptor int) error) error {
	socket, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return cmp.Or(controlErr, err)
}
