// Package average has the moving average by which clients estimate latencies.
package average

import (
	"sync/atomic"
	"time"
)

const (
	// smoothing is the reciprocal of a new sample's weight.
	smoothing = 16
	// outageFactor times a sample is the largest average that is kept. A larger one stems from an
	// outage that has ended.
	outageFactor = 16
)

// Latency is an exponentially weighted moving average. The zero value has no sample. It is safe for
// concurrent use, although one of two simultaneous samples may be lost.
type Latency struct{ nanoseconds atomic.Int64 }

// Get returns zero before the first sample.
func (l *Latency) Get() time.Duration { return time.Duration(l.nanoseconds.Load()) }

// AddSample moves the average towards sample.
func (l *Latency) AddSample(sample time.Duration) {
	next := sample
	if current := l.Get(); current != 0 && current <= outageFactor*sample {
		next = current + (sample-current)/smoothing
	}
	l.nanoseconds.Store(int64(next))
}
