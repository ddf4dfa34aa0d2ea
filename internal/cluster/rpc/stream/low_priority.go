package stream

// Background responses can yield a shared link to the clients' traffic.
//
// TCP gives each busy connection an equal part of a link, and keeps a queue in front of it. A small send
// buffer bounds the bytes that a connection has in flight. The connection then fills a free link
// within a data centre, adds little to any queue, and gets a small part beside an ordinary connection.
// That needs no support from the network (journal/background-bandwidth.md).

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lowPrioritySendBytes is doubled by Linux, for its own bookkeeping.
	lowPrioritySendBytes = 128 << 10
	// maxLowPriorityRoundTrip is where that buffer carries 50 MB/s. Longer links keep the kernel's buffers.
	maxLowPriorityRoundTrip = 5 * time.Millisecond
)

// LowerPriority makes the connection yield to other connections from now on.
func (s *Stream) LowerPriority() {
	connection := s.socket.getRawConnection()
	if connection == nil || time.Duration(s.socket.getTCPInfo().Min_rtt)*time.Microsecond > maxLowPriorityRoundTrip {
		return
	}
	// After a failure the connection keeps its priority.
	_ = connection.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, lowPrioritySendBytes)
	})
}
