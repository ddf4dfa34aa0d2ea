package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/rawsocket"
	"photostore/internal/cluster/model"
)

const (
	handshakeTimeout = 10 * time.Second
	// maxActiveRequests bounds the unanswered requests of one connection (I9).
	maxActiveRequests = 1 << 13
	// maxStalledTicks is how long a client may leave its responses unread.
	maxStalledTicks = 15
)

// serverConnection is an accepted connection. TCP keepalives, which Go enables by default, end
// it if the client's machine disappears while it is idle.
type serverConnection struct {
	server         *Server
	ctx            context.Context
	cancel         context.CancelFunc
	queue          *sendQueue
	transport      socket
	reader         frameReader
	inline         inlineResponses
	activeRequests atomic.Int32
	// peerFormat is set by the handshake.
	peerFormat model.Format

	// Only the watchdog uses these.
	receivedBytesAtTick uint64
	sentBytesAtTick     uint64
	stalledTicks        int
	silentTicks         int
}

func newServerConnection(server *Server, accepted net.Conn) *serverConnection {
	connection := &serverConnection{
		server: server, queue: newSendQueue(&server.sendBudget), transport: socket{Conn: rawsocket.WrapIfTCP(accepted)},
	}
	connection.ctx, connection.cancel = context.WithCancel(server.ctx)
	return connection
}

func (c *serverConnection) run() {
	defer c.cancel()
	context.AfterFunc(c.ctx, func() {
		c.queue.close()
		_ = c.transport.Close()
	})
	stream := tls.Server(flushingSocket{&c.transport, c}, c.server.credentials.config)
	c.inline.stream = stream
	timeout := time.AfterFunc(handshakeTimeout, c.cancel)
	err := stream.Handshake()
	timeout.Stop()
	if err == nil {
		c.peerFormat = parsePeerFormat(stream.ConnectionState().NegotiatedProtocol)
		c.server.goroutines.Go(func() {
			defer c.cancel()
			_ = c.queue.writeFrames(stream, &c.transport) // The reader reports the failure.
		})
		err = c.readFrames(stream)
	}
	c.server.logger.Debug("connection ended", "peer", c.transport.RemoteAddr(), "error", err)
}

func (c *serverConnection) readFrames(stream *tls.Conn) error {
	c.reader.source, c.reader.clearSource, c.reader.budget = stream, payloadReader{&c.transport}, c.server.receiveBudget
	for {
		frame, err := c.reader.readFrame()
		if err != nil {
			return err
		}
		if frame.kind == kindRequest {
			c.dispatchRequest(frame)
		}
		frame.head.Release()
	}
}

func (c *serverConnection) dispatchRequest(frame incomingFrame) {
	activeRequests := c.activeRequests.Add(1)
	serve := c.server.handlers[string(frame.method)]
	refusal := c.checkPeerFormat()
	switch {
	case refusal != nil:
	case serve == nil:
		refusal = model.Errorf(model.CodeUnavailable,
			"%s does not serve the method %q", c.transport.LocalAddr(), frame.method)
	case c.server.isDraining.Load():
		refusal = model.Errorf(model.CodeUnavailable, "%s is shutting down", c.transport.LocalAddr())
	case activeRequests > maxActiveRequests:
		refusal = model.Errorf(model.CodeOverloaded, "%s has %d unanswered requests from this client",
			c.transport.LocalAddr(), maxActiveRequests)
	case frame.isPayloadDiscarded:
		refusal = model.Errorf(model.CodeOverloaded, "%s has no memory for another payload", c.transport.LocalAddr())
	default:
		serve(frame, c)
		return
	}
	frame.payload.Release()
	c.respond(frame.callID, nil, nil, refusal)
}

// respond ends an active request with either a response and its payload, or an error.
func (c *serverConnection) respond(callID uint64, response any, payload *buffer.Buffer, err error) {
	defer c.activeRequests.Add(-1)
	switch {
	case callID == oneWayCallID:
	case err != nil:
		c.queueError(callID, err)
	default:
		frame, encodeErr := encodeFrame(kindResponse, "", response, payload)
		c.queueResponse(callID, &frame, encodeErr)
	}
}

// queueResponse queues frame. If encodeErr is set or the queue is full, it queues an error instead.
func (c *serverConnection) queueResponse(callID uint64, frame *outgoingFrame, encodeErr error) {
	err := encodeErr
	if err == nil {
		frame.setCallID(callID)
		err = c.queue.push(frame)
	}
	if err != nil {
		c.queueError(callID, model.Errorf(model.CodeOutcomeUnknown, "the response was dropped: %v", err))
	}
}

func (c *serverConnection) queueError(callID uint64, cause error) {
	frame, err := encodeFrame(kindError, "", model.ClassifyError(cause), nil)
	if err != nil {
		return
	}
	frame.setCallID(callID)
	if errors.Is(c.queue.push(&frame), errQueueFull) {
		c.cancel()
	}
}

func (c *serverConnection) isBusy() bool { return c.activeRequests.Load() > 0 || !c.queue.isEmpty() }

// checkLiveness runs once for each watchdog tick. It answers traffic that got no other answer
// with a keepalive, and drops a client that does not read, or that stops within a budgeted payload.
func (c *serverConnection) checkLiveness() {
	receivedBytes, sentBytes := c.transport.receivedBytes.Load(), c.transport.sentBytes.Load()
	c.silentTicks++
	if receivedBytes != c.receivedBytesAtTick || !c.reader.holdsBudget.Load() {
		c.silentTicks = 0
	} else if c.silentTicks >= maxSilentTicks {
		c.cancel()
	}
	switch {
	case sentBytes != c.sentBytesAtTick:
		c.stalledTicks = 0
	case !c.queue.isEmpty():
		c.stalledTicks++
		if c.stalledTicks >= maxStalledTicks {
			c.cancel()
		}
	case receivedBytes != c.receivedBytesAtTick:
		c.queue.pushKeepalive()
	}
	c.receivedBytesAtTick, c.sentBytesAtTick = receivedBytes, sentBytes
}
