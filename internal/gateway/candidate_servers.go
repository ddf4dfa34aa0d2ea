package gateway

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
)

// serveCandidate serves plain HTTP with the server that PHOTOSTORE_HTTP_SERVER names, and returns
// false if it names none. The candidates exist only for the comparison in journal/http-server.md.
// They omit the timeouts, the drain and the handling of slow uploads, which favours them.
func (s *server) serveCandidate(listener net.Listener) bool {
	switch os.Getenv("PHOTOSTORE_HTTP_SERVER") {
	case "net/http":
		candidate := http.Server{Handler: s, ConnContext: func(_ context.Context, accepted net.Conn) context.Context {
			return s.newConnectionContext(accepted.(candidateSocket).clientSocket)
		}}
		_ = candidate.Serve(candidateListener{listener})
	case "fasthttp":
		candidate := fasthttp.Server{Handler: s.serveFastHTTP, ReadBufferSize: 16 << 10, WriteBufferSize: 64 << 10}
		_ = candidate.Serve(candidateListener{listener})
	default:
		return false
	}
	return true
}

type candidateListener struct{ net.Listener }

func (l candidateListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return candidateSocket{accepted.(*clientSocket), &fastWriter{header: http.Header{}}}, nil
}

type candidateSocket struct {
	*clientSocket
	writer *fastWriter
}

// Read bypasses clientSocket, because net/http also reads from a second goroutine.
func (s candidateSocket) Read(data []byte) (int, error) { return s.Conn.Read(data) }

type fastWriter struct {
	*fasthttp.RequestCtx
	ctx    context.Context
	header http.Header
}

func (w *fastWriter) Header() http.Header { return w.header }

func (w *fastWriter) WriteHeader(status int) {
	w.SetStatusCode(status)
	for name, values := range w.header {
		w.Response.Header.Set(name, values[0])
	}
	clear(w.header)
}

func (s *server) serveFastHTTP(exchange *fasthttp.RequestCtx) {
	socket := exchange.Conn().(candidateSocket)
	if socket.writer.ctx == nil {
		socket.writer.ctx = s.newConnectionContext(socket.clientSocket)
	}
	var request http.Request
	if fasthttpadaptor.ConvertRequest(exchange, &request, true) != nil {
		exchange.SetStatusCode(http.StatusBadRequest)
		return
	}
	request.Body, socket.writer.RequestCtx = io.NopCloser(bytes.NewReader(exchange.PostBody())), exchange
	s.ServeHTTP(socket.writer, request.WithContext(socket.writer.ctx))
}
