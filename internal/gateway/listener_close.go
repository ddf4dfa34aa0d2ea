package gateway

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// handshakeTime is how long a TCP handshake with a load balancer may still take.
	handshakeTime = 20 * time.Millisecond
	// backlogTimeout bounds the wait for Accept to empty a listener's backlog.
	backlogTimeout = time.Second
)

// dropSYNFilter is a socket filter, which sees a segment from the start of its TCP header.
var dropSYNFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},            // Load the flags.
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x02, Jf: 1}, // If SYN is set,
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},                           // drop the segment,
	{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},                  // and otherwise keep all of it.
}

// Close closes the listener without resetting a connection.
//
// Closing a listening socket resets the connections in its backlog. Their clients may have sent a
// part of an upload, which a proxy cannot send again. So Close first makes the kernel ignore new
// handshakes, and lets Accept take the backlog. An ignored client times out or is refused on its
// next attempt, and has sent nothing by then.
func (l trackingListener) Close() error {
	// If a step fails, the listener closes in the ordinary way.
	if socket, err := l.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { drainBacklog(int(descriptor)) })
	}
	return l.TCPListener.Close()
}

func drainBacklog(descriptor int) {
	program := unix.SockFprog{Len: uint16(len(dropSYNFilter)), Filter: &dropSYNFilter[0]}
	if unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program) != nil {
		return
	}
	for range backlogTimeout / handshakeTime {
		time.Sleep(handshakeTime)
		// For a listening socket, Unacked is the length of the backlog.
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Unacked == 0 {
			return
		}
	}
}
