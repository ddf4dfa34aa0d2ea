// Package average has the moving average of the whole program.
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

	// timeWeightedSmoothing replaces smoothing for a time-weighted sample that equals the average.
	timeWeightedSmoothing = 32
	// maxSampleWeight bounds the effect of one outlier, and minSampleWeight the time to recover from an overload.
	maxSampleWeight = 4
	minSampleWeight = 1.0 / 8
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
		next = Move(current, sample, 1.0/smoothing)
	}
	l.nanoseconds.Store(int64(next))
}

// AddTimeWeightedSample weighs sample by its own length, within bounds. In a mix of cache hits and disk
// reads, the average is then close to the latency of the disk reads, even if they are few. A Latency
// takes its samples either from this method or from AddSample.
func (l *Latency) AddTimeWeightedSample(sample time.Duration) {
	next := sample
	if current := l.Get(); current != 0 {
		sample = min(sample, maxSampleWeight*current)
		weight := max(float64(sample)/float64(current), minSampleWeight)
		next = Move(current, sample, weight/timeWeightedSmoothing)
	}
	l.nanoseconds.Store(int64(next))
}

// Move returns the exponentially weighted moving average after a sample whose weight is from 0 to 1.
func Move[Number ~int64 | ~float64](average, sample Number, weight float64) Number {
	return average + Number(weight*float64(sample-average))
}
