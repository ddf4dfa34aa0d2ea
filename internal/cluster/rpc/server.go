package rpc

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"photostore/internal/base/buffer"
	"photostore/internal/base/stack"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

const (
	// serverSendBudgetBytes bounds what clients that do not read can pin (I9).
	serverSendBudgetBytes = 256 << 20
	// acceptRetryDelay follows a failed accept, such as for lack of file descriptors.
	acceptRetryDelay  = 50 * time.Millisecond
	drainPollInterval = 5 * time.Millisecond
)

// handler decodes and serves one request. It owns the frame's payload.
type handler func(frame stream.IncomingFrame, connection *serverConnection)

// Server answers calls. Register every method before Serve.
type Server struct {
	credentials *Credentials
	logger      *slog.Logger
	handlers    map[string]handler
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	isDraining  atomic.Bool
	sendBudget  stream.SendBudget
	// allowsReadOnly has the methods with a Method.RestrictReadOnly.
	allowsReadOnly map[string]bool
	// receiveBudget is nil without SetReceiveBudget.
	receiveBudget *semaphore.Weighted
	handshakes    *handshakeQueue

	getQueueTime      func() time.Duration
	getRequiredFormat func() model.Format
	onRefusal         func(method string, refusal error)
	onFormatRefusal   func(RefusedCall)
	lastOutdatedCall  atomic.Pointer[OutdatedCall]

	outdatedCallChecks map[string]func() error
	retiredReleaseLog  rate.Sometimes

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer returns a server that answers only pings. The caller ends it with Shutdown or Close.
func NewServer(credentials *Credentials, logger *slog.Logger) *Server {
	server := &Server{
		credentials: credentials,
		logger:      logger,
		handlers:    map[string]handler{},
		connections: map[*serverConnection]struct{}{},
		handshakes:  newHandshakeQueue(),

		sendBudget:        stream.SendBudget{LimitBytes: serverSendBudgetBytes},
		getQueueTime:      func() time.Duration { return 0 },
		getRequiredFormat: func() model.Format { return model.OldestServedFormat },
		onRefusal:         func(string, error) {},
		onFormatRefusal:   func(RefusedCall) {},

		allowsReadOnly:     map[string]bool{},
		outdatedCallChecks: map[string]func() error{},
		retiredReleaseLog:  rate.Sometimes{Interval: time.Minute},
	}
	methodPing.HandleInline(server, func(_ *Empty, _ *buffer.Buffer, responder Responder[Empty]) {
		responder.Respond(nil, nil, nil)
	})
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.goroutines.Go(func() {
		wait.Repeat(server.ctx, watchdogInterval, func() {
			for _, connection := range server.listConnections() {
				connection.checkLiveness()
			}
		})
	})
	return server
}

// SetSendBudget bounds the responses that wait in all connections together. Call it before Serve.
func (s *Server) SetSendBudget(limitBytes int64) { s.sendBudget.LimitBytes = limitBytes }

// SetReceiveBudget bounds the large payloads that all connections together are receiving, before
// any handler can refuse them. A request that finds no room within a second gets CodeOverloaded.
// Call it before Serve.
func (s *Server) SetReceiveBudget(limitBytes int64) {
	s.receiveBudget = semaphore.NewWeighted(limitBytes)
}

// SetQueueTimeSource makes every response and error report the result of getQueueTime: how long a new
// request would wait for the server's disk. getQueueTime must be cheap. Call it before Serve.
func (s *Server) SetQueueTimeSource(getQueueTime func() time.Duration) { s.getQueueTime = getQueueTime }

// SetRefusalObserver passes each request that is refused before its handler to onRefusal, which must not
// block. Call it before Serve.
func (s *Server) SetRefusalObserver(onRefusal func(method string, refusal error)) {
	s.onRefusal = onRefusal
}

// Go runs the part of a handler that may block, on a goroutine for which Close waits. Only a function
// given to HandleInline may call it.
func (s *Server) Go(function func()) {
	s.goroutines.Go(func() {
		stack.Grow()
		function()
	})
}

// Serve accepts connections until the server is closed, and then closes listener and returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if !s.startGoroutine(nil, func() {
		<-s.ctx.Done()
		_ = listener.Close()
	}) {
		return listener.Close()
	}
	for {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			connection := newServerConnection(s, accepted)
			if !s.startGoroutine(connection, connection.run) {
				_ = accepted.Close()
			}
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// startGoroutine runs function unless the server is closed, and tracks connection, which may be
// nil, meanwhile.
func (s *Server) startGoroutine(connection *serverConnection, function func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	if connection != nil {
		s.connections[connection] = struct{}{}
	}
	s.goroutines.Go(func() {
		function()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
	})
	return true
}

func (s *Server) listConnections() []*serverConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// Shutdown refuses new requests with CodeUnavailable, waits until the accepted ones have been
// answered or ctx ends, and closes the server.
func (s *Server) Shutdown(ctx context.Context) {
	s.isDraining.Store(true)
	for ctx.Err() == nil && slices.ContainsFunc(s.listConnections(), (*serverConnection).isBusy) {
		time.Sleep(drainPollInterval)
	}
	s.Close()
}

// Close drops all connections, cancels the handlers' contexts and waits for their goroutines.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}
