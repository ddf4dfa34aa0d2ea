package admission

import (
	"context"
	"sync/atomic"
)

const (
	// bytesPerUnit of a body cost a gateway about as much CPU as a request without one.
	bytesPerUnit = 64 << 10
	// maxRequestWeight and minConcurrency leave enough large transfers in progress to keep disks busy.
	maxRequestWeight = 32
	minConcurrency   = 4
	// sizeSmoothing is the reciprocal of one request's share of the mean size.
	sizeSmoothing = 64
)

// RequestGate is a Gate for requests, which weigh more when their bodies are large.
//
// A capacity of 1,024 admits 1,024 thumbnails or 32 photos of 2 MiB, so the time that an admitted
// request waits for the CPU is about the same. A download's size is unknown at its admission, so
// each request has the weight of the recent mean size. The weight depends on no latency, so a slow
// cluster or client cannot change it.
type RequestGate struct {
	gate      *Gate
	maxWeight int64
	// scaledExtraWeight is sizeSmoothing times the mean weight beyond 1. Concurrent updates may be lost.
	scaledExtraWeight atomic.Int64
}

// NewRequestGate sets config.ShortQueueLength.
func NewRequestGate(config Config) *RequestGate {
	config.ShortQueueLength = int(config.Capacity / 2)
	return &RequestGate{
		gate: NewGate(config), maxWeight: min(max(config.Capacity/minConcurrency, 1), maxRequestWeight),
	}
}

// Acquire is Gate.Acquire for one request.
func (g *RequestGate) Acquire(ctx context.Context) (Permit, error) {
	return g.gate.Acquire(ctx, 1+g.scaledExtraWeight.Load()/sizeSmoothing)
}

// RecordSize takes the bytes of both bodies of an admitted request that has ended.
func (g *RequestGate) RecordSize(size int64) {
	previous := g.scaledExtraWeight.Load()
	change := min(size/bytesPerUnit, g.maxWeight-1) - previous/sizeSmoothing
	if change != 0 {
		g.scaledExtraWeight.Store(previous + change)
	}
}
