package gateway

import (
	"errors"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// handshakeTime is how long a TCP handshake with a load balancer may still take.
	handshakeTime = 20 * time.Millisecond
	// backlogTimeout bounds the wait for Accept to empty a listener's backlog.
	backlogTimeout = 5 * time.Second
	// unusedInterfaceIndex belongs to no network interface.
	unusedInterfaceIndex = math.MaxInt32
)

// Close closes the listener without resetting a connection.
//
// Closing a listening socket resets the connections in its backlog. Their clients may have sent a
// part of an upload, which a proxy cannot send again. So Close first binds the socket to an
// interface on which nothing arrives, and lets Accept take the backlog. The kernel completes the
// handshakes in progress and refuses new ones, whose clients have sent nothing. Since Linux 5.7
// this needs no privilege.
func (l trackingListener) Close() error {
	err := useDescriptor(l.TCPListener, drainBacklog)
	return errors.Join(err, l.TCPListener.Close())
}

func drainBacklog(descriptor int) error {
	err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, unusedInterfaceIndex)
	if err != nil {
		return os.NewSyscallError("setsockopt SO_BINDTOIFINDEX", err)
	}
	for range backlogTimeout / handshakeTime {
		time.Sleep(handshakeTime)
		// For a listening socket, Unacked is the length of the backlog.
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Unacked == 0 {
			return os.NewSyscallError("getsockopt TCP_INFO", err)
		}
	}
	return errors.New("the backlog was not accepted within " + backlogTimeout.String())
}
