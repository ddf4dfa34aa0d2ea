package rpc

// A handler that answers at once can leave the write to the connection's reading goroutine.
//
// Goal: a request that finds the process idle wakes one thread and not three.
//
// Steps: the responses collect while TLS has requests in its buffer. Before it reads from the
// socket again, the reading goroutine writes them as one batch. If the writing goroutine has the
// stream, they join its queue instead.
//
// The write blocks while the client does not read. That only delays requests whose responses would
// wait for the same socket, and the watchdog sees the bytes as queued.
//
// A handler that may block runs on a worker, which likewise writes a small response itself.

import (
	"context"
	"crypto/tls"

	"photostore/internal/base/buffer"
	"photostore/internal/base/recordbatch"
)

// inlineResponses belongs to the reading goroutine of a server's connection.
type inlineResponses struct {
	stream *tls.Conn
	frames []outgoingFrame
	size   int
}

// RespondInline is Respond without an error. Only the function given to HandleInline may call it,
// before it returns.
func (r Responder[Response]) RespondInline(response *Response, payload *buffer.Buffer) {
	c := r.connection
	frame, err := encodeFrame(kindResponse, "", response, payload)
	if err != nil || r.callID == oneWayCallID || c.inline.size >= recordbatch.MaxSize {
		frame.release()
		r.Respond(response, payload, nil)
		return
	}
	frame.setCallID(r.callID)
	c.inline.frames, c.inline.size = append(c.inline.frames, frame), c.inline.size+frame.getSize()
}

// RespondFromWorker calls serve on another goroutine, and responds with its result. Only the function
// given to HandleInline may call it, before it returns.
func (r Responder[Response]) RespondFromWorker(serve func(ctx context.Context) (*Response, error)) {
	c := r.connection
	c.server.handlerPool.Go(func() {
		response, err := serve(c.ctx)
		if err != nil || response == nil || r.callID == oneWayCallID {
			r.Respond(response, nil, err)
			return
		}
		defer c.activeRequests.Add(-1)
		frame, err := encodeFrame(kindResponse, "", response, nil)
		// Only the queue checks the send budget.
		if err != nil || frame.getSize() > recordbatch.MaxSize {
			c.queueResponse(r.callID, &frame, err)
			return
		}
		frame.setCallID(r.callID)
		if c.writeOrQueue([]outgoingFrame{frame}, frame.getSize()) != nil {
			c.cancel()
		}
	})
}

// flushInlineResponses ends the requests that RespondInline has answered.
func (c *serverConnection) flushInlineResponses() error {
	frames, size := c.inline.frames, c.inline.size
	if len(frames) == 0 {
		return nil
	}
	c.inline.frames, c.inline.size = frames[:0], 0
	defer c.activeRequests.Add(-int32(len(frames)))
	return c.writeOrQueue(frames, size)
}

// writeOrQueue writes responses of size bytes in total, or queues them if another batch is being written.
func (c *serverConnection) writeOrQueue(frames []outgoingFrame, size int) error {
	isWritten, err := c.queue.tryWriteBatch(c.inline.stream, &c.transport, frames, size)
	if !isWritten {
		for _, frame := range frames {
			c.queueResponse(frame.getCallID(), &frame, nil)
		}
		clear(frames)
	}
	return err
}

// flushingSocket is the socket under a server's TLS stream.
type flushingSocket struct {
	*socket
	connection *serverConnection
}

func (s flushingSocket) Read(destination []byte) (int, error) {
	if err := s.connection.flushInlineResponses(); err != nil {
		return 0, err
	}
	return s.socket.Read(destination)
}
