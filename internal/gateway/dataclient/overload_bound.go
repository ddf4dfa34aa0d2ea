package dataclient

import (
	"sync"
	"time"

	"photostore/internal/base/average"
)

const (
	// A disk whose queue time is below minBusyQueueTime is sometimes idle. A longer queue adds little throughput.
	minBusyQueueTime = 12 * time.Millisecond
	// maxBoundDivisor leaves a call 83 ms of linkWindow.
	maxBoundDivisor = 6
	// saturatedQueueTime yields maxBoundDivisor.
	saturatedQueueTime = maxBoundDivisor * minBusyQueueTime
	// fullLogQueueTime stands for a full upload log. With fewer writes in flight, one such log would hold them all.
	fullLogQueueTime = 3 * minBusyQueueTime
	// These are the weights of one answer's queue time, and of one window's bytes.
	queueTimeWeight, usualBytesWeight = 1.0 / 32, 1.0 / 2
	// After maxStarvedWindowCount windows in a row with under half of the usual bytes, the bound is not lowered for
	// suspendedWindowCount windows.
	maxStarvedWindowCount, suspendedWindowCount = 6, 8
)

// overloadBound lowers the bytes in flight of one direction while the gateway refuses transfers and the disks have
// queues. The regular bound lets a call take linkWindow, which absorbs a burst. During an overload that only delays
// every admitted transfer. journal/disk-overload.md has the measurements.
//
// It divides the bytes of a window from before the overload by the disks' queue time, in units of minBusyQueueTime. A
// saturated link or a distant node causes no queue at a disk, and so keeps the regular bound.
//
// A gateway that refuses nothing can keep the same disks busy. A lower bound then only gives it this gateway's share,
// so a lasting loss of throughput suspends the reduction.
//
// The zero value is ready, and it is safe for concurrent use.
type overloadBound struct {
	mutex sync.Mutex
	// queueTime is the mean of the answers since the overload began.
	queueTime time.Duration
	// usualBytes is the mean of the recent windows that had the regular bound.
	usualBytes                   int64
	starvedCount, suspendedCount int
}

func (b *overloadBound) recordQueueTime(queueTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queueTime = average.Move(b.queueTime, min(queueTime, 2*saturatedQueueTime), queueTimeWeight)
}

// endWindow takes the bytes that the direction has carried in linkWindow.
func (b *overloadBound) endWindow(carriedBytes int64, isOverloaded bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !isOverloaded {
		b.queueTime = 0
	}
	switch {
	case b.computeDivisor() == 1:
		b.usualBytes = average.Move(b.usualBytes, carriedBytes, usualBytesWeight)
		b.starvedCount, b.suspendedCount = 0, max(b.suspendedCount-1, 0)
	case carriedBytes >= b.usualBytes/2:
		b.starvedCount = 0
	default:
		if b.starvedCount++; b.starvedCount == maxStarvedWindowCount {
			b.suspendedCount = suspendedWindowCount
		}
	}
}

// computeDivisor requires mutex.
func (b *overloadBound) computeDivisor() float64 {
	if b.suspendedCount > 0 {
		return 1
	}
	return min(max(float64(b.queueTime)/float64(minBusyQueueTime), 1), maxBoundDivisor)
}

// lowerBound returns the bound during an overload, which is positive and at most regularBytes.
func (b *overloadBound) lowerBound(regularBytes int64) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	divisor := b.computeDivisor()
	if divisor == 1 {
		return regularBytes
	}
	return min(max(int64(float64(b.usualBytes)/divisor), minCallBytes), regularBytes)
}
