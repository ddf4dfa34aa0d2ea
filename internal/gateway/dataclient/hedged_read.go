package dataclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// A read is late after readHedgeFactor times the mean latency for its size, within these bounds.
	readHedgeFactor   = 4
	minReadHedgeDelay = 10 * time.Millisecond
	maxReadHedgeDelay = 100 * time.Millisecond

	// maxCallsPerHolder is one call outside TLS, and one inside after a bad tag.
	maxCallsPerHolder = 2
)

// readCall is one call of a read. Its connection's goroutine sets data and err.
type readCall struct {
	nodeCall
	// isUnverified means that the holder need not have checked the bytes, nor TLS have protected them.
	isUnverified bool
	data         *buffer.Buffer
	err          error
}

// readCalls is the state of one pass over a blob's holders. It is reused if the pass has received
// the outcome of every call, as nearly all do. Otherwise it is left to the garbage collector, together
// with the payloads of the late calls.
type readCalls struct {
	// started never grows past its capacity, which is also that of finished.
	started      []readCall
	finished     chan *readCall
	pendingCount int
	hedgeTimer   *time.Timer
}

var readCallsPool sync.Pool

func acquireReadCalls(holderCount int, hedgeDelay time.Duration) *readCalls {
	capacity := maxCallsPerHolder * holderCount
	calls, isReused := readCallsPool.Get().(*readCalls)
	if isReused && cap(calls.started) >= capacity {
		calls.hedgeTimer.Reset(hedgeDelay)
		return calls
	}
	return &readCalls{
		started: make([]readCall, 0, capacity), finished: make(chan *readCall, capacity),
		hedgeTimer: time.NewTimer(hedgeDelay),
	}
}

func (r *readCalls) release() {
	r.hedgeTimer.Stop()
	if r.pendingCount == 0 {
		clear(r.started)
		r.started = r.started[:0]
		readCallsPool.Put(r)
	}
}

// readFromHolders asks the best holder, and the next one whenever a call fails or is late.
func (c *Client) readFromHolders(
	ctx context.Context, placementMap *ring.Map, read *rangeRead, deadline time.Duration,
) (*buffer.Buffer, error) {
	var storage [2 * ring.MaxReplicaCount]*ring.Node
	unasked := c.appendReplicas(storage[:0], placementMap, read.blob.ID, c.getTime())
	if len(unasked) == 0 {
		return nil, fmt.Errorf("its partition has no holder at epoch %d", placementMap.Epoch())
	}
	length := read.span.Length
	hedgeDelay := min(max(readHedgeFactor*c.reads.getMeanLatency(length), minReadHedgeDelay), maxReadHedgeDelay)
	calls := acquireReadCalls(len(unasked), hedgeDelay)
	defer calls.release()

	var lastErr error
	for shouldAskNext := true; ; calls.hedgeTimer.Reset(hedgeDelay) {
		if shouldAskNext && len(unasked) > 0 {
			c.startRead(calls, unasked[0], read, read.canBypassTLS())
			unasked = unasked[1:]
		}
		if calls.pendingCount == 0 {
			return nil, lastErr
		}
		select {
		case call := <-calls.finished:
			calls.pendingCount--
			err := call.err
			if err == nil {
				err = read.extractContent(call.data)
			}
			if err == nil {
				c.reads.recordSuccess(length, c.getTime()-call.startedAt)
				return call.data, nil
			}
			call.data.Release()
			// The link, an erasure or the disk may have changed the bytes. Only the holder can tell which.
			needsVerifiedRead := call.err == nil && call.isUnverified
			if needsVerifiedRead {
				c.reads.failures.Inc()
				c.startRead(calls, call.node, read, false)
			}
			shouldAskNext, lastErr = !needsVerifiedRead, fmt.Errorf("%s: %w", call.node.Name, err)
		case <-calls.hedgeTimer.C:
			now, newest := c.getTime(), &calls.started[len(calls.started)-1].nodeCall
			if now >= deadline {
				return nil, fmt.Errorf("no holder answered within %s", readTimeout)
			}
			isNodeUnresponsive := newest.getSilence(now) >= silenceThreshold
			shouldAskNext = c.reads.markLate(newest) && len(unasked) > 0 &&
				c.reads.allowHedge(length, isNodeUnresponsive)
		case <-ctx.Done():
			return nil, describeCancellation(ctx)
		}
	}
}

// startRead adds a call to calls, which later appears in calls.finished.
func (c *Client) startRead(calls *readCalls, node *ring.Node, read *rangeRead, isUnverified bool) {
	calls.started = calls.started[:len(calls.started)+1]
	calls.pendingCount++
	call := &calls.started[len(calls.started)-1]
	call.isUnverified = isUnverified
	c.reads.beginCall(&call.nodeCall, node, c.getTime())

	method := wire.MethodGetBlob.WithLane(chooseLane(read.span.Length))
	if isUnverified {
		method = wire.MethodGetSealedBlob
	}
	request := wire.GetBlobRequest{
		DiskID: node.Disk, ID: read.blob.ID, CRC: read.blob.CRC,
		Offset: uint32(read.span.Offset), Length: uint32(read.span.Length),
	}
	method.Start(context.Background(), c.transport, node.Address, &request, nil,
		func(_ *rpc.Empty, data *buffer.Buffer, err error) {
			c.reads.endCall(&call.nodeCall, c.getTime(), err)
			call.data, call.err = data, err
			calls.finished <- call
		})
}
