package dataclient

import (
	"context"
	"math/rand/v2"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/gateway/admission"
)

const (
	// maxDiskWait is how long the first read of a download may take at a data node.
	maxDiskWait = 2 * time.Second
	// readTimeout bounds the wait for holders that complete nothing.
	readTimeout = 4 * time.Second
	// maxReadRounds counts the passes over a blob's holders, with a map refresh between them.
	maxReadRounds = 3
	// maxRouteWait bounds the wait for relays before the last round.
	maxRouteWait = time.Second

	// rangePromotionDivisor bounds the extra bytes that ranged reads fetch for the cache to a quarter.
	rangePromotionDivisor = 4
	// maxCopiedRangeSize is the longest range that is copied out of a cached blob, so that its
	// reader does not hold the whole blob.
	maxCopiedRangeSize = 256 << 10
)

// Extent is a verified range of a blob. Its bytes are shared and must not be modified.
type Extent struct {
	Bytes  []byte
	buffer *buffer.Buffer
}

// Release ends the use of Bytes. It does nothing for the zero Extent.
func (e Extent) Release() { e.buffer.Release() }

// ComputeExtentBound returns the most memory that an Extent of length bytes of a blob holds. A load
// for the cache comes on top, and averages less than the range (see rangePromotionDivisor).
func ComputeExtentBound(length, contentSize int) int {
	if length > maxCopiedRangeSize {
		return contentSize
	}
	return min(length+2*model.SealedBlockSize, contentSize)
}

// selectExtent returns a range of a whole blob, and takes over the reference to whole.
func selectExtent(whole *buffer.Buffer, offset, length int) Extent {
	selected := whole.Bytes[offset : offset+length]
	if ComputeExtentBound(length, whole.Len()) == whole.Len() {
		return Extent{selected, whole}
	}
	defer whole.Release()
	copied := buffer.Get(length)
	copy(copied.Bytes, selected)
	return Extent{copied.Bytes, copied}
}

// ReadBlob returns length bytes of a blob's content from offset, verified (invariant I7). If no
// replica is readable, it fails with model.CodeUnavailable or model.CodeOverloaded.
func (c *Client) ReadBlob(
	ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int,
) (Extent, error) {
	slot := admission.GetSlot(ctx)
	slot.BeginWait()
	defer slot.EndWait()
	if c.cache != nil {
		// A range loads its whole blob with a probability proportional to its length, so that hot
		// blobs enter the cache and cold ones cost little more than their ranges.
		size := seal.GetContentSize(blob)
		shouldLoad := length == size || rand.IntN(rangePromotionDivisor*size) < length
		whole, err := c.cache.getBlob(blob, shouldLoad, func() (*buffer.Buffer, error) {
			// Other requests may wait for this fetch, so it outlives its own request.
			return c.fetchRange(context.WithoutCancel(ctx), blob, seal, 0, size)
		})
		// A download in progress does not share the refusal of another request's fetch.
		if err != nil && (model.CodeOf(err) != model.CodeOverloaded || !admission.IsTransferInProgress(ctx)) {
			return Extent{}, err
		}
		if whole != nil {
			return selectExtent(whole, offset, length), nil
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
func (c *Client) fetchRange(
	ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int,
) (*buffer.Buffer, error) {
	read, err := c.planRead(ctx, blob, seal, offset, length)
	if err != nil {
		return nil, err
	}
	placementMap, err := c.getMap(ctx)
	if err != nil {
		return nil, err
	}
	permit, diskWait, err := c.link.admitRead(ctx, read.span.Length)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	read.startedAt = c.getTime()
	read.diskDeadline = read.startedAt + diskWait
	for round := 1; ; round++ {
		data, readErr := c.readFromHolders(ctx, placementMap, &read)
		if readErr == nil {
			c.link.reads.recordTransfer(read.span.Length)
			return data, nil
		}
		if model.CodeOf(readErr) == model.CodeOverloaded {
			return nil, readErr
		}
		if round == maxReadRounds || c.getTime()-read.startedAt >= readTimeout {
			return nil, model.Errorf(model.CodeUnavailable, "no replica of blob %s is readable: %v", blob.ID, readErr)
		}
		if round == maxReadRounds-1 {
			c.waitForRoutes(ctx, placementMap, blob.ID)
		}
		placementMap, err = c.refreshMapAfterDelay(ctx)
		if err != nil {
			return nil, err
		}
	}
}

// waitForRoutes lets the last round of a read use the relays of the live holders. A refused connection fails
// a round sooner than a relay is found.
func (c *Client) waitForRoutes(ctx context.Context, placementMap *ring.Map, blob model.BlobID) {
	ctx, cancel := context.WithTimeout(ctx, maxRouteWait)
	defer cancel()
	for _, id := range placementMap.LocateBlob(blob).ListHolders() {
		if holder := placementMap.GetNode(id); !holder.Health.IsDown {
			c.transport.WaitForRoute(ctx, holder.Address)
		}
	}
}
