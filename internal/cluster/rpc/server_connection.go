package rpc

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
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
	transport      net.Conn
	stream         *stream.Stream
	calls          callTable
	activeRequests atomic.Int32
	// peer is set by the handshake.
	peer peer

	// Only the watchdog uses these.
	receivedBytesAtTick uint64
	sentBytesAtTick     uint64
	stalledTicks        int
	silentTicks         int
}

func newServerConnection(server *Server, accepted net.Conn) *serverConnection {
	connection := &serverConnection{
		server: server, transport: accepted, calls: callTable{calls: map[uint64]*serverCall{}},
		stream: stream.New(stream.Config{SendBudget: &server.sendBudget, ReceiveBudget: server.receiveBudget}),
	}
	connection.ctx, connection.cancel = context.WithCancel(server.ctx)
	return connection
}

func (c *serverConnection) run() {
	defer c.cancel()
	context.AfterFunc(c.ctx, func() {
		c.stream.Close()
		_ = c.transport.Close()
	})
	defer c.calls.cancelAll()
	timeout := time.AfterFunc(handshakeTimeout, c.cancel)
	var err error
	c.peer, err = c.authenticateClient(timeout)
	if err == nil && c.peer.format < model.OldestServedFormat {
		err = c.refuseRetiredRelease()
	}
	timeout.Stop()
	if err == nil {
		c.server.goroutines.Go(func() {
			defer c.cancel()
			_ = c.stream.WriteFrames() // The reader reports the failure.
		})
		err = c.readFrames()
	}
	c.server.logger.Debug("connection ended", "peer", c.transport.RemoteAddr(), "error", err)
}

func (c *serverConnection) readFrames() error {
	for {
		frame, err := c.stream.ReadFrame()
		if err != nil {
			return err
		}
		switch frame.Kind {
		case stream.KindRequest:
			c.stream.Cork()
			c.dispatchRequest(frame)
		case stream.KindCancel:
			c.calls.cancel(frame.CallID)
		}
		frame.Head.Release()
	}
}

func (c *serverConnection) dispatchRequest(frame stream.IncomingFrame) {
	activeRequests := c.activeRequests.Add(1)
	serve := c.server.handlers[string(frame.Method)]
	refusal := c.checkPeerFormat(&frame)
	switch {
	case refusal != nil:
	case serve == nil:
		refusal = model.Errorf(model.CodeUnavailable,
			"%s "+unknownMethodText+" %q", c.transport.LocalAddr(), frame.Method)
	case c.peer.isReadOnly && !c.server.allowsReadOnly[string(frame.Method)]:
		refusal = newReadOnlyError(string(frame.Method))
	case c.server.isDraining.Load():
		refusal = model.Errorf(model.CodeUnavailable, "%s is shutting down", c.transport.LocalAddr())
	case activeRequests > maxActiveRequests:
		refusal = model.Errorf(model.CodeOverloaded, "%s has %d unanswered requests from this client",
			c.transport.LocalAddr(), maxActiveRequests)
	case frame.IsPayloadDiscarded:
		refusal = model.Errorf(model.CodeOverloaded, "%s has no memory for another payload", c.transport.LocalAddr())
	default:
		serve(frame, c)
		return
	}
	c.server.onRefusal(string(frame.Method), refusal)
	frame.Payload.Release()
	call := serverCall{connection: c, id: frame.CallID}
	call.sendAnswer(nil, nil, c.server.getQueueTime(), refusal)
}

func (c *serverConnection) queueResponse(callID uint64, response any, payload Payload, queueTime time.Duration) error {
	frame, err := stream.EncodeFrame(stream.KindResponse, "", response, payload)
	if err == nil {
		frame.CallID, frame.QueueTime = callID, queueTime
		err = c.stream.Push(&frame)
	}
	if err != nil {
		return model.Errorf(model.CodeOutcomeUnknown, "the response was dropped: %v", err)
	}
	return nil
}

func (c *serverConnection) queueError(callID uint64, cause error, queueTime time.Duration) {
	frame, err := stream.EncodeFrame(stream.KindError, "", model.ClassifyError(cause), Payload{})
	if err != nil {
		return
	}
	frame.CallID, frame.QueueTime = callID, queueTime
	if errors.Is(c.stream.Push(&frame), stream.ErrQueueFull) {
		c.cancel()
	}
}

func (c *serverConnection) isBusy() bool { return c.activeRequests.Load() > 0 || !c.stream.IsEmpty() }

// checkLiveness runs once for each watchdog tick. It answers traffic that got no other answer
// with a keepalive, and drops a client that does not read, or that stops within a budgeted payload.
func (c *serverConnection) checkLiveness() {
	receivedBytes, sentBytes := c.stream.CountReceivedBytes(), c.stream.CountSentBytes()
	c.silentTicks++
	if receivedBytes != c.receivedBytesAtTick || !c.stream.HoldsReceiveBudget() {
		c.silentTicks = 0
	} else if c.silentTicks >= maxSilentTicks {
		c.cancel()
	}
	switch {
	case sentBytes != c.sentBytesAtTick:
		c.stalledTicks = 0
	case !c.stream.IsEmpty():
		c.stalledTicks++
		if c.stalledTicks >= maxStalledTicks {
			c.cancel()
		}
	case receivedBytes != c.receivedBytesAtTick:
		c.stream.PushSignal(stream.KindKeepalive, oneWayCallID)
	}
	c.receivedBytesAtTick, c.sentBytesAtTick = receivedBytes, sentBytes
}
