package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/proxy"
	"photostore/internal/gateway/requesttrace"
	"photostore/internal/gateway/s3"
	"photostore/internal/gateway/spool"
)

// maxSmallUploadSize is the largest body for which an HTTPS connection needs no full record buffer.
const maxSmallUploadSize = 16 << 10

// minAbandonedWait is the wait for admission after which the gateway asks the kernel whether the client has left.
const minAbandonedWait = time.Second

var errOverloaded = model.Errorf(model.CodeOverloaded, "the gateway is overloaded; reduce the request rate")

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
	return context.WithValue(requesttrace.WithTrace(ctx, &socket.trace), socketKey{}, socket)
}

// ServeHTTP admits a request and passes it to the S3 handler.
func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.health.isUnready.Load() && request.Header[proxy.ReadinessHeader] != nil {
		panic(http.ErrAbortHandler)
	}
	// A health check skips admission, so that an overloaded gateway stays in its load balancer.
	if s.health.matchesRequest(request) {
		s.health.writeResponse(writer, request, s.isDraining.Load())
		return
	}
	ctx := request.Context()
	socket, startedAt := ctx.Value(socketKey{}).(*clientSocket), s.clock.getUptime()
	// A confirmation skips admission, which its upload has passed.
	if proxy.IsConfirmation(request) {
		s.serveConfirmation(writer, request, socket)
		return
	}
	// The drain timeout is running. A proxy or client repeats the request elsewhere, as after a refused connection.
	if s.servesOnlyNginxWrites.Load() && request.Header[proxy.ConfirmUploadHeader] == nil {
		panic(http.ErrAbortHandler)
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	socket.beginRequest(request)
	socket.admission.Begin(s.shares, !isRead)
	defer s.finishRequest(writer, socket, startedAt)
	if s.isDraining.Load() || s.sockets.isFullOfTransfers.Load() {
		writer.Header().Set("Connection", "close")
	}

	gate, client := s.readGate, metaclient.NoRequester
	var write proxy.Write
	if !isRead {
		socket.requester = s.newRequester(writer, socket, startedAt)
		gate, client = s.writeGate, socket.requester
		write = proxy.Write{Writer: writer, Request: request, Socket: socket, Client: socket.requester}
		s.confirmations.PrepareRefusal(write)
		if request.Header[proxy.ConfirmUploadHeader] != nil {
			s.nginxWriteCount.Add(1)
			defer s.nginxWriteCount.Add(-1)
		}
		if request.TLS != nil && (request.ContentLength < 0 || request.ContentLength > maxSmallUploadSize) {
			s.sockets.chargeRecordBuffer(socket)
		}
	}
	gate.RecordArrival(s.clock.origin.Add(startedAt))
	if s.admitRequest(socket, request, gate) != nil || s.isAbandoned(socket, startedAt) {
		s3.WriteRefusal(writer, errOverloaded)
		return
	}
	if !isRead {
		if err := proxy.GuardWrite(write, &s.confirmations); err != nil {
			s3.WriteRefusal(writer, err)
			return
		}
	}
	s.handler.ServeRequest(writer, request, client)
	if socket.FlushSpool() != nil {
		panic(http.ErrAbortHandler)
	}
}

func (s *server) finishRequest(writer http.ResponseWriter, socket *clientSocket, startedAt uptime) {
	now, method := s.clock.getUptime(), socket.request.Method
	storeTime := now - startedAt - socket.trace.GetDuration(requesttrace.Client)
	socket.admission.End(s.clock.origin.Add(startedAt), storeTime)
	socket.endRequest(now)
	// Discarding the bodies of a flood would take what its refusal has saved.
	if socket.skipsBody || socket.admission.HasExceededShare() {
		httpserver.SkipBody(writer)
	}
	summary, accessKey := httpserver.Summarize(writer), cmp.Or(socket.admission.Name, admission.Unverified)
	socket.admission.SettleBytes(summary.ReceivedSize + summary.SentSize)
	if socket.admission.HasExceededLimit() {
		s.metrics.recordLimitedRequest(method)
	} else {
		s.metrics.recordExchange(method, summary, now-startedAt)
		s.metrics.phases.sampleRequest(method, &socket.trace)
	}
	socket.usage = s.usage.getCounters(usageLabels{accessKey, socket.trace.Subject.Bucket}, socket.usage)
	socket.usage.recordExchange(summary)
	if isSlowRequest(storeTime, summary) {
		s.slowLog.logRequest(&socket.trace, accessKey, summary, now-startedAt)
	}
}

func (s *server) serveConfirmation(writer http.ResponseWriter, request *http.Request, socket *clientSocket) {
	isReused := socket.requestCount.Load() > 0
	socket.beginRequest(request)
	defer func() { socket.endRequest(s.clock.getUptime()) }()
	if err := s.confirmations.ServeConfirmation(writer, request, socket, isReused); err != nil {
		s3.WriteRefusal(writer, err)
		return
	}
	_ = socket.FlushSpool() // A failed write means that the client has left.
	panic(http.ErrAbortHandler)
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
	return s.clock.getUptime()-startedAt >= minAbandonedWait && socket.CheckConnected() != nil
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
