package dataclient

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// A read is late after readHedgeFactor times the mean latency for its size, within these bounds.
	readHedgeFactor   = 4
	minReadHedgeDelay = 10 * time.Millisecond
	maxReadHedgeDelay = 100 * time.Millisecond
)

// readCall is one call of a read. Its connection's goroutine sets data and err.
type readCall struct {
	nodeCall
	// isUnverified means that the holder need not have checked the bytes, nor TLS have protected them.
	isUnverified bool
	request      wire.GetBlobRequest
	data         *buffer.Buffer
	err          error
}

// hedgedRead is the hedge.Plan of one pass over a blob's holders. The payloads of the calls that
// lose are left to the garbage collector.
type hedgedRead struct {
	client   *Client
	read     *rangeRead
	deadline time.Duration

	// unasked has the best holder first.
	unasked        []*ring.Node
	unaskedStorage [ring.MaxReplicaCount]*ring.Node
	// badTagHolder, unless it is nil, is asked again inside TLS before any other holder.
	badTagHolder *ring.Node
	newest       *readCall
	pendingCount int
	lastErr      error
}

// readFromHolders asks the best holder, and the next one whenever a call fails or is late.
func (c *Client) readFromHolders(
	ctx context.Context, placementMap *ring.Map, read *rangeRead, deadline time.Duration,
) (*buffer.Buffer, error) {
	plan := &hedgedRead{client: c, read: read, deadline: deadline}
	plan.unasked = c.appendReplicas(plan.unaskedStorage[:0], placementMap, read.blob.ID, c.getTime())
	if len(plan.unasked) == 0 {
		return nil, fmt.Errorf("its partition has no holder at epoch %d", placementMap.GetEpoch())
	}
	winner, err := c.readRunner.Run(ctx, plan)
	if err != nil {
		return nil, describeRunError(ctx, err)
	}
	return winner.data, nil
}

func (h *hedgedRead) StartAttempts(reporter hedge.Reporter[*readCall], isLate bool) (time.Duration, error) {
	tracker, length := h.client.reads, h.read.span.Length
	shouldAskNext := len(h.unasked) > 0
	if isLate {
		now := h.client.getTime()
		if now >= h.deadline {
			return 0, fmt.Errorf("no holder answered within %s", readTimeout)
		}
		isNodeUnresponsive := h.newest.getSilence(now) >= silenceThreshold
		shouldAskNext = tracker.markLate(&h.newest.nodeCall) && shouldAskNext &&
			tracker.allowHedge(length, isNodeUnresponsive)
	}
	switch {
	case h.badTagHolder != nil:
		h.startCall(reporter, h.badTagHolder, false)
		h.badTagHolder = nil
	case shouldAskNext:
		h.startCall(reporter, h.unasked[0], h.read.canBypassTLS())
		h.unasked = h.unasked[1:]
	case h.pendingCount == 0:
		return 0, h.lastErr
	}
	return min(max(readHedgeFactor*tracker.getMeanLatency(length), minReadHedgeDelay), maxReadHedgeDelay), nil
}

func (h *hedgedRead) AcceptOutcome(call *readCall) bool {
	h.pendingCount--
	err := call.err
	if err == nil {
		err = h.read.extractContent(call.data)
	}
	if err == nil {
		h.client.reads.recordSuccess(h.read.span.Length, h.client.getTime()-call.startedAt)
		return true
	}
	call.data.Release()
	// The link, an erasure or the disk may have changed the bytes. Only the holder can tell which.
	if call.err == nil && call.isUnverified {
		h.client.reads.failures.Inc()
		h.badTagHolder = call.node
	}
	h.lastErr = fmt.Errorf("%s: %w", call.node.Name, err)
	return false
}

func (h *hedgedRead) startCall(reporter hedge.Reporter[*readCall], node *ring.Node, isUnverified bool) {
	c, read := h.client, h.read
	call := &readCall{isUnverified: isUnverified, request: wire.GetBlobRequest{
		DiskID: node.Disk, ID: read.blob.ID, CRC: read.blob.CRC,
		Offset: uint32(read.span.Offset), Length: uint32(read.span.Length),
	}}
	h.newest, h.pendingCount = call, h.pendingCount+1
	c.reads.beginCall(&call.nodeCall, node, c.getTime())

	method := adaptMethod(wire.MethodGetBlob, read.span.Length)
	if isUnverified {
		method = wire.MethodGetSealedBlob
	}
	method.Start(context.Background(), c.transport, node.Address, &call.request, nil,
		func(_ *rpc.Empty, data *buffer.Buffer, err error) {
			c.reads.endCall(&call.nodeCall, c.getTime(), err)
			call.data, call.err = data, err
			reporter.Report(call)
		})
}
