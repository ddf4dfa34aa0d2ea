package dataclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	readTimeout = 4 * time.Second
	// maxReadRounds counts the passes over a blob's holders, with a map refresh between them.
	maxReadRounds = 3

	// A read is late after readHedgeFactor times the mean latency for its size, within these bounds.
	readHedgeFactor   = 4
	minReadHedgeDelay = 10 * time.Millisecond
	maxReadHedgeDelay = 100 * time.Millisecond

	// rangePromotionDivisor bounds the extra bytes that ranged reads fetch for the cache to a quarter.
	rangePromotionDivisor = 4
)

// Extent is a verified range of a blob. Its bytes are shared and must not be modified.
type Extent struct {
	Bytes  []byte
	buffer *buffer.Buffer
}

// Release ends the use of Bytes. It does nothing for the zero Extent.
func (e Extent) Release() { e.buffer.Release() }

// ReadBlob returns length bytes of a blob's content from offset, verified (invariant I7). If no
// replica is readable, it fails with model.CodeUnavailable or model.CodeOverloaded.
func (c *Client) ReadBlob(ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int) (Extent, error) {
	if c.cache != nil {
		// A range loads its whole blob with a probability proportional to its length, so that hot
		// blobs enter the cache and cold ones cost little more than their ranges.
		size := seal.GetContentSize(blob)
		shouldLoad := length == size || rand.IntN(rangePromotionDivisor*size) < length
		whole, err := c.cache.getBlob(blob, shouldLoad, func() (*buffer.Buffer, error) {
			// Other requests may wait for this fetch, so it outlives its own request.
			return c.fetchRange(context.WithoutCancel(ctx), blob, seal, 0, size)
		})
		if err != nil {
			return Extent{}, err
		}
		if whole != nil {
			return Extent{whole.Bytes[offset : offset+length], whole}, nil
		}
	}
	data, err := c.fetchRange(ctx, blob, seal, offset, length)
	if err != nil {
		return Extent{}, err
	}
	return Extent{data.Bytes, data}, nil
}

// fetchRange returns a range of content. It refreshes the map if every holder fails, because the
// blob may have moved.
func (c *Client) fetchRange(ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int) (*buffer.Buffer, error) {
	read, err := c.planRead(ctx, blob, seal, offset, length)
	if err != nil {
		return nil, err
	}
	placementMap, err := c.getMap(ctx)
	if err != nil {
		return nil, err
	}
	deadline := c.getTime() + readTimeout
	for round := 1; ; round++ {
		data, readErr := c.readFromHolders(ctx, placementMap, &read, deadline)
		if readErr == nil {
			return data, nil
		}
		if model.CodeOf(readErr) == model.CodeOverloaded {
			return nil, readErr
		}
		if round == maxReadRounds || c.getTime() >= deadline {
			return nil, model.Errorf(model.CodeUnavailable, "no replica of blob %s is readable: %v", blob.ID, readErr)
		}
		if placementMap, err = c.refreshMapAfterDelay(ctx); err != nil {
			return nil, err
		}
	}
}

type readOutcome struct {
	call *nodeCall
	data *buffer.Buffer
	err  error
}

// readFromHolders asks the best holder, and the next one whenever a call fails or is late.
func (c *Client) readFromHolders(
	ctx context.Context, placementMap *ring.Map, read *rangeRead, deadline time.Duration,
) (*buffer.Buffer, error) {
	blob, offset, length := read.blob, read.span.Offset, read.span.Length
	var storage [2 * ring.MaxReplicaCount]*ring.Node
	nodes := c.appendReplicas(storage[:0], placementMap, blob.ID, c.getTime())
	calls := make([]nodeCall, 0, len(nodes))
	outcomes := make(chan readOutcome, len(nodes))
	hedgeDelay := min(max(readHedgeFactor*c.reads.getMeanLatency(length), minReadHedgeDelay), maxReadHedgeDelay)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()

	var lastErr error
	for failedCount, shouldStart := 0, true; failedCount < len(nodes); {
		if shouldStart && len(calls) < len(nodes) {
			calls = calls[:len(calls)+1]
			c.startRead(&calls[len(calls)-1], nodes[len(calls)-1], blob, offset, length, outcomes)
		}
		select {
		case outcome := <-outcomes:
			if outcome.err == nil {
				outcome.err = read.extractContent(outcome.data)
			}
			if outcome.err == nil {
				c.reads.recordSuccess(length, c.getTime()-outcome.call.startedAt)
				return outcome.data, nil
			}
			outcome.data.Release()
			failedCount, shouldStart, lastErr = failedCount+1, true, fmt.Errorf("%s: %w", outcome.call.node.Name, outcome.err)
		case <-timer.C:
			now, newest := c.getTime(), &calls[len(calls)-1]
			if now >= deadline {
				return nil, fmt.Errorf("no holder answered within %s", readTimeout)
			}
			isNodeUnresponsive := newest.getSilence(now) >= silenceThreshold
			shouldStart = c.reads.markLate(newest) && len(calls) < len(nodes) && c.reads.allowHedge(length, isNodeUnresponsive)
		case <-ctx.Done():
			return nil, describeCancellation(ctx)
		}
		timer.Reset(hedgeDelay)
	}
	if lastErr == nil {
		return nil, fmt.Errorf("its partition has no holder at epoch %d", placementMap.Epoch())
	}
	return nil, lastErr
}

// startRead sends one outcome. The payload of an outcome that nobody receives is garbage collected.
func (c *Client) startRead(call *nodeCall, node *ring.Node, blob model.BlobRef, offset, length int, outcomes chan<- readOutcome) {
	c.reads.beginCall(call, node, c.getTime())
	request := wire.GetBlobRequest{DiskID: node.Disk, ID: blob.ID, CRC: blob.CRC, Offset: uint32(offset), Length: uint32(length)}
	wire.MethodGetBlob.WithLane(chooseLane(length)).Start(context.Background(), c.transport, node.Address, &request, nil,
		func(_ *rpc.Empty, data *buffer.Buffer, err error) {
			c.reads.endCall(call, c.getTime(), err)
			outcomes <- readOutcome{call, data, err}
		})
}
