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
	// maxRelocations bounds how often a read begins again because its blob has entered another stripe.
	maxRelocations = 3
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

// ReadBlob returns length bytes of a blob's content from offset, verified (invariant I7). If the blob is not
// readable, it fails with model.CodeUnavailable or model.CodeOverloaded. mayBeCoded only says where to look first.
func (c *Client) ReadBlob(
	ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int, mayBeCoded bool,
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
			return c.fetchRange(context.WithoutCancel(ctx), blob, seal, 0, size, mayBeCoded)
		})
		// A download in progress does not share the refusal of another request's fetch.
		if err != nil && (model.CodeOf(err) != model.CodeOverloaded || !admission.IsTransferInProgress(ctx)) {
			return Extent{}, err
		}
		if whole != nil {
			return selectExtent(whole, offset, length), nil
		}
	}
	data, err := c.fetchRange(ctx, blob, seal, offset, length, mayBeCoded)
	if err != nil {
		return Extent{}, err
	}
	return Extent{data.Bytes, data}, nil
}

// fetchRange returns a range of content. After a failed round it refreshes the map and the blob's stripe, because the
// blob may have moved.
func (c *Client) fetchRange(
	ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int, mayBeCoded bool,
) (*buffer.Buffer, error) {
	read, err := c.planRead(ctx, blob, seal, offset, length)
	if err != nil {
		return nil, err
	}
	placementMap, err := c.getMap(ctx)
	if err != nil {
		return nil, err
	}
	var stripe *model.Stripe
	if mayBeCoded && canBeCoded(placementMap, blob) {
		// After a failure, the replicas are tried, and then the linearizable lookup.
		stripe, _ = findStripe(ctx, blob, c.stripes.source.FindLikelyStripe)
	}
	permit, diskWait, err := c.link.admitRead(ctx, read.span.Length)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	read.startTimeouts(c.getTime(), diskWait)
	for round, relocationCount := 1, 0; ; round++ {
		data, readErr := c.readFromLocation(ctx, placementMap, &read, stripe)
		if readErr == nil {
			c.link.reads.recordTransfer(read.span.Length)
			return data, nil
		}
		if model.CodeOf(readErr) == model.CodeOverloaded {
			return nil, readErr
		}
		isLastRound := round == maxReadRounds || c.getTime()-read.startedAt >= readTimeout
		if canBeCoded(placementMap, blob) && relocationCount < maxRelocations {
			current, err := findStripe(ctx, blob, c.stripes.source.FindStripe)
			if err != nil {
				return nil, err
			}
			// No blob returns to replicas. Without a stripe it has been deleted, and its last stripe remains a while.
			if current != nil && (stripe == nil || current.ID != stripe.ID) {
				c.stripes.relocations.Inc()
				stripe, round, relocationCount = current, 0, relocationCount+1
				read.startTimeouts(c.getTime(), diskWait)
				continue
			}
		}
		if isLastRound {
			return nil, describeUnreadableBlob(blob.ID, stripe, readErr)
		}
		if round == maxReadRounds-1 {
			c.waitForRoutes(ctx, placementMap, blob.ID, stripe)
		}
		placementMap, err = c.refreshMapAfterDelay(ctx)
		if err != nil {
			return nil, err
		}
	}
}

// readFromLocation is one round of a read. stripe is nil for a blob with replicas.
func (c *Client) readFromLocation(
	ctx context.Context, placementMap *ring.Map, read *rangeRead, stripe *model.Stripe,
) (*buffer.Buffer, error) {
	if stripe == nil {
		return c.readFromHolders(ctx, placementMap, read)
	}
	return c.readFromStripe(ctx, placementMap, read, stripe)
}

func describeUnreadableBlob(blob model.BlobID, stripe *model.Stripe, cause error) error {
	if stripe == nil {
		return model.Errorf(model.CodeUnavailable, "no replica of blob %s is readable: %v", blob, cause)
	}
	return model.Errorf(model.CodeUnavailable, "blob %s is not readable from stripe %s: %v", blob, stripe.ID, cause)
}

// waitForRoutes lets the last round of a read use the relays of the live holders. A refused connection fails
// a round sooner than a relay is found.
func (c *Client) waitForRoutes(ctx context.Context, placementMap *ring.Map, blob model.BlobID, stripe *model.Stripe) {
	ctx, cancel := context.WithTimeout(ctx, maxRouteWait)
	defer cancel()
	holders := placementMap.LocateBlob(blob).ListHolders()
	if stripe != nil && int(stripe.ID.GetGroup()) < placementMap.GetGroupCount() {
		holders = placementMap.GetGroup(stripe.ID.GetGroup()).ListHolders()
	}
	for _, id := range holders {
		if holder := placementMap.GetNode(id); !holder.Health.IsDown {
			c.transport.WaitForRoute(ctx, holder.Address)
		}
	}
}
