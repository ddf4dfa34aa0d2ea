package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

const (
	// connectTimeout ends a dial before TCP's growing retransmission delay would slow the
	// recovery from a partition.
	connectTimeout = 2 * time.Second
	// maxSilentTicks is how long a peer that owes an answer may send nothing, not even a
	// keepalive. It detects a power loss, a partition and a frozen process alike.
	maxSilentTicks = 5
	// maxRetransmissionTimeouts in a row take 1.4 s. TCP's next retransmission would come later than the SYN of
	// a new connection, so the calls would stall for seconds after the end of a partition.
	maxRetransmissionTimeouts = 3
	// maxIdleTicks is how long an unused connection stays open.
	maxIdleTicks = 300
	// maxPendingCalls bounds the calls that wait for an answer on one connection (I9).
	maxPendingCalls = 1 << 14
	// clientSendBudgetBytes bounds what a server that does not read can pin (I9).
	clientSendBudgetBytes = 512 << 20

	// oneWayCallID marks a request that gets no response.
	oneWayCallID = 0
)

var (
	// ErrWithdrawn is the cause of a call that Call.Cancel has ended before its request was sent.
	ErrWithdrawn = errors.New("the caller withdrew the request")

	errSilentPeer     = fmt.Errorf("the peer sent nothing for %s", maxSilentTicks*watchdogInterval)
	errUnacknowledged = fmt.Errorf("TCP had %d retransmission timeouts in a row", maxRetransmissionTimeouts)
	errRevokedSecret  = errors.New("the peer's secret was removed from the secret file")
	errIdleConnection = errors.New("the connection was idle")
)

// outcome is the end of a call: an encoded response and its payload, or an error.
type outcome struct {
	message []byte
	payload *buffer.Buffer
	// queueTime is what the server reported. It is zero without an answer.
	queueTime time.Duration
	err       error
}

// completion owns the outcome's payload. The message is valid only until it returns.
type completion func(outcome)

// call is a request that waits for its answer. Whoever removes it from clientConnection.calls
// completes it.
type call struct {
	frame    stream.OutgoingFrame
	complete completion
	// stopWatching detaches the call from its context. It is nil if the context cannot end.
	stopWatching func() bool
}

// clientConnection is one connection from its dial to its close. It is never reopened.
type clientConnection struct {
	address   string
	ctx       context.Context
	cancel    context.CancelFunc
	stream    *stream.Stream
	callCount atomic.Int32
	// replaceableAt is nil while the connection is open or being dialed.
	replaceableAt atomic.Pointer[time.Time]

	mutex       sync.Mutex
	calls       map[uint64]*call
	lastCallID  uint64
	isConnected bool
	closeCause  error
	handshake   handshakeTimer
	// receivedBytesAtSend is the count of received bytes at the latest request. Equal values mean that
	// no byte has arrived since then.
	receivedBytesAtSend uint64
	receivedBytesAtTick uint64
	silentTicks         int
	idleTicks           int
	// measuredLoss has the totals of the last measureLoss, and measuredCallID the lastCallID then.
	measuredLoss   Loss
	measuredCallID uint64
}

func newClientConnection(ctx context.Context, address string, sendInterval *atomic.Int64) *clientConnection {
	connection := &clientConnection{
		address: address, calls: map[uint64]*call{},
		stream: stream.New(stream.Config{
			SendBudget: &stream.SendBudget{LimitBytes: clientSendBudgetBytes}, SendInterval: sendInterval,
		}),
	}
	connection.ctx, connection.cancel = context.WithCancel(ctx)
	return connection
}

func (c *clientConnection) isReplaceable() bool {
	replaceableAt := c.replaceableAt.Load()
	return replaceableAt != nil && !time.Now().Before(*replaceableAt)
}

// run dials, and then moves frames until the connection is closed.
func (c *clientConnection) run(credentials *Credentials) {
	dialer := net.Dialer{Timeout: connectTimeout}
	connection, err := dialer.DialContext(c.ctx, "tcp", c.address)
	if err != nil {
		c.close(err)
		return
	}
	c.moveFrames(connection, credentials)
}

