package datanode

import (
	"context"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/data/pacing"
)

const (
	sampleInterval = time.Second
	// A disk is slow after slowSampleCount samples in a row in which requests took slowLatency on
	// average or none completed, and recovers after recoverySampleCount samples without that.
	slowLatency         = 500 * time.Millisecond
	slowSampleCount     = 3
	recoverySampleCount = 10
	// A disk counts as failed while no request has completed for stalledSampleCount samples.
	stalledSampleCount = 120
)

// requestMeter measures one kind of foreground request.
type requestMeter struct {
	active     atomic.Int64
	completed  atomic.Int64
	latencySum atomic.Int64
	// wasActive belongs to the sampling goroutine.
	wasActive bool
}

func (m *requestMeter) begin() { m.active.Add(1) }

func (m *requestMeter) end(latency time.Duration) {
	m.latencySum.Add(int64(latency))
	m.completed.Add(1)
	m.active.Add(-1)
}

// takeSample returns the requests since the last sample, and whether one waited all that time
// while none completed.
func (m *requestMeter) takeSample() (count int64, meanLatency time.Duration, isStalled bool) {
	isActive := m.active.Load() > 0
	count = m.completed.Swap(0)
	isStalled, m.wasActive = m.wasActive && isActive && count == 0, isActive
	return count, time.Duration(m.latencySum.Swap(0) / max(count, 1)), isStalled
}

type diskHealth struct {
	isSlow    bool
	isStalled bool
}

// diskHealthTracker judges the disk by the latency of the foreground requests.
type diskHealthTracker struct {
	reads, writes     requestMeter
	heartbeats        requestMeter
	readBytes         atomic.Int64
	isSlow, isStalled atomic.Bool

	// These count consecutive samples, and belong to the sampling goroutine.
	slowSamples, normalSamples, stalledSamples int
}

func (m *diskHealthTracker) getHealth() diskHealth {
	return diskHealth{isSlow: m.isSlow.Load(), isStalled: m.isStalled.Load()}
}

// takeSample updates the health, and returns the requests since the last sample.
func (m *diskHealthTracker) takeSample() pacing.ForegroundSample {
	var sample pacing.ForegroundSample
	var areReadsStalled, areWritesStalled bool
	sample.ReadCount, sample.ReadLatency, areReadsStalled = m.reads.takeSample()
	sample.WriteCount, sample.WriteLatency, areWritesStalled = m.writes.takeSample()
	sample.ReadBytes = m.readBytes.Swap(0)
	_, sample.RoundTrip, _ = m.heartbeats.takeSample()
	isStalled := areReadsStalled || areWritesStalled
	isSlow := isStalled || max(sample.ReadLatency, sample.WriteLatency) >= slowLatency

	m.stalledSamples = extendRun(m.stalledSamples, isStalled)
	m.slowSamples, m.normalSamples = extendRun(m.slowSamples, isSlow), extendRun(m.normalSamples, !isSlow)
	m.isStalled.Store(m.stalledSamples >= stalledSampleCount)
	isRecovering := m.isSlow.Load() && m.normalSamples < recoverySampleCount
	m.isSlow.Store(m.slowSamples >= slowSampleCount || isRecovering)
	return sample
}

func extendRun(length int, continues bool) int {
	if continues {
		return length + 1
	}
	return 0
}

// sampleRequests updates what follows the load: the disk's health, the background share and the heap's limit.
func (n *node) sampleRequests(ctx context.Context) {
	wait.Repeat(ctx, sampleInterval, func() {
		n.budget.ObserveForeground(n.health.takeSample())
		if n.setHeapLimit != nil {
			n.setHeapLimit(n.memory.computeHeapLimit(n.store.CountCatalogHeapBytes()))
		}
	})
}

// checkDisk runs apart from sampleRequests, because it blocks on a disk that hangs.
func (n *node) checkDisk(ctx context.Context) {
	wait.Repeat(ctx, sampleInterval, func() {
		_ = n.store.CheckDisk() // Usage reports the outcome.
	})
}
