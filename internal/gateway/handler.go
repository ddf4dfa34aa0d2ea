package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/spool"
)

// maxSmallUploadSize is the largest body for which an HTTPS connection needs no full record buffer.
const maxSmallUploadSize = 16 << 10

// minAbandonedWait is the wait for admission after which the gateway asks the kernel whether the client has left.
const minAbandonedWait = time.Second

const slowDownResponse = `<?xml version="1.0" encoding="UTF-8"?>` + "\n" +
	`<Error><Code>SlowDown</Code><Message>The gateway is overloaded. Reduce the request rate.</Message></Error>`

// requestHandler serves the admitted requests. *s3.Handler implements it and documents the methods.
type requestHandler interface {
	ServeRequest(http.ResponseWriter, *http.Request, metaclient.Requester)
	IdentifyRequest(*http.Request) string
}

type socketKey struct{}

// newConnectionContext returns the context of all requests on a connection.
func (s *server) newConnectionContext(accepted net.Conn) context.Context {
	encrypted, isEncrypted := accepted.(*tls.Conn)
	if isEncrypted {
		_ = encrypted.Handshake() // The first read returns the same error.
		accepted = encrypted.NetConn()
	}
	socket := accepted.(*clientSocket)
	socket.receive.isAfterHandshake = isEncrypted
	socket.admission.ComputeName = func() string { return s.handler.IdentifyRequest(socket.request) }
	ctx := admission.WithRequest(spool.WithOutput(socket.ctx, socket), &socket.admission)
	return context.WithValue(ctx, socketKey{}, socket)
}

// ServeHTTP admits a request and passes it to the S3 handler.
func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// A health check skips admission, so that an overloaded gateway stays in its load balancer.
	if s.health.matchesRequest(request) {
		writer.Header().Set("Connection", "close")
		s.health.writeResponse(writer)
		return
	}
	ctx := request.Context()
	socket, startedAt := ctx.Value(socketKey{}).(*clientSocket), s.clock.getUptime()
	// A confirmation skips admission, which its upload has passed.
	if isConfirmation(request) {
		s.serveConfirmation(writer, request, socket)
		return
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	// The drain could truncate this response. Without one, nginx sends the read to the next gateway.
	if isRead && socket.isFromReopenedListener {
		panic(http.ErrAbortHandler)
	}
	socket.beginRequest(request)
	defer func() {
		now := s.clock.getUptime()
		socket.endRequest(now)
		if socket.skipsBody {
			httpserver.SkipBody(writer)
		}
		s.metrics.recordExchange(request.Method, httpserver.Summarize(writer), now-startedAt)
	}()
	if s.isDraining.Load() || s.sockets.isFullOfTransfers.Load() || socket.isOverLimit {
		writer.Header().Set("Connection", "close")
	}

	gate, client := s.readGate, metaclient.NoRequester
	var awaitProxy func() error
	if !isRead {
		socket.requester = s.newRequester(socket, startedAt)
		gate, client = s.writeGate, socket.requester
		if requireConfirmation(request, socket) {
			s.proxiedUploadCount.Add(1)
			defer s.proxiedUploadCount.Add(-1)
			awaitProxy = func() error { return s.awaitConfirmation(writer, socket) }
		} else if request.Header[proxyPausedHeader] != nil {
			awaitProxy = func() error { waitForLateClose(socket); return nil }
		}
		if request.TLS != nil && (request.ContentLength < 0 || request.ContentLength > maxSmallUploadSize) {
			s.sockets.chargeRecordBuffer(socket)
		}
	}
	gate.RecordArrival(s.clock.origin.Add(startedAt))
	if socket.isOverLimit || s.admitRequest(socket, request, gate) != nil || s.isAbandoned(socket, startedAt) {
		writeUnavailable(writer, slowDownResponse)
		return
	}
	if awaitProxy != nil {
		if err := callAtRequestEnd(request, awaitProxy); errors.Is(err, errIgnoredBodyTooLarge) {
			writeErrorDocument(writer, http.StatusBadRequest, ignoredBodyResponse)
			return
		} else if err != nil {
			writeUnavailable(writer, unconfirmedResponse)
			return
		}
	}
	s.handler.ServeRequest(writer, request, client)
	if socket.FlushSpool() != nil {
		panic(http.ErrAbortHandler)
	}
}

func (s *server) admitRequest(socket *clientSocket, request *http.Request, gate *admission.Gate) error {
	if size := request.ContentLength; size != 0 {
		if size < 0 || size > model.MaxContentSize {
			size = model.MaxContentSize
		}
		if err := s.link.AdmitUpload(request.Context(), int(size)); err != nil {
			socket.skipsBody = true
			return err
		}
	}
	permit, err := gate.Acquire(request.Context(), 1)
	socket.admission.Slot.SetPermit(permit, gate == s.readGate)
	return err
}

// isAbandoned keeps an overload from feeding on the requests of clients that have timed out and sent them again.
func (s *server) isAbandoned(socket *clientSocket, startedAt uptime) bool {
	return s.clock.getUptime()-startedAt >= minAbandonedWait && socket.checkConnected() != nil
}

// admitTransfer is called before the first byte of a transfer that is larger than a thumbnail.
func (s *server) admitTransfer(ctx context.Context, size int64) error {
	if s.sockets.isFullOfTransfers.Load() {
		return model.Errorf(model.CodeOverloaded, "slow transfers occupy the gateway's connections")
	}
	if s.congestion.isActive() {
		socket := ctx.Value(socketKey{}).(*clientSocket)
		requestNumber := socket.requestCount.Load()
		err := s.congestion.admitTransfer(ctx, size, func() bool { return socket.hasDelivered(requestNumber) })
		if socket.skipsBody = err != nil; err != nil {
			return err
		}
	}
	return s.pacer.admitTransfer(ctx, size)
}

func writeUnavailable(writer http.ResponseWriter, document string) {
	writeErrorDocument(writer, http.StatusServiceUnavailable, document)
}

func writeErrorDocument(writer http.ResponseWriter, status int, document string) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, document) // A failed write means that the client has left.
}
