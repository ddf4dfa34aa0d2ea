package stream

import (
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/recordbatch"
)

// socket sits between crypto/tls and the kernel. It joins the records of a batch, and separates the
// payloads that bypass TLS from the records.
type socket struct {
	net.Conn

	// receivedBytes and sentBytes let the watchdog see progress.
	receivedBytes atomic.Uint64
	sentBytes     atomic.Uint64

	unsent recordbatch.Batch
	// beforeNextWrite is set only during the handshake.
	beforeNextWrite func()

	// Only the reading goroutine uses these.
	records recordScanner
	// beforeRead is called before each read that may block.
	beforeRead func() error
	// unread has the received bytes that Read has held back from TLS.
	unread []byte
}

// Read returns bytes of TLS records, and stops before a bypassMarker.
func (s *socket) Read(destination []byte) (int, error) {
	count, err := bypassReader{s}.Read(destination)
	recordBytes := s.records.scanRecords(destination[:count])
	if recordBytes == count {
		return count, err
	}
	if recordBytes == 0 {
		return 0, errMisplacedPayload
	}
	s.unread = slices.Concat(destination[recordBytes:count], s.unread)
	return recordBytes, nil
}

// bypassReader reads the bytes that follow those that TLS has taken from a socket.
type bypassReader struct{ socket *socket }

func (r bypassReader) Read(destination []byte) (int, error) {
	s := r.socket
	if len(s.unread) > 0 {
		count := copy(destination, s.unread)
		s.unread = s.unread[count:]
		if len(s.unread) == 0 {
			s.unread = nil
		}
		return count, nil
	}
	if err := s.beforeRead(); err != nil {
		return 0, err
	}
	count, err := s.Conn.Read(destination)
	s.receivedBytes.Add(uint64(count))
	return count, err
}

func (s *socket) Write(record []byte) (int, error) {
	if callback := s.beforeNextWrite; callback != nil {
		s.beforeNextWrite = nil
		callback()
	}
	return s.unsent.Write(record, s.send)
}

// CallBeforeNextWrite may be called only by a callback of the handshake.
func (s *Stream) CallBeforeNextWrite(callback func()) { s.socket.beforeNextWrite = callback }

// IsClosedByPeer reports whether TCP has received a FIN or a reset. The handshake must have begun.
func (s *Stream) IsClosedByPeer() bool {
	state := s.socket.getTCPInfo().State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

func (s *socket) send(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.sentBytes.Add(uint64(count))
	return count, err
}

// getRawConnection returns nil for a connection without a descriptor.
func (s *socket) getRawConnection() syscall.RawConn {
	connection, hasDescriptor := s.Conn.(syscall.Conn)
	if !hasDescriptor {
		return nil
	}
	rawConnection, _ := connection.SyscallConn() // It is nil after an error.
	return rawConnection
}

// getTCPInfo returns zeros for a connection that is closed or does not use TCP.
func (s *socket) getTCPInfo() (info unix.TCPInfo) {
	if connection := s.getRawConnection(); connection != nil {
		_ = connection.Control(func(descriptor uintptr) {
			if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *read
			}
		})
	}
	return info
}

// CountRetransmissionTimeouts counts those since the peer's host last acknowledged new bytes. A peer that
// does not read causes none. The handshake must have ended.
func (s *Stream) CountRetransmissionTimeouts() int { return int(s.socket.getTCPInfo().Retransmits) }

// CountTCPBytes returns the kernel's totals, or zeros after the connection's end. The handshake must have ended.
func (s *Stream) CountTCPBytes() (sentBytes, retransmittedBytes uint64) {
	info := s.socket.getTCPInfo()
	return info.Bytes_sent, info.Bytes_retrans
}

// MeasureQueueDelay returns the smoothed round-trip time minus the shortest one. The handshake must have ended.
func (s *Stream) MeasureQueueDelay() time.Duration {
	info := s.socket.getTCPInfo()
	return max(time.Duration(info.Rtt)-time.Duration(info.Min_rtt), 0) * time.Microsecond
}
