package datanode

import (
	"context"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/data/diskqueue"
)

const (
	sampleInterval = time.Second
	// A disk is slow after slowSampleCount samples in a row in which it took slowdownFactor times its usual
	// time or completed nothing, and recovers after recoverySampleCount samples without that.
	slowdownFactor      = 4
	slowSampleCount     = 3
	recoverySampleCount = 10
	// A disk that has completed nothing for hungDuration takes its node down, so that substitutes get its writes.
	hungDuration = 8 * time.Second
	// A disk counts as failed while no request has completed for stalledSampleCount samples.
	stalledSampleCount = 120
)

// loadMeter collects what Reconciler.ObserveLoad needs.
type loadMeter struct {
	hasRequests                  atomic.Bool
	roundTripCount, roundTripSum atomic.Int64
}

func (m *loadMeter) recordRequest() {
	if !m.hasRequests.Load() { // A store would move the cache line between the cores for every request.
		m.hasRequests.Store(true)
	}
}

func (m *loadMeter) recordRoundTrip(duration time.Duration) {
	m.roundTripSum.Add(int64(duration))
	m.roundTripCount.Add(1)
}

func (m *loadMeter) takeSample() (hasClients bool, meanRoundTrip time.Duration) {
	return m.hasRequests.Swap(false), time.Duration(m.roundTripSum.Swap(0) / max(m.roundTripCount.Swap(0), 1))
}

type diskHealth struct {
	isSlow    bool
	isHung    bool
	isStalled bool
}

// diskHealthTracker judges the disk by its own past speed, so a busy disk is not a slow one.
type diskHealthTracker struct {
	isSlow, isHung, isStalled atomic.Bool

	// These count consecutive samples, and belong to the sampling goroutine.
	slowSamples, normalSamples, stalledSamples int
}

func (m *diskHealthTracker) getHealth() diskHealth {
	return diskHealth{isSlow: m.isSlow.Load(), isHung: m.isHung.Load(), isStalled: m.isStalled.Load()}
}

func (m *diskHealthTracker) addSample(sample diskqueue.Sample) {
	isStalled := sample.StallTime >= sampleInterval
	isSlow := isStalled || sample.IsSlowerBy(slowdownFactor)

	m.stalledSamples = extendRun(m.stalledSamples, isStalled)
	m.slowSamples, m.normalSamples = extendRun(m.slowSamples, isSlow), extendRun(m.normalSamples, !isSlow)
	// Counting the samples keeps a pause of the process from being taken for one of the disk.
	m.isHung.Store(sample.StallTime >= hungDuration && m.stalledSamples >= slowSampleCount)
	m.isStalled.Store(m.stalledSamples >= stalledSampleCount)
	isRecovering := m.isSlow.Load() && m.normalSamples < recoverySampleCount
	m.isSlow.Store(m.slowSamples >= slowSampleCount || isRecovering)
}

func extendRun(length int, continues bool) int {
	if continues {
		return length + 1
	}
	return 0
}

// sampleRequests updates what follows the load: the disk's health, the backfill's window and the heap's limit.
func (n *node) sampleRequests(ctx context.Context) {
	wait.Repeat(ctx, sampleInterval, func() {
		wasHung := n.health.isHung.Load()
		n.health.addSample(n.queue.TakeSample())
		if !wasHung && n.health.isHung.Load() {
			n.logger.Error("the disk hangs; this node counts as down until it answers", "duration", hungDuration)
		}
		n.reconciler.ObserveLoad(n.load.takeSample())
		if n.setHeapLimit != nil {
			n.setHeapLimit(n.memory.computeHeapLimit(n.store.CountCatalogHeapBytes()))
		}
	})
}

// checkDisk runs apart from sampleRequests, because it blocks on a disk that hangs.
func (n *node) checkDisk(ctx context.Context) {
	wait.Repeat(ctx, sampleInterval, func() {
		_ = n.store.CheckDisk() // Usage reports the outcome.
		n.discardFlashOfFailedDisk()
	})
}
