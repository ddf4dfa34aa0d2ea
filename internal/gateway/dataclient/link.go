package dataclient

import (
	"context"
	"time"

	"photostore/internal/gateway/admission"
)

// linkTargetDelay is the longest wait for a link during an overload.
const linkTargetDelay = 100 * time.Millisecond

// Link bounds the blob bytes that are in flight between the gateway and the data nodes, in each direction.
//
// Without a bound, a saturated link would be shared by ever more transfers, until each of them timed out
// shortly before its end. With it, the excess waits at the gateway, where a refusal wastes no bandwidth.
type Link struct {
	reads *admission.Gate
	// writes counts a blob once, however many replicas it has.
	writes *admission.Gate
}

// NewLink returns a bound of limitBytes, which is at least model.MaxBlobSize. recordRefusals may be nil.
func NewLink(limitBytes int64, recordRefusals func(queueName string, count int)) *Link {
	config := admission.Config{
		Resource: "bytes in flight", Capacity: limitBytes, TargetDelay: linkTargetDelay, RecordRefusals: recordRefusals,
	}
	return &Link{reads: admission.NewGate(config), writes: admission.NewGate(config)}
}

// AdmitUpload waits until the link has room for a blob of size bytes, and reserves nothing. It precedes
// the receipt of a body, whose blobs are then written without a refusal.
func (l *Link) AdmitUpload(ctx context.Context, size int64) error {
	permit, err := l.writes.Acquire(ctx, size)
	permit.Release()
	return err
}

// admitRead also returns how long the read may take at a data node.
func (l *Link) admitRead(ctx context.Context, size int) (permit admission.Permit, diskWait time.Duration, err error) {
	if admission.IsTransferInProgress(ctx) {
		permit, err = acquireForTransfer(ctx, l.reads, size)
		return permit, transferTimeout, err
	}
	permit, err = l.reads.Acquire(ctx, int64(size))
	return permit, maxDiskWait, err
}

// acquireForTransfer waits for size bytes of gate for a transfer that is in progress.
func acquireForTransfer(ctx context.Context, gate *admission.Gate, size int) (admission.Permit, error) {
	if permit, isAcquired := gate.TryAcquire(int64(size)); isAcquired {
		return permit, nil
	}
	ctx, cancel := context.WithTimeout(admission.WithTransferInProgress(ctx), transferTimeout)
	defer cancel()
	return gate.Acquire(ctx, int64(size))
}
