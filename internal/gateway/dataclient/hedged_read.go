package dataclient

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/gateway/requesttrace"
)

// readCall is one call of a read. Its connection's goroutine sets data and err.
type readCall struct {
	nodeCall
	// previous is the read's call before this one, or nil.
	previous *readCall
	// isUnverified means that the holder need not have checked the bytes, nor TLS have protected them.
	isUnverified bool
	request      wire.GetBlobRequest
	data         *buffer.Buffer
	err          error
}

// hedgedRead is the hedge.Plan of one pass over a blob's holders. The calls that lose are canceled, and
// their payloads are left to the garbage collector.
type hedgedRead struct {
	client       *Client
	placementMap *ring.Map
	read         *rangeRead
	order        readOrder
	// badTagHolder, unless it is nil, is asked again inside TLS before any other holder.
	badTagHolder *ring.Node
	newest       *readCall
	pendingCount int
	lastErr      error
}

// readFromHolders asks the best holder, and the next one whenever a call is refused, fails or is late.
func (c *Client) readFromHolders(ctx context.Context, placementMap *ring.Map, read *rangeRead) (*buffer.Buffer, error) {
	plan := &hedgedRead{client: c, placementMap: placementMap, read: read}
	plan.order.listHolders(c.NodeSelector, placementMap, read.blob.ID, c.getTime())
	plan.order.preferLocalZone(read.span.Length, c.getTime())
	if c.readsFromAnyNode {
		plan.order.appendOtherNodes(placementMap)
	}
	if !plan.order.hasNext() {
		return nil, fmt.Errorf("its partition has no holder at epoch %d", placementMap.GetEpoch())
	}
	return c.runHedgedRead(ctx, plan)
}

// readFromNode is readFromHolders with one holder.
func (c *Client) readFromNode(
	ctx context.Context, placementMap *ring.Map, read *rangeRead, node *ring.Node,
) (*buffer.Buffer, error) {
	plan := &hedgedRead{client: c, placementMap: placementMap, read: read}
	plan.order.selector, plan.order.unasked = c.NodeSelector, append(plan.order.storage[:0], node)
	return c.runHedgedRead(ctx, plan)
}

func (c *Client) runHedgedRead(ctx context.Context, plan *hedgedRead) (*buffer.Buffer, error) {
	defer plan.cancelPendingCalls()
	winner, err := c.readRunner.Run(ctx, plan)
	trace, now := requesttrace.GetTrace(ctx), c.getTime()
	for call := plan.newest; call != nil; call = call.previous {
		if call == winner || !call.isFinished() {
			trace.RecordDataNode(call.node.Name, now-call.startedAt)
		}
	}
	if err != nil {
		return nil, describeRunError(ctx, err)
	}
	return winner.data, nil
}

func (h *hedgedRead) StartAttempts(reporter hedge.Reporter[*readCall], isLate bool) (time.Duration, error) {
	tracker, now := h.client.reads, h.client.getTime()
	shouldAskNext := h.order.hasNext()
	if isLate {
		if h.hasTimedOut(now) {
			return 0, fmt.Errorf("no holder answered within %s", (now - h.read.startedAt).Round(time.Second))
		}
		if h.newest.isInShortDiskQueue(now) {
			return h.newest.class.getCheckInterval(), nil
		}
		isHung := h.newest.health.isSilentFor(now, hungFactor*h.newest.class.getLateDelay())
		shouldAskNext = h.markNewestLate() && shouldAskNext && tracker.allowHedge(h.newest.class, isHung)
	}
	switch {
	case h.badTagHolder != nil:
		h.startCall(reporter, h.badTagHolder, 0, false)
		h.badTagHolder = nil
	case shouldAskNext:
		node, maxQueueTime := h.order.takeNext(now)
		h.startCall(reporter, node, maxQueueTime, h.read.canBypassTLS())
	case h.pendingCount == 0:
		return 0, h.lastErr
	default:
		return h.newest.class.getCheckInterval(), nil
	}
	return h.newest.lateDelay, nil
}

