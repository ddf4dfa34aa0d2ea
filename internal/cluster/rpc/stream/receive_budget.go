package stream

import (
	"context"
	"io"
	"time"

	"photostore/internal/base/buffer"
)

const (
	// minBudgetedPayloadBytes spares the payloads that are no larger than a connection's own buffers.
	minBudgetedPayloadBytes = 64 << 10
	// maxReceiveDelay is how long a connection waits for the budget before it discards the payload.
	maxReceiveDelay = time.Second
)

// readPayload reads size bytes of source into frame.Payload, or discards them and sets frame.IsPayloadDiscarded.
func (r *frameReader) readPayload(frame *IncomingFrame, source io.Reader, size int) error {
	if r.budget != nil && size >= minBudgetedPayloadBytes {
		if !r.reserveBytes(int64(size)) {
			frame.IsPayloadDiscarded = true
			_, err := io.CopyN(io.Discard, source, int64(size))
			return err
		}
		r.holdsBudget.Store(true)
		defer r.holdsBudget.Store(false)
		defer r.budget.Release(int64(size))
	}
	frame.Payload = buffer.Get(size)
	_, err := io.ReadFull(source, frame.Payload.Bytes)
	return err
}

func (r *frameReader) reserveBytes(size int64) bool {
	if r.budget.TryAcquire(size) {
		return true
	}
	if r.beforeWait != nil && r.beforeWait() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxReceiveDelay)
	defer cancel()
	return r.budget.Acquire(ctx, size) == nil
}
