// Package httpserver is an HTTP/1.1 connection loop for an http.Handler. It parses the usual
// request itself (see parser), and leaves the others and their bodies to net/http.
//
// It replaces http.Server, which for every request starts a goroutine to watch the socket, derives
// contexts, resets timers, copies the header and splits the response over several system calls.
// journal/cpu-per-request.md has the figures. Unlike there, a request's context does not end when
// its client disconnects, the type of a response is never guessed, and a handler must not use its
// request after it has returned.
package httpserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// acceptRetryDelay follows a failed accept, such as for lack of file descriptors.
	acceptRetryDelay     = 50 * time.Millisecond
	shutdownPollInterval = 20 * time.Millisecond
)

// Server serves connections. All exported fields are required.
type Server struct {
	Handler http.Handler
	// NewContext returns the context of all requests on a connection.
	NewContext func(net.Conn) context.Context
	// HeaderTimeout bounds the arrival of a header after its first byte, and that of a connection's
	// first request. BodyTimeout bounds each wait for more of a body, and IdleTimeout the wait for
	// each later request.
	HeaderTimeout time.Duration
	BodyTimeout   time.Duration
	IdleTimeout   time.Duration
	// MaxHeaderSize is at least readBufferSize.
	MaxHeaderSize int
	Logger        *slog.Logger

	connections sync.Map
}

// Serve accepts connections until listener is closed.
func (s *Server) Serve(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.startConnection(socket)
	}
}

func (s *Server) startConnection(socket net.Conn) {
	started := newConnection(s, socket)
	s.connections.Store(started, nil)
	go func() {
		defer s.connections.Delete(started)
		started.serveRequests()
	}()
}

// Shutdown follows the closing of the listeners. It closes each connection when it is idle. If ctx
// ends first, it closes the others and returns how many they were.
func (s *Server) Shutdown(ctx context.Context) (abortedCount int) {
	for {
		isExpired, busyCount := ctx.Err() != nil, 0
		for key := range s.connections.Range {
			open := key.(*connection)
			isIdle := open.state.CompareAndSwap(stateIdle, stateClosed)
			if open.state.Load() == stateBusy {
				busyCount++
			}
			if isIdle {
				_ = open.socket.Close()
			} else if isExpired {
				open.abort()
			}
		}
		if busyCount == 0 || isExpired {
			return busyCount
		}
		time.Sleep(shutdownPollInterval)
	}
}