// markNewestLate reports whether the newest call is unfinished.
func (h *hedgedRead) markNewestLate() bool {
	call := &h.newest.nodeCall
	call.health.disk.lateReadStartedAt.CompareAndSwap(0, int64(call.startedAt))
	isUnfinished := h.client.reads.markLate(call)
	if !isUnfinished {
		call.health.disk.lateReadStartedAt.CompareAndSwap(int64(call.startedAt), 0)
	}
	return isUnfinished
}

// hasTimedOut lets a read outlast readTimeout while a node that it waits for completes other calls. Its
// bytes are then behind theirs on a saturated link, and giving up would waste them.
func (h *hedgedRead) hasTimedOut(now time.Duration) bool {
	timeout := readTimeout
	for call := h.newest; call != nil; call = call.previous {
		succeededAt := time.Duration(call.health.succeededAt.Load())
		if !call.isFinished() && succeededAt > max(call.startedAt, now-readTimeout) {
			timeout = transferTimeout
		}
	}
	return now-h.read.startedAt >= timeout
}

func (h *hedgedRead) AcceptOutcome(call *readCall) bool {
	h.pendingCount--
	err := call.err
	if err == nil {
		err = h.read.extractContent(call.data)
	}
	if err == nil {
		call.class.latency.AddTimeWeightedSample(h.client.getTime() - call.startedAt)
		call.class.hedgeBudget.RecordRequest()
		return true
	}
	call.data.Release()
	// The link, an erasure or the disk may have changed the bytes. Only the holder can tell which.
	if call.err == nil && call.isUnverified {
		h.client.reads.failures.Inc()
		h.badTagHolder = call.node
	}
	switch {
	case model.CodeOf(err) == model.CodeOverloaded && call.request.MaxQueueTime > 0:
		h.order.recordRedirect(&call.nodeCall, h.client.getTime())
	case h.lastErr == nil || model.CodeOf(h.lastErr) != model.CodeOverloaded: // A busy holder outranks a dead one.
		h.lastErr = fmt.Errorf("%s: %w", call.node.Name, err)
	}
	return false
}

func (h *hedgedRead) startCall(
	reporter hedge.Reporter[*readCall], node *ring.Node, maxQueueTime time.Duration, isUnverified bool,
) {
	c, read := h.client, h.read
	call := &readCall{previous: h.newest, isUnverified: isUnverified, request: wire.GetBlobRequest{
		DiskID: node.Disk, ID: read.blob.ID, CRC: read.blob.CRC,
		Offset: uint32(read.span.Offset), Length: uint32(read.span.Length),
	}}
	call.request.MaxQueueTime = maxQueueTime
	call.request.IsRedirected = read.isDecodingInput || h.order.isRedirectTarget(node)
	h.newest, h.pendingCount = call, h.pendingCount+1
	call.domain = c.domains.getHealth(h.placementMap, node.ID)
	c.reads.beginCall(&call.nodeCall, node, read.span.Length, c.getTime())

	method := adaptMethod(wire.MethodGetBlob, read.span.Length)
	if isUnverified {
		method = wire.MethodGetSealedBlob
	}
	method = method.WithDeadline(c.origin.Add(read.diskDeadline)).WithQueueTimeResult(&call.queueTime)
	call.sent = method.Start(context.Background(), c.transport, node.Address, &call.request, nil,
		func(_ *rpc.Empty, data *buffer.Buffer, err error) {
			c.reads.endCall(&call.nodeCall, c.getTime(), err)
			if err == nil && c.zone.IsRemote(node) {
				c.crossZoneReads.Add(float64(data.Len()))
			}
			call.data, call.err = data, err
			reporter.Report(call)
		})
}

func (h *hedgedRead) cancelPendingCalls() {
	for call := h.newest; call != nil; call = call.previous {
		call.cancelIfPending()
	}
}
