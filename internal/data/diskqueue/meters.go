package diskqueue

import (
	"math"
	"time"

	"photostore/internal/base/average"
)

const (
	// loadTimeConstant is the age at which disk time counts 1/e in the utilization.
	loadTimeConstant = time.Second
	// baselineSampleCount is the number of calls of TakeSample over which the disk's usual speed is averaged.
	baselineSampleCount = 3600
	// The slowdown is a mean over about slowdownSmoothing operations, of which each counts as at most maxSlowdown.
	slowdownSmoothing = 4
	maxSlowdown       = 16
)

// Utilization holds the share of the recent time in which the disk served each class.
type Utilization [classCount]float64

// GetTotal returns the share of the time in which the disk was busy, from 0 to 1.
func (u Utilization) GetTotal() (total float64) {
	for _, share := range u {
		total += share
	}
	return min(total, 1)
}

type loadMeter struct {
	shares Utilization
	// copyShare is the part of the share of Commit that has written background copies.
	copyShare float64
	updatedAt time.Duration
}

func (m *loadMeter) getShares(now time.Duration) Utilization {
	shares, decay := m.shares, computeDecay(now-m.updatedAt)
	for class := range shares {
		shares[class] *= decay
	}
	return shares
}

func (m *loadMeter) addDiskTime(now time.Duration, operation *Operation, diskTime time.Duration) {
	m.decayShares(now)
	share := 1 - computeDecay(diskTime)
	m.shares[operation.Class] += share
	m.copyShare += share * float64(operation.CopiedBytes) / float64(max(operation.Bytes, 1))
}

func (m *loadMeter) decayShares(now time.Duration) {
	m.copyShare *= computeDecay(now - m.updatedAt)
	m.shares, m.updatedAt = m.getShares(now), now
}

func computeDecay(age time.Duration) float64 {
	return math.Exp(-float64(age) / float64(loadTimeConstant))
}

// GetUtilization returns the use of the disk in about the last second.
func (s *Scheduler) GetUtilization(now time.Duration) Utilization { return s.load.getShares(now) }

// isMissHarmful reports whether reads that bypass the queue would delay others. While nearly all reads hit
// the page cache they would not, and the cost of a read then rests on too few samples to be trusted.
func (s *Scheduler) isMissHarmful() bool {
	const minReadShare = 0.05
	return s.load.shares[ClientRead] >= minReadShare &&
		(s.waiting[ClientRead].cost > 0 || s.EstimateCost(Read, 0) >= negligibleDelay)
}

// Sample describes the operations that have completed since the previous sample.
type Sample struct {
	OperationCount int
	// DiskTime is what the operations took, and UsualDiskTime what they take at the disk's usual speed.
	DiskTime, UsualDiskTime time.Duration
	// StallTime is the time for which the device has had work and has completed none, or only client reads.
	StallTime time.Duration
}

// IsSlowerBy reports whether the disk was factor times slower than usual, and clients could notice that.
func (s Sample) IsSlowerBy(factor time.Duration) bool {
	return s.DiskTime > factor*s.UsualDiskTime && s.DiskTime > time.Duration(s.OperationCount)*2*readWindow
}

type healthMeter struct {
	baselines [kindCount]costModel
	isUsed    [kindCount]bool
	sample    Sample
	// These are moving averages of the disk time of an operation, and of its usual disk time.
	recentTime, recentUsualTime time.Duration
}

func (m *healthMeter) addCompletion(operation *Operation, diskTime time.Duration) {
	m.isUsed[operation.Kind] = true
	if baseline := &m.baselines[operation.Kind]; baseline.sampleCount > 0 {
		m.sample.OperationCount++
		m.sample.DiskTime += diskTime
		usualTime := baseline.estimateCost(operation.Bytes)
		m.sample.UsualDiskTime += usualTime
		m.recentTime = average.Move(m.recentTime, min(diskTime, maxSlowdown*usualTime), 1.0/slowdownSmoothing)
		m.recentUsualTime = average.Move(m.recentUsualTime, usualTime, 1.0/slowdownSmoothing)
	}
}

// getExcessReadTime returns the time by which a small read exceeds twice its usual cost. It counts as
// queue time, so that readers avoid a slow disk even while it is idle.
func (m *healthMeter) getExcessReadTime() time.Duration {
	slowdown := float64(m.recentTime) / float64(max(m.recentUsualTime, 1))
	return scaleDuration(m.baselines[Read].estimateCost(0), max(slowdown-2, 0)).Truncate(negligibleDelay)
}

// TakeSample returns the current sample and begins the next. Call it once a second.
func (s *Scheduler) TakeSample(now time.Duration) Sample {
	m := &s.health
	for kind := range Other {
		if m.isUsed[kind] && s.models[kind].sampleCount >= costSmoothing {
			m.baselines[kind].followModel(&s.models[kind], baselineSampleCount)
		}
	}
	sample := m.sample
	if sample.OperationCount == 0 {
		m.recentTime -= m.recentTime / 8 // A disk that everybody avoids must be tried again.
	}
	m.sample, m.isUsed = Sample{}, [kindCount]bool{}
	if s.activeCount > 0 {
		sample.StallTime = max(now-s.progressAt, s.getOthersStallTime(now))
	}
	s.load.decayShares(now)   // An idle disk is no longer contended.
	s.dispatchOperations(now) // A stalled disk has no other event that drops its expired reads.
	return sample
}
