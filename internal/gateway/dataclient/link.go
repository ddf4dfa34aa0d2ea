package dataclient

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
)

const (
	// linkTargetDelay is the longest wait for a link during an overload.
	linkTargetDelay = 100 * time.Millisecond
	// linkWindow exceeds the latency of a blob call below the capacity.
	linkWindow = 400 * time.Millisecond
	// initialLinkBytes holds two of the largest blobs.
	initialLinkBytes = 2 * model.MaxBlobSize
)

// Link bounds the blob bytes that are in flight between the gateway and the data nodes, in each direction.
//
// Without a bound, a saturated link would be shared by ever more transfers, until each of them timed out
// shortly before its end. With it, the excess waits at the gateway, where a refusal wastes no bandwidth.
//
// The bound is the most that the link has ever carried in linkWindow. It grows for as long as calls take
// less time than that, so it suits a link of any speed. It never falls, so nothing has to recover.
type Link struct {
	// writes counts a blob once, however many replicas it has.
	reads, writes linkDirection
}

type linkDirection struct {
	*admission.Gate
	maxBytes int64
	// windowBytes counts the bytes transferred in the linkWindow with the number windowIndex.
	windowIndex, windowBytes atomic.Int64
}

// NewLink returns a bound of up to maxBytes, which is at least model.MaxBlobSize. recordRefusals may be nil.
func NewLink(maxBytes int64, recordRefusals func(queueName string, count int)) *Link {
	config := admission.Config{
		Resource: "bytes in flight", Capacity: min(initialLinkBytes, maxBytes),
		TargetDelay: linkTargetDelay, RecordRefusals: recordRefusals,
	}
	return &Link{
		reads:  linkDirection{Gate: admission.NewGate(config), maxBytes: maxBytes},
		writes: linkDirection{Gate: admission.NewGate(config), maxBytes: maxBytes},
	}
}

func newUnboundedLink() *Link {
	link := NewLink(math.MaxInt64, nil)
	link.reads.RaiseCapacity(math.MaxInt64)
	link.writes.RaiseCapacity(math.MaxInt64)
	return link
}

func (d *linkDirection) recordTransfer(now time.Duration, size int) {
	// The count is reset first, so a race can only lose bytes.
	if index := int64(now / linkWindow); index > d.windowIndex.Load() {
		d.windowBytes.Store(0)
		d.windowIndex.Store(index)
	}
	d.RaiseCapacity(min(d.windowBytes.Add(int64(size)), d.maxBytes))
}

// AdmitUpload waits until the link has room for a blob of size bytes, and reserves nothing. It precedes
// the receipt of a body, whose blobs are then written without a refusal.
func (l *Link) AdmitUpload(ctx context.Context, size int64) error {
	if !l.writes.IsFull() {
		return nil
	}
	permit, err := l.writes.Acquire(ctx, size)
	permit.Release()
	return err
}

// admitRead also returns how long the read may take at a data node.
func (l *Link) admitRead(ctx context.Context, size int) (permit admission.Permit, diskWait time.Duration, err error) {
	if admission.IsTransferInProgress(ctx) {
		permit, err = l.reads.acquireForTransfer(ctx, size)
		return permit, transferTimeout, err
	}
	permit, err = l.reads.Acquire(ctx, int64(size))
	return permit, maxDiskWait, err
}

// acquireForTransfer waits for size bytes for a transfer that is in progress.
func (d *linkDirection) acquireForTransfer(ctx context.Context, size int) (admission.Permit, error) {
	if permit, isAcquired := d.TryAcquire(int64(size)); isAcquired {
		return permit, nil
	}
	ctx, cancel := context.WithTimeout(admission.WithTransferInProgress(ctx), transferTimeout)
	defer cancel()
	return d.Acquire(ctx, int64(size))
}
