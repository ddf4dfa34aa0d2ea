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
	// linkWindow is twice the latency goal of a PUT, so calls below the capacity take less time.
	linkWindow   = 500 * time.Millisecond
	minLinkBytes = model.MaxBlobSize
	// minCallBytes is the least that a call counts for, so that the bound also limits the number of thumbnails.
	minCallBytes = 64 << 10
	// A bound falls by at most 1/linkDecayDivisor in each window.
	linkDecayDivisor = 8
)

// Link bounds the blob bytes that are in flight between the gateway and the data nodes, in each direction.
//
// Without a bound, a saturated link or disk would be shared by ever more transfers, until each of them timed out
// shortly before its end. With it, the excess waits at the gateway, where a refusal wastes nothing.
//
// The bound follows the bytes that a direction carries in linkWindow, so it suits links and disks of any speed.
// While calls take less time than that, it doubles with each round trip. It falls only while it is fully used and
// calls take longer.
//
// Downloads and uploads compete for the same link and the same disks. While an access key has a backlog of reads, its
// new uploads therefore wait there too. Reads never wait for writes, which can stall without any overload.
type Link struct {
	// writes counts a blob once, however many replicas it has.
	reads, writes linkDirection
	// clients is the same kind of bound for whole transfers, in either direction.
	clients linkDirection
}

type linkDirection struct {
	*admission.Gate
	minBytes, maxBytes int64
	// windowBytes counts the bytes transferred since windowStart. That and transferredAt count from origin.
	origin                                  time.Time
	windowStart, windowBytes, transferredAt atomic.Int64
}

// NewLink returns a bound of up to maxBytes. recordRefusals may be nil.
func NewLink(maxBytes int64, recordRefusals func(queueName string, count int)) *Link {
	return newLinkWithin(min(minLinkBytes, maxBytes), maxBytes, recordRefusals)
}

func newUnboundedLink() *Link { return newLinkWithin(math.MaxInt64, math.MaxInt64, nil) }

func newLinkWithin(minBytes, maxBytes int64, recordRefusals func(queueName string, count int)) *Link {
	newDirection := func() linkDirection {
		gate := admission.NewGate(admission.Config{
			Resource: "bytes in flight", Units: admission.BytesInFlight, Capacity: minBytes,
			TargetDelay: linkTargetDelay, RecordRefusals: recordRefusals,
		})
		return linkDirection{Gate: gate, minBytes: minBytes, maxBytes: maxBytes, origin: time.Now()}
	}
	return &Link{reads: newDirection(), writes: newDirection(), clients: newDirection()}
}

func computeCallBytes(size int) int64 { return max(int64(size), minCallBytes) }

// recordTransfer takes no lock while the bound stays the same. A race can only lose bytes.
func (d *linkDirection) recordTransfer(size int) {
	now, start, bound := time.Since(d.origin), d.windowStart.Load(), d.GetCapacity()
	if now-time.Duration(start) >= linkWindow && d.windowStart.CompareAndSwap(start, int64(now)) {
		if carriedBytes := d.windowBytes.Swap(0); d.IsFull() {
			bound = max(bound-bound/linkDecayDivisor, carriedBytes, d.minBytes)
		}
	}
	d.transferredAt.Store(int64(now))
	d.SetCapacity(min(max(bound, d.windowBytes.Add(computeCallBytes(size))), d.maxBytes))
}

// hasBacklog is false for a direction that completes nothing. That is not overloaded but unavailable, which must
// not stop the other (promise P6).
func (d *linkDirection) hasBacklog(ctx context.Context) bool {
	return d.IsFull() && !d.isStalled() && d.HasBacklog(ctx)
}

// waitBehindBacklog takes no bytes.
func (d *linkDirection) waitBehindBacklog(ctx context.Context) error {
	if !d.hasBacklog(ctx) {
		return nil
	}
	if _, err := d.Acquire(ctx, 0); !d.isStalled() {
		return err
	}
	return nil
}

func (d *linkDirection) isStalled() bool {
	return time.Since(d.origin)-time.Duration(d.transferredAt.Load()) > linkWindow
}

// AdmitUpload precedes the receipt of a body of size bytes, whose blobs are then written without a refusal.
//
// A slow client must not hold the link while it sends. An upload therefore reserves its bytes only if it had to
// wait, and only for linkTargetDelay. That keeps all waiters from starting as soon as there is room for one.
func (l *Link) AdmitUpload(ctx context.Context, size int) error {
	if l.writes.IsFull() {
		permit, err := l.writes.Acquire(ctx, computeCallBytes(size))
		if err != nil {
			return err
		}
		if l.reads.hasBacklog(ctx) {
			permit.Release() // That backlog spaces the uploads out, and may refuse this one.
		}
		time.AfterFunc(linkTargetDelay, permit.Release)
	}
	return l.reads.waitBehindBacklog(ctx)
}

// recordWrite doubles the bound on writes while the access key of ctx has a backlog of reads. That backlog already
// refuses uploads as often as reads, and at the same latency a full bound would refuse more of them.
func (l *Link) recordWrite(ctx context.Context, size int) {
	if l.reads.hasBacklog(ctx) {
		size = 2 * int(computeCallBytes(size))
	}
	l.writes.recordTransfer(size)
}

// ClientTransfer is the room for the bytes that are in flight to or from a client.
type ClientTransfer struct {
	direction *linkDirection
	permit    admission.Permit
	size      int
}

// AdmitClientTransfer waits for room for size bytes, at most model.MaxBlobSize. The caller ends the transfer.
func (l *Link) AdmitClientTransfer(ctx context.Context, size int) (ClientTransfer, error) {
	permit, err := l.clients.Acquire(ctx, computeCallBytes(size))
	return ClientTransfer{&l.clients, permit, size}, err
}

// End is called once. isCarried means that the link has carried the transfer's bytes.
func (t ClientTransfer) End(isCarried bool) {
	if isCarried {
		t.direction.recordTransfer(t.size)
	}
	t.permit.Release()
}

// admitRead also returns how long the read may take at a data node.
func (l *Link) admitRead(ctx context.Context, size int) (permit admission.Permit, diskWait time.Duration, err error) {
	if admission.IsTransferInProgress(ctx) {
		permit, err = l.reads.acquireForTransfer(ctx, size)
		return permit, transferTimeout, err
	}
	permit, err = l.reads.Acquire(ctx, computeCallBytes(size))
	return permit, maxDiskWait, err
}

// acquireForTransfer waits for size bytes for a transfer that is in progress.
func (d *linkDirection) acquireForTransfer(ctx context.Context, size int) (admission.Permit, error) {
	if permit, isAcquired := d.TryAcquire(computeCallBytes(size)); isAcquired {
		return permit, nil
	}
	ctx, cancel := context.WithTimeout(admission.WithTransferInProgress(ctx), transferTimeout)
	defer cancel()
	return d.Acquire(ctx, computeCallBytes(size))
}
