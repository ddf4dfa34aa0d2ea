package gateway

import (
	"io"
	"net/http"
	"time"

	"photostore/internal/gateway/admission"
)

// deadlineRefreshInterval keeps a fast upload from resetting its timer on every read.
const deadlineRefreshInterval = time.Second

// exchange is one request and its response. It holds a slot of its gate only while the cluster
// works on it, and not while the client sends or receives a body, so slow clients occupy none.
type exchange struct {
	http.ResponseWriter
	connection *connection
	gate       *admission.Gate
	holdsSlot  bool
	status     int
	sentSize   int64
	body       requestBody
	// requester is nil unless the request is a mutation.
	requester *requester
}

func (e *exchange) releaseSlot() {
	if e.holdsSlot {
		e.holdsSlot = false
		e.gate.Release(1)
	}
}

func (e *exchange) WriteHeader(status int) {
	if e.status == 0 && status >= http.StatusOK {
		e.status = status
	}
	e.ResponseWriter.WriteHeader(status)
}

func (e *exchange) Write(data []byte) (count int, err error) {
	e.releaseSlot()
	count, err = e.ResponseWriter.Write(data)
	e.sentSize += int64(count)
	return count, err
}

// Unwrap serves http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

// requestBody applies stallTimeout to the reads of a request body and measures their waits.
type requestBody struct {
	io.ReadCloser
	exchange      *exchange
	deadlineSetAt uptime
	receivedSize  int64
	isFinished    bool
}

// extendDeadline needs no counterpart: the server sets its own deadline after the request.
func (b *requestBody) extendDeadline(now uptime) {
	b.deadlineSetAt = now
	_ = b.exchange.connection.SetReadDeadline(time.Now().Add(stallTimeout)) // Read reports a closed socket.
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.isFinished {
		return b.ReadCloser.Read(buffer)
	}
	connection := b.exchange.connection
	now := connection.table.clock.getUptime()
	if now-b.deadlineSetAt >= deadlineRefreshInterval {
		b.extendDeadline(now)
	}
	b.exchange.releaseSlot()
	connection.readWait.beginWait(now)
	count, err := b.ReadCloser.Read(buffer)
	endedAt := connection.table.clock.getUptime()
	connection.readWait.endWait(endedAt, count)
	if b.exchange.requester != nil {
		b.exchange.requester.recordClientWait(endedAt - now)
	}
	b.receivedSize += int64(count)
	b.isFinished = err != nil
	if err == io.EOF {
		b.exchange.gate.ForceAcquire(1)
		b.exchange.holdsSlot = true
	}
	return count, err
}