func (c *clientConnection) moveFrames(connection net.Conn, credentials *Credentials) {
	context.AfterFunc(c.ctx, func() { _ = connection.Close() })
	own, disconnect := credentials.identity.Load(), func() { c.close(errRevokedSecret) }
	config := credentials.buildClientConfig(own)
	if _, err := own.authenticate(c.ctx, c.stream, connection, tls.Client, config, disconnect); err != nil {
		c.close(explainHandshakeError(err))
		return
	}
	c.mutex.Lock()
	c.isConnected, c.handshake = true, handshakeTimer{}
	c.mutex.Unlock()

	var writer sync.WaitGroup
	writer.Go(func() { c.close(c.stream.WriteFrames()) })
	c.close(c.readFrames())
	writer.Wait()
}

func (c *clientConnection) readFrames() error {
	for {
		frame, err := c.stream.ReadFrame()
		if err != nil {
			return err
		}
		switch pending := c.removeCall(frame.CallID); {
		case pending == nil:
			frame.Payload.Release()
		case frame.Kind == stream.KindResponse:
			pending.complete(outcome{message: frame.Message, payload: frame.Payload, queueTime: frame.Duration})
		default:
			pending.complete(outcome{err: decodeError(frame.Message), queueTime: frame.Duration})
		}
		frame.Head.Release()
	}
}

func decodeError(data []byte) error {
	var decoded model.Error
	if err := codec.Unmarshal(data, &decoded); err != nil {
		return errors.Join(model.Errorf(model.CodeOutcomeUnknown, "the peer sent a malformed error"), err)
	}
	return &decoded
}

// send queues a request. A call without a completion is one-way. After an error, pending is
// released and is never completed.
func (c *clientConnection) send(ctx context.Context, pending *call) (Call, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		pending.frame.Release()
		return Call{}, c.describeFailure(false, c.closeCause)
	}
	if len(c.calls) >= maxPendingCalls {
		pending.frame.Release()
		return Call{}, model.Errorf(model.CodeOverloaded, "%d calls to %s wait for an answer", len(c.calls), c.address)
	}
	c.lastCallID++
	id := c.lastCallID
	if pending.complete != nil {
		pending.frame.CallID = id
	}
	if err := c.stream.Push(&pending.frame); err != nil {
		return Call{}, model.Errorf(model.CodeOverloaded, "request to %s: %v", c.address, err)
	}
	c.receivedBytesAtSend, c.idleTicks = c.stream.CountReceivedBytes(), 0
	if pending.complete == nil {
		return Call{}, nil
	}
	c.calls[id] = pending
	c.callCount.Add(1)
	if ctx.Done() != nil {
		pending.stopWatching = context.AfterFunc(ctx, func() {
			if c.removeCall(id) != nil {
				c.failCall(id, pending, ctx.Err())
			}
		})
	}
	return Call{c, id}, nil
}

// Call refers to a call that Method.Start has begun. The zero value refers to none.
type Call struct {
	connection *clientConnection
	id         uint64
}

// Cancel fails the call with ErrWithdrawn, and releases its payload, if its request is still in the send
// queue. Otherwise it asks the server to skip the work. The call then keeps waiting for the server's
// answer, which shows whether the server runs. Cancel does nothing for a call that has ended.
func (h Call) Cancel() {
	c := h.connection
	if c == nil {
		return
	}
	c.mutex.Lock()
	pending := c.calls[h.id]
	isWithdrawn := pending != nil && c.stream.Withdraw(&pending.frame)
	if isWithdrawn {
		delete(c.calls, h.id)
	}
	c.mutex.Unlock()
	if isWithdrawn {
		c.detachCall(pending)
		pending.complete(outcome{err: c.describeFailure(false, ErrWithdrawn)})
	} else if pending != nil {
		c.stream.PushSignal(stream.KindCancel, h.id)
	}
}

