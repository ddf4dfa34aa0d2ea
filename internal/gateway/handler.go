package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"photostore/internal/cluster/metaclient"
)

const slowDownResponse = `<?xml version="1.0" encoding="UTF-8"?>` + "\n" +
	`<Error><Code>SlowDown</Code><Message>The gateway is overloaded. Reduce the request rate.</Message></Error>`

// requestHandler serves one admitted request.
type requestHandler func(http.ResponseWriter, *http.Request, metaclient.Requester)

type connectionKey struct{}

// newConnectionContext makes the socket available to ServeHTTP.
func newConnectionContext(accepted net.Conn) context.Context {
	if encrypted, isEncrypted := accepted.(*tls.Conn); isEncrypted {
		accepted = encrypted.NetConn()
	}
	return context.WithValue(context.Background(), connectionKey{}, accepted)
}

// ServeHTTP admits a request and passes it to the S3 handler.
func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx := request.Context()
	startedAt := s.clock.getUptime()
	isMutation := request.Method != http.MethodGet && request.Method != http.MethodHead
	current := &exchange{ResponseWriter: writer, connection: ctx.Value(connectionKey{}).(*connection), gate: s.readGate}
	if isMutation {
		current.gate = s.writeGate
		current.requester = s.newRequester(current.connection, request, startedAt)
	}
	current.connection.beginRequest()
	defer func() {
		now := s.clock.getUptime()
		current.releaseSlot()
		current.connection.beginIdle(now)
		s.metrics.recordExchange(request.Method, current, now-startedAt)
	}()

	if s.isDraining.Load() {
		writer.Header().Set("Connection", "close")
	}
	hasBody := request.Body != http.NoBody
	if hasBody {
		// The deadline also covers the server, which discards a body that the handler does not read.
		current.body = requestBody{ReadCloser: request.Body, exchange: current}
		current.body.extendDeadline(startedAt)
	}
	// Reads have the lower target delay, so their gate sheds first. Refusing a write whenever a read
	// would be refused sheds equal shares; otherwise the costlier writes displace the reads.
	if isMutation && s.readGate.IsShedding() || current.gate.Acquire(ctx, 1) != nil {
		writeSlowDown(current)
		return
	}
	current.holdsSlot = true

	if hasBody {
		request.Body = &current.body
	}
	if isMutation {
		s.handler(current, request, current.requester)
	} else {
		s.handler(current, request, metaclient.NoRequester)
	}
}

func writeSlowDown(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(writer, slowDownResponse) // A failed write means that the client has left.
}
