//go:build !race

package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxCallSize bounds the time for which one call keeps the garbage collector waiting.
	maxCallSize = 256 << 10
	// From minScheduledWriteSize on, one ordinary call costs less CPU than several of maxCallSize.
	minScheduledWriteSize = 1 << 20
)

// direction holds the arguments and results of the read or the write in progress, so that a call
// allocates no closure.
type direction struct {
	// await is the Read or Write of a syscall.RawConn, and attempt its callback.
	await   func(func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) (isDone bool)
	name    string

	mutex sync.Mutex
	data  []byte
	count int
	errno syscall.Errno
}

func (c *Conn) prepareDirections() {
	socket, _ := c.SyscallConn() // It fails only for a nil connection.
	c.reader = direction{name: "read", await: socket.Read, attempt: c.reader.receiveSome}
	c.writer = direction{name: "write", await: socket.Write, attempt: c.writer.sendAll}
}

func (c *Conn) Read(data []byte) (int, error) {
	count, err := c.transferBytes(&c.reader, data)
	if count == 0 && err == nil && len(data) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *Conn) Write(data []byte) (int, error) {
	if len(data) >= minScheduledWriteSize {
		return c.TCPConn.Write(data)
	}
	return c.transferBytes(&c.writer, data)
}

func (c *Conn) transferBytes(d *direction, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.data, d.count, d.errno = data, 0, 0
	err := d.await(d.attempt)
	d.data = nil
	if err == nil && d.errno != 0 {
		cause := os.NewSyscallError(d.name, d.errno)
		err = &net.OpError{Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
	}
	return d.count, err
}

// receiveSome and sendAll use recvfrom and sendto, which skip the file layer of read and write.
func (d *direction) receiveSome(descriptor uintptr) (isDone bool) {
	d.callKernel(unix.SYS_RECVFROM, descriptor, 0)
	return d.errno != unix.EAGAIN
}

func (d *direction) sendAll(descriptor uintptr) (isDone bool) {
	for d.errno = 0; d.errno == 0 && d.count < len(d.data); {
		d.callKernel(unix.SYS_SENDTO, descriptor, unix.MSG_NOSIGNAL)
	}
	return d.errno != unix.EAGAIN
}

func (d *direction) callKernel(number, descriptor, flags uintptr) {
	rest := d.data[d.count:]
	size := uintptr(min(len(rest), maxCallSize))
	var count uintptr
	for d.errno = unix.EINTR; d.errno == unix.EINTR; {
		count, _, d.errno = unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&rest[0])), size, flags, 0, 0)
	}
	if d.errno == 0 {
		d.count += int(count)
	}
}
