package bench

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"
)

const (
	// With the segment size and buffers of the loopback interface, the kernel would hold a whole photo.
	linkSegmentSize       = 1400
	linkReceiveBufferSize = 32 << 10
	// linkStepsPerSecond is how often a link transfers bytes.
	linkStepsPerSecond = 10
	// linkFailureDelay is how long a client on a link waits after a failed request.
	linkFailureDelay = time.Second
)

var errLinkEnded = errors.New("the run ended during the transfer")

// linkProfile describes the slow links of one run, such as those of phones.
type linkProfile struct {
	bytesPerSecond sizeRange
	// endsAt aborts the transfers in progress, which could otherwise take minutes.
	endsAt time.Time
}

// dialLink connects at a random rate of the profile.
func (p *linkProfile) dialLink(dialer *net.Dialer, address string) (net.Conn, error) {
	dialer.Control = func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = cmp.Or(
				syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, linkSegmentSize),
				syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, linkReceiveBufferSize))
		})
		return cmp.Or(controlErr, err)
	}
	socket, err := dialer.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	rate := p.bytesPerSecond.minimum + rand.Int64N(p.bytesPerSecond.maximum-p.bytesPerSecond.minimum+1)
	return &slowLink{Conn: socket, endsAt: p.endsAt, stepSize: int(max(1, rate/linkStepsPerSecond))}, nil
}

// slowLink transfers stepSize bytes in each step, in both directions together. It is not safe for concurrent use.
type slowLink struct {
	net.Conn
	endsAt   time.Time
	stepSize int
	// allowedSize is the rest of the current step, which ends at nextStepAt.
	allowedSize int
	nextStepAt  time.Time
}

// transferBytes calls transfer with as much of data as the current or the next step allows.
func (l *slowLink) transferBytes(transfer func([]byte) (int, error), data []byte) (int, error) {
	if l.allowedSize == 0 {
		time.Sleep(time.Until(l.nextStepAt))
		l.allowedSize, l.nextStepAt = l.stepSize, time.Now().Add(time.Second/linkStepsPerSecond)
	}
	if time.Now().After(l.endsAt) {
		return 0, errLinkEnded
	}
	count, err := transfer(data[:min(len(data), l.allowedSize)])
	l.allowedSize -= count
	return count, err
}

func (l *slowLink) Read(data []byte) (int, error) { return l.transferBytes(l.Conn.Read, data) }

func (l *slowLink) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		var count int
		count, err = l.transferBytes(l.Conn.Write, data[writtenSize:])
		writtenSize += count
	}
	return writtenSize, err
}

// setLinks makes later requests use links, or unlimited connections if that is nil.
func (g *Generator) setLinks(links *linkProfile) {
	g.Close()
	for _, server := range g.client.endpoints {
		server.links = links
	}
}
