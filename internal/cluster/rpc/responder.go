package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/rpc/stream"
)

type (
	// Payload is the raw bytes of a response.
	Payload = stream.Payload
	// FileRange is a Payload's range of an open file.
	FileRange = stream.FileRange
)

// Responder answers one request.
type Responder[Response any] struct{ *serverCall }

// Respond sends err if it is not nil, and otherwise response and payload. A nil response stands for the
// zero value, and payload may be nil. Respond encodes response before it returns, and never blocks. The
// caller keeps its reference to payload.Buffer, and gives up payload.File.
func (r Responder[Response]) Respond(response *Response, payload *Payload, err error) {
	if response == nil {
		response = new(Response)
	}
	r.sendAnswer(response, payload, r.connection.server.getQueueTime(), err)
}

// The states of a serverCall.
const (
	// callDispatched lasts until the handler returns. No cancellation can arrive meanwhile.
	callDispatched int32 = iota
	// callTracked means that the call is in its connection's callTable.
	callTracked
	callAnswered
)

// serverCall is a request from its arrival to its answer.
type serverCall struct {
	connection *serverConnection
	id         uint64
	deadline   time.Time
	state      atomic.Int32
	isCanceled atomic.Bool
	// onCancel belongs to the connection's reading goroutine.
	onCancel func()
}

// Context ends when the request's connection closes.
func (c *serverCall) Context() context.Context { return c.connection.ctx }

// GetDeadline returns when the caller stops waiting, or the zero time if it did not say.
func (c *serverCall) GetDeadline() time.Time { return c.deadline }

// IsCanceled reports whether the caller has canceled the call or lost its connection. The handler should
// then skip its work, and must still respond.
func (c *serverCall) IsCanceled() bool { return c.isCanceled.Load() }

// OnCancel has notify called when IsCanceled becomes true, possibly during or just after Respond. Only the
// function given to HandleInline may call OnCancel, before it returns. notify must not block.
func (c *serverCall) OnCancel(notify func()) { c.onCancel = notify }

// LowerPriority makes this response and all later ones of its connection yield to other connections.
// It is for methods of LaneBackground.
func (c *serverCall) LowerPriority() { c.connection.stream.LowerPriority() }

// sendAnswer ends the call with either a response and its payload, or an error.
func (c *serverCall) sendAnswer(response any, payload *Payload, queueTime time.Duration, err error) {
	connection := c.connection
	defer connection.activeRequests.Add(-1)
	connection.calls.remove(c)
	if payload == nil {
		payload = &Payload{}
	}
	if err == nil && c.id != oneWayCallID {
		err = connection.queueResponse(c.id, response, *payload, queueTime)
	} else if payload.File != nil {
		payload.File.Release()
	}
	if err != nil && c.id != oneWayCallID {
		connection.queueError(c.id, err, queueTime)
	}
}

// callTable has the calls of a connection that their handlers did not answer at once.
type callTable struct {
	mutex sync.Mutex
	calls map[uint64]*serverCall
}

// add tracks call, unless it has been answered or is one-way.
func (t *callTable) add(call *serverCall) {
	if call.id == oneWayCallID || call.state.Load() == callAnswered {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if call.state.CompareAndSwap(callDispatched, callTracked) {
		t.calls[call.id] = call
	}
}

func (t *callTable) remove(call *serverCall) {
	if call.state.Swap(callAnswered) == callTracked {
		t.take(call.id)
	}
}

func (t *callTable) take(id uint64) *serverCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call := t.calls[id]
	delete(t.calls, id)
	return call
}

// cancel does nothing if the call has been answered.
func (t *callTable) cancel(id uint64) {
	if call := t.take(id); call != nil {
		call.markCanceled()
	}
}

// cancelAll ends the use of add.
func (t *callTable) cancelAll() {
	t.mutex.Lock()
	calls := t.calls
	t.calls = nil
	t.mutex.Unlock()
	for _, call := range calls {
		call.markCanceled()
	}
}

func (c *serverCall) markCanceled() {
	c.isCanceled.Store(true)
	if c.onCancel != nil {
		c.onCancel()
	}
}
