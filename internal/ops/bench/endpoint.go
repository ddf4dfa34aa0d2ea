package bench

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// readBufferSize takes a small response in one system call.
const readBufferSize = 16 << 10

// connection is a keep-alive connection that carries one request at a time.
type connection struct {
	net.Conn
	reader *bufio.Reader
}

// endpoint is a server and its idle connections.
type endpoint struct {
	host      string
	address   string
	tlsConfig *tls.Config
	maxIdle   int
	// links is nil unless a run limits the rate of each connection.
	links *linkProfile

	// activeCount is the number of requests in flight.
	activeCount atomic.Int32

	mutex sync.Mutex
	// idle is a stack, so that a light load keeps few connections in use.
	idle []*connection
}

func newEndpoint(text string, target *Target) (*endpoint, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" ||
		(parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("endpoint %q is not of the form http://HOST[:PORT] or https://HOST[:PORT]", text)
	}
	result := &endpoint{
		host:    parsed.Host,
		address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)),
		maxIdle: 1 + 2*target.Connections/len(target.Endpoints),
	}
	if parsed.Scheme == "https" {
		result.tlsConfig = &tls.Config{ServerName: parsed.Hostname(), RootCAs: target.RootCAs}
	}
	return result, nil
}

func (e *endpoint) dialSocket(deadline time.Time) (net.Conn, error) {
	dialer := &net.Dialer{Deadline: deadline}
	if e.links != nil {
		return e.links.dialLink(dialer, e.address)
	}
	return dialer.Dial("tcp", e.address)
}

func (e *endpoint) dialConnection(deadline time.Time) (*connection, error) {
	socket, err := e.dialSocket(deadline)
	if err != nil {
		return nil, err
	}
	if e.tlsConfig != nil {
		socket = tls.Client(socket, e.tlsConfig)
	}
	return &connection{socket, bufio.NewReaderSize(socket, readBufferSize)}, nil
}

// takeConnection returns an idle connection, or nil.
func (e *endpoint) takeConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 {
		return nil
	}
	last := e.idle[len(e.idle)-1]
	e.idle = e.idle[:len(e.idle)-1]
	return last
}

func (e *endpoint) releaseConnection(idle *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) < e.maxIdle {
		e.idle = append(e.idle, idle)
	} else {
		idle.Close()
	}
}

func (e *endpoint) closeConnections() {
	for idle := e.takeConnection(); idle != nil; idle = e.takeConnection() {
		idle.Close()
	}
}
