package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	// readBufferSize lets one system call read the header and the body of a small upload.
	readBufferSize = 16 << 10
	// tlsReadBufferSize only holds the usual header, since TLS has its own buffer.
	tlsReadBufferSize = 4 << 10
	// minStackUse keeps the stack of a waiting connection at the 16 KiB that a request needs. A garbage
	// collection halves each stack that is less than a quarter used, and all would then grow again at once.
	minStackUse = 16 << 10 / 4
	// idleDeadlineSlack is how much of the idle timeout may pass before its timer is reset.
	idleDeadlineSlack = time.Second
	// lingerTimeout is how long a client may go on sending after the last response. Closing a
	// socket with unread bytes resets it, which can destroy that response.
	lingerTimeout = 500 * time.Millisecond
)

const (
	stateIdle int32 = iota
	stateBusy
	stateClosed
)

type connection struct {
	server   *Server
	socket   net.Conn
	state    atomic.Int32
	input    socketReader
	recorder headerRecorder
	reader   *bufio.Reader
	parser   parser
	memory   requestMemory
	// idleDeadlineSetAt is zero unless the socket's read deadline is the idle timeout.
	idleDeadlineSetAt time.Time
	response          response
	// output takes the responses. It is socket, unless DivertResponse has replaced it.
	output net.Conn
	// finished is closed when serveRequests returns.
	finished chan struct{}
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{server: server, socket: socket, output: socket, finished: make(chan struct{})}
	c.input.connection = c
	c.recorder = headerRecorder{source: &c.input, memory: &c.memory}
	c.memory.account, _ = getTransport(socket).(MemoryAccount)
	bufferSize := readBufferSize
	if _, isEncrypted := socket.(*tls.Conn); isEncrypted {
		bufferSize = tlsReadBufferSize
	}
	c.reader = bufio.NewReaderSize(&c.recorder, bufferSize)
	c.response.connection, c.response.header = c, http.Header{}
	return c
}

func (c *connection) serveRequests() {
	var padding [minStackUse]byte
	defer runtime.KeepAlive(&padding)
	defer c.socket.Close()
	defer close(c.finished)
	defer func() {
		if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
			c.server.Logger.Error("request handler panicked", "panic", value, "stack", string(debug.Stack()))
		}
	}()
	c.setReadTimeout(c.server.HeaderTimeout) // NewContext may perform the TLS handshake.
	ctx, remoteAddress := c.server.NewContext(c.socket), c.socket.RemoteAddr().String()
	var tlsState *tls.ConnectionState
	for {
		if c.awaitRequest() != nil {
			return
		}
		request, status, err := c.readRequest()
		if err != nil {
			if status != 0 {
				c.refuseRequest(status, err)
			}
			return
		}
		if encrypted, isEncrypted := c.socket.(*tls.Conn); isEncrypted && tlsState == nil {
			tlsState = new(encrypted.ConnectionState())
		}
		*request = *request.WithContext(ctx)
		request.RemoteAddr, request.TLS = remoteAddress, tlsState

		c.response.begin(request)
		// After a final status in place of 100, botocore 1.29 misreads the next response. A request
		// with a body ends the connection in that case, and one without always gets its 100.
		if request.Body == http.NoBody && expectsContinue(request) {
			c.response.WriteHeader(http.StatusContinue)
		}
		c.server.Handler.ServeHTTP(&c.response, request)
		unreadSize := c.response.body.getUnreadSize()
		isReusable := c.response.finish()
		c.releaseRequestMemory()
		if !isReusable || c.discardBody(unreadSize) != nil {
			c.lingerBeforeClose()
			return
		}
		c.beginIdleTime()
	}
}

// discardBody runs after the response, so a client that withholds its body holds only its connection.
func (c *connection) discardBody(size int64) (err error) {
	if size > 0 {
		c.setReadTimeout(c.server.HeaderTimeout)
		_, err = c.reader.Discard(int(size))
	}
	return err
}

func (c *connection) beginIdleTime() {
	timeout := c.server.IdleTimeout
	if now := time.Now(); now.Sub(c.idleDeadlineSetAt) > min(idleDeadlineSlack, timeout/2) {
		c.setReadTimeout(timeout)
		c.idleDeadlineSetAt = now
	}
	c.state.Store(stateIdle)
}

func (c *connection) setReadTimeout(timeout time.Duration) {
	c.idleDeadlineSetAt = time.Time{}
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout)) // The next read reports a closed socket.
}

// awaitRequest skips the empty lines that may precede a request.
func (c *connection) awaitRequest() error {
	for {
		first, err := c.reader.Peek(1)
		if err != nil {
			return err
		}
		if first[0] != '\r' && first[0] != '\n' {
			break
		}
		_, _ = c.reader.Discard(1)
	}
	if !c.state.CompareAndSwap(stateIdle, stateBusy) {
		return net.ErrClosed
	}
	return nil
}

func (c *connection) refuseRequest(status int, cause error) {
	c.response.begin(&http.Request{ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody, Close: true})
	http.Error(&c.response, cause.Error(), status)
	c.response.finish()
	c.releaseRequestMemory()
	c.lingerBeforeClose()
}

func (c *connection) lingerBeforeClose() {
	if c.output != c.socket {
		return
	}
	if closeOutput(c.socket) != nil {
		return
	}
	if c.response.skipsBody {
		time.Sleep(lingerTimeout)
		return
	}
	c.setReadTimeout(lingerTimeout)
	_, _ = io.Copy(io.Discard, c.reader)
}

// closeOutput sends a FIN, after the closing alert if socket uses TLS.
func closeOutput(socket net.Conn) error {
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		if err := encrypted.CloseWrite(); err != nil {
			return err
		}
	}
	if transport, canHalfClose := getTransport(socket).(interface{ CloseWrite() error }); canHalfClose {
		return transport.CloseWrite()
	}
	return errors.ErrUnsupported
}

// abort closes the socket of a request in progress. It bypasses TLS, whose closing message would be
// a write beside those of the request.
func (c *connection) abort() { _ = getTransport(c.socket).Close() }

// getTransport returns the connection under TLS, or socket itself without TLS.
func getTransport(socket net.Conn) net.Conn {
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return socket
}
