package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// expiryInterval separates the checks of the parked connections' idle timeouts.
	expiryInterval = time.Second
	maxEventCount  = 128
)

// parkedSet watches idle connections that have no goroutine and no buffer.
//
// Requests make no progress while the garbage collector marks, and a connection's stack and state take
// it about 40 µs. Clients keep many more connections than they use at once, so the idle ones would
// decide the length of that stall (journal/gateway-roofline.md).
//
// A parked socket is in sockets and in an epoll instance, and nothing else reads it. It leaves both when
// it becomes readable or expires. If another goroutine closes it, the kernel removes it from the epoll
// instance, and its entry expires or is replaced by the next socket with the same descriptor.
type parkedSet struct {
	// resume is called under mutex, so a socket that closeAll does not find has been resumed.
	resume func(net.Conn)
	epoll  *os.File
	// epollDescriptor is valid while sockets is not nil.
	epollDescriptor int

	mutex sync.Mutex
	// sockets is indexed by descriptor. It is nil after closeAll.
	sockets map[int32]parkedSocket
}

type parkedSocket struct {
	socket    net.Conn
	expiresAt time.Time
}

// newParkedSet starts a goroutine, which closeAll ends.
func newParkedSet(resume func(net.Conn)) (*parkedSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// The runtime polls a non-blocking file, so waiting for events takes no thread.
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	set := &parkedSet{
		resume: resume, epoll: os.NewFile(uintptr(descriptor), "epoll"), epollDescriptor: descriptor,
		sockets: map[int32]parkedSocket{},
	}
	go set.watchSockets()
	return set, nil
}

// addSocket fails with net.ErrClosed after closeAll, or if socket is closed.
func (p *parkedSet) addSocket(socket net.Conn, expiresAt time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		return net.ErrClosed
	}
	descriptor, err := p.controlEpoll(unix.EPOLL_CTL_ADD, socket)
	if err == nil {
		p.sockets[descriptor] = parkedSocket{socket, expiresAt}
	}
	return err
}

func (p *parkedSet) controlEpoll(operation int, socket net.Conn) (int32, error) {
	transport, hasDescriptor := getTransport(socket).(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("a connection of type %T has no descriptor", socket)
	}
	raw, err := transport.SyscallConn()
	if err != nil {
		return 0, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	controlErr := raw.Control(func(descriptor uintptr) {
		event.Fd = int32(descriptor)
		err = os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, operation, int(descriptor), &event))
	})
	return event.Fd, cmp.Or(controlErr, err)
}

func (p *parkedSet) watchSockets() {
	raw, _ := p.epoll.SyscallConn() // It fails only for a nil file.
	var events [maxEventCount]unix.EpollEvent
	resumeReadable := func(descriptor uintptr) (isDone bool) {
		count, err := unix.EpollWait(int(descriptor), events[:], 0)
		for _, event := range events[:max(count, 0)] {
			p.resumeSocket(event.Fd)
		}
		// Readiness is reported again only after a call that found no event.
		return count > 0 || err != nil
	}
	for p.epoll.SetReadDeadline(time.Now().Add(expiryInterval)) == nil {
		var err error
		for err == nil {
			err = raw.Read(resumeReadable)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		p.closeExpired(time.Now())
	}
}

func (p *parkedSet) resumeSocket(descriptor int32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	parked, isPresent := p.sockets[descriptor]
	if isPresent {
		p.removeSocket(descriptor)
		p.resume(parked.socket)
	}
}

func (p *parkedSet) removeSocket(descriptor int32) {
	_, _ = p.controlEpoll(unix.EPOLL_CTL_DEL, p.sockets[descriptor].socket) // A closed socket has left already.
	delete(p.sockets, descriptor)
}

func (p *parkedSet) closeExpired(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for descriptor, parked := range p.sockets {
		if now.After(parked.expiresAt) {
			p.removeSocket(descriptor)
			go parked.socket.Close() // The closing message of TLS may block.
		}
	}
}

// closeAll closes the parked sockets and the set.
func (p *parkedSet) closeAll() {
	p.mutex.Lock()
	sockets := p.sockets
	p.sockets = nil
	p.mutex.Unlock()
	_ = p.epoll.Close()
	for _, parked := range sockets {
		_ = parked.socket.Close()
	}
}