// removeCall returns the call with the given ID, or nil if it has already been removed.
func (c *clientConnection) removeCall(id uint64) *call {
	c.mutex.Lock()
	pending := c.calls[id]
	delete(c.calls, id)
	c.mutex.Unlock()
	if pending != nil {
		c.detachCall(pending)
	}
	return pending
}

func (c *clientConnection) detachCall(pending *call) {
	c.callCount.Add(-1)
	if pending.stopWatching != nil {
		pending.stopWatching()
	}
}

func (c *clientConnection) failCall(id uint64, pending *call, cause error) {
	wasSent := !c.stream.Withdraw(&pending.frame)
	if wasSent {
		c.stream.PushSignal(stream.KindCancel, id)
	}
	pending.complete(outcome{err: c.describeFailure(wasSent, cause)})
}

// describeFailure returns an error that has a class and also matches cause.
func (c *clientConnection) describeFailure(wasSent bool, cause error) error {
	if wasSent {
		return model.Errorf(model.CodeOutcomeUnknown, "no answer from %s: %w", c.address, cause)
	}
	return model.Errorf(model.CodeUnavailable, "request not sent to %s: %w", c.address, cause)
}

// close fails every pending call. Only the first cause counts.
func (c *clientConnection) close(cause error) {
	c.mutex.Lock()
	calls := c.markClosed(cause)
	c.mutex.Unlock()
	c.failCalls(calls, cause)
}

// interrupt is close, except that a handshake in progress continues without the calls that wait for it.
func (c *clientConnection) interrupt(cause error) {
	c.mutex.Lock()
	calls := c.calls
	if c.isConnected || c.closeCause != nil {
		calls = c.markClosed(cause)
	} else {
		c.calls = map[uint64]*call{}
	}
	c.mutex.Unlock()
	c.failCalls(calls, cause)
}

func (c *clientConnection) failCalls(calls map[uint64]*call, cause error) {
	for id, pending := range calls {
		c.detachCall(pending)
		c.failCall(id, pending, cause)
	}
}

// markClosed returns the calls that were pending. The caller holds the mutex.
func (c *clientConnection) markClosed(cause error) map[uint64]*call {
	if c.closeCause != nil {
		return nil
	}
	replaceableAt := time.Now()
	if !c.isConnected {
		replaceableAt = replaceableAt.Add(redialDelay)
	}
	c.replaceableAt.Store(&replaceableAt)
	calls := c.calls
	c.closeCause, c.calls = cause, nil
	c.stream.Close()
	c.cancel()
	return calls
}

// checkLiveness runs once for each watchdog tick.
func (c *clientConnection) checkLiveness() {
	c.mutex.Lock()
	receivedBytes := c.stream.CountReceivedBytes()
	isWaiting := len(c.calls) > 0 || receivedBytes == c.receivedBytesAtSend || !c.isConnected
	if isWaiting && receivedBytes == c.receivedBytesAtTick {
		c.silentTicks++
		c.stream.PushSignal(stream.KindKeepalive, oneWayCallID)
	} else {
		c.silentTicks = 0
	}
	c.receivedBytesAtTick = receivedBytes
	c.idleTicks++
	if c.idleTicks > maxIdleTicks && len(c.calls) == 0 {
		c.markClosed(errIdleConnection)
	}
	isSilent, isConnected := c.silentTicks >= maxSilentTicks, c.isConnected
	isExtended := isSilent && !isConnected && c.handshake.extend()
	if isExtended {
		c.silentTicks = 0
	}
	c.mutex.Unlock()
	if isExtended {
		c.interrupt(errSilentPeer)
	} else if isSilent {
		c.close(errSilentPeer)
	} else if isWaiting && isConnected && c.stream.CountRetransmissionTimeouts() >= maxRetransmissionTimeouts {
		c.close(errUnacknowledged)
	}
}
