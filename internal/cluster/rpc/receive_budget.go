package rpc

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
)

const (
	// minBudgetedPayloadBytes spares the payloads that are no larger than a connection's own buffers.
	minBudgetedPayloadBytes = 64 << 10
	// maxReceiveDelay is how long a connection waits for the budget before it discards the payload.
	maxReceiveDelay = time.Second
)

// SetReceiveBudget bounds the large payloads that all connections together are receiving, before
// any handler can refuse them. A request that finds no room within a second gets CodeOverloaded.
// Call it before Serve.
func (s *Server) SetReceiveBudget(limitBytes int64) {
	s.receiveBudget = semaphore.NewWeighted(limitBytes)
}

// readPayload reads size bytes of source into frame.payload, or discards them and sets frame.isPayloadDiscarded.
func (r *frameReader) readPayload(frame *incomingFrame, source io.Reader, size int) error {
	if r.budget != nil && size >= minBudgetedPayloadBytes {
		if !r.reserveBytes(int64(size)) {
			frame.isPayloadDiscarded = true
			_, err := io.CopyN(io.Discard, source, int64(size))
			return err
		}
		r.holdsBudget.Store(true)
		defer r.holdsBudget.Store(false)
		defer r.budget.Release(int64(size))
	}
	frame.payload = buffer.Get(size)
	_, err := io.ReadFull(source, frame.payload.Bytes)
	return err
}

func (r *frameReader) reserveBytes(size int64) bool {
	if r.budget.TryAcquire(size) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxReceiveDelay)
	defer cancel()
	return r.budget.Acquire(ctx, size) == nil
}
