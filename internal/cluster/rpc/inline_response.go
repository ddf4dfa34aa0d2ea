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

import (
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

// flushInlineResponses ends the requests that RespondInline has answered.
func (c *serverConnection) flushInlineResponses() error {
	frames, size := c.inline.frames, c.inline.size
	if len(frames) == 0 {
		return nil
	}
	c.inline.frames, c.inline.size = frames[:0], 0
	defer c.activeRequests.Add(-int32(len(frames)))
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
