package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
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

// openListeners opens the listeners, which serveUntilDrained closes.
func (s *server) openListeners() error {
	if err := s.pacer.openPipe(); err != nil {
		return err
	}
	config := &s.config
	if config.TLSListenAddress != "" {
		s.certificates = &certificateSource{certificateFile: config.TLSCertificateFile, keyFile: config.TLSKeyFile}
		if _, err := s.certificates.reloadCertificate(); err != nil {
			return err
		}
		listener, err := s.openListener(config.TLSListenAddress)
		if err != nil {
			return err
		}
		s.listeners = append(s.listeners, s.newTLSListener(listener))
	}
	if config.ListenAddress != "" {
		listener, err := s.openListener(config.ListenAddress)
		if err != nil {
			s.closeListeners()
			return err
		}
		s.listeners = append(s.listeners, listener)
	}
	return nil
}

func (s *server) openListener(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for S3 requests: %w", err)
	}
	return trackingListener{listener.(*net.TCPListener), s.sockets}, nil
}

func (s *server) newTLSListener(listener net.Listener) net.Listener {
	// HTTP/2 is not offered: a client could then abandon a request without closing its socket.
	return tls.NewListener(listener, &tls.Config{
		GetCertificate: s.certificates.getCertificate, NextProtos: []string{"http/1.1"},
	})
}

// closeListeners closes the listeners concurrently, because each takes at least handshakeTime.
func (s *server) closeListeners() {
	var closers sync.WaitGroup
	for _, listener := range s.listeners {
		closers.Go(func() {
			if err := listener.Close(); err != nil {
				s.config.Logger.Warn("closing a listener may have reset new connections", "error", err)
			}
		})
	}
	closers.Wait()
}

// trackingListener enters accepted connections into a table.
type trackingListener struct {
	*net.TCPListener
	table *socketTable
}

// Accept waits while the table is full. New connections then stay in the kernel's backlog until
// another one has ended or has been evicted.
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
