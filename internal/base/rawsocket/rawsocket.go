// Package rawsocket reads and writes a TCP connection without telling the Go scheduler about each
// system call.
//
// A socket's calls never block, but a write takes about 20 µs, in which the runtime's monitor often
// hands the caller's processor to another thread. That costs two context switches and leaves the
// goroutine in the global run queue. journal/gateway-cpu.md has the figures.
package rawsocket

import "net"

// Conn is a TCP connection. Only its Read and Write differ from those of *net.TCPConn, whose
// deadlines and errors they keep.
type Conn struct {
	*net.TCPConn
	reader, writer direction
}

// Wrap returns a Conn for connection.
func Wrap(connection *net.TCPConn) *Conn {
	wrapped := &Conn{TCPConn: connection}
	wrapped.prepareDirections()
	return wrapped
}

// WrapIfTCP is Wrap for a *net.TCPConn. It returns any other connection as it is.
func WrapIfTCP(connection net.Conn) net.Conn {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		return Wrap(tcpConnection)
	}
	return connection
}
