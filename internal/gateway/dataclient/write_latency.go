package dataclient

import (
	"sync/atomic"
	"time"

	"photostore/internal/base/average"
)

// writeLatencySmoothing is the reciprocal of a sample's weight in a writeLatency.
const writeLatencySmoothing = 4

// writeLatency predicts the latency of one node's next write from the number of its pending writes. A limit
// on the prediction therefore gives a slow disk as many concurrent writes as it can finish within the limit.
// Its times are values of Client.getTime. It is safe for concurrent use, although a race may lose a sample.
type writeLatency struct {
	// timePerWrite counts the fixed cost of a commit as saturatedQueueLength writes.
	timePerWrite, expiresAt atomic.Int64
}

// addSample takes the latency of a write that began behind pendingCount others.
func (w *writeLatency) addSample(now, latency time.Duration, pendingCount int32) {
	timePerWrite := int64(latency) / int64(pendingCount+saturatedQueueLength)
	if int64(now) < w.expiresAt.Load() {
		timePerWrite = average.Move(w.timePerWrite.Load(), timePerWrite, 1.0/writeLatencySmoothing)
	}
	w.timePerWrite.Store(timePerWrite)
	w.expiresAt.Store(int64(now + min(latePenaltyFactor*latency, maxLatePenalty)))
}

// predictLatency returns zero for an idle node whose samples have expired, so one write at a time probes it.
func (w *writeLatency) predictLatency(now time.Duration, pendingCount int32) time.Duration {
	if pendingCount == 0 && int64(now) >= w.expiresAt.Load() {
		return 0
	}
	return time.Duration(w.timePerWrite.Load() * int64(pendingCount+saturatedQueueLength))
}
