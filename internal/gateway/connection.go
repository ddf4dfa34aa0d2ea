package gateway

import (
	"cmp"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// progressSize is the number of bytes over which a client's speed is measured.
	progressSize = 256 << 10
)

var errClientGone = errors.New("the client has closed its connection")

// uptime is a monotonic instant that fits an atomic integer: the time since a clock's origin.
type uptime = time.Duration

type clock struct{ origin time.Time }

func (c clock) getUptime() uptime { return time.Since(c.origin) }

// waitTimer measures how long the gateway has waited for a client's latest progressSize bytes in
// one direction. Time that the gateway spends on anything else does not count.
type waitTimer struct {
	// waitingSince is zero between waits. It is backdated by the earlier waits.
	waitingSince atomic.Int64
	earlierWaits atomic.Int64
	byteCount    atomic.Int64
}

func (t *waitTimer) beginWait(now uptime) {
	t.waitingSince.Store(max(1, int64(now)-t.earlierWaits.Load()))
}

func (t *waitTimer) endWait(now uptime, byteCount int) {
	t.earlierWaits.Store(int64(now) - t.waitingSince.Swap(0))
	if t.byteCount.Add(int64(byteCount)) >= progressSize {
		t.resetWait()
	}
}

func (t *waitTimer) resetWait() {
	t.waitingSince.Store(0)
	t.earlierWaits.Store(0)
	t.byteCount.Store(0)
}

// getWait returns zero unless the gateway is waiting now.
func (t *waitTimer) getWait(now uptime) time.Duration {
	if since := t.waitingSince.Load(); since != 0 {
		return now - uptime(since)
	}
	return 0
}

// connection is a client's socket, below TLS.
type connection struct {
	*net.TCPConn
	table *connectionTable
	// readWait covers the request body during a request, and the wait for the next one otherwise.
	readWait    waitTimer
	writeWait   waitTimer
	isInRequest atomic.Bool
}

func (c *connection) beginRequest() {
	c.readWait.resetWait()
	c.writeWait.resetWait()
	c.isInRequest.Store(true)
}

func (c *connection) beginIdle(now uptime) {
	c.isInRequest.Store(false)
	c.readWait.resetWait()
	c.readWait.beginWait(now)
}

// Write sends at most progressSize bytes at a time, so that a slow client differs from a stalled one.
func (c *connection) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		c.writeWait.beginWait(c.table.clock.getUptime())
		count, err = c.TCPConn.Write(data[writtenCount:min(len(data), writtenCount+progressSize)])
		c.writeWait.endWait(c.table.clock.getUptime(), count)
		writtenCount += count
	}
	return writtenCount, err
}

func (c *connection) Close() error {
	c.table.removeConnection(c)
	return c.TCPConn.Close()
}

// checkConnected asks the kernel whether the client has closed the connection (invariant I6).
func (c *connection) checkConnected() error {
	var events [1]unix.PollFd
	err := c.useDescriptor(func(descriptor int) (err error) {
		events[0] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(events[:], 0)
		}
		return err
	})
	if err != nil || events[0].Revents != 0 {
		return errClientGone
	}
	return nil
}

func (c *connection) useDescriptor(use func(descriptor int) error) error {
	socket, err := c.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return cmp.Or(controlErr, err)
}
