package gateway

import (
	"sync/atomic"
	"time"

	"photostore/internal/gateway/spool"
)

// uptime is a monotonic instant that fits an atomic integer: the time since a clock's origin.
type uptime = time.Duration

type clock struct{ origin time.Time }

func (c clock) getUptime() uptime { return time.Since(c.origin) }

// waitTimer measures how long the gateway has waited for a client's latest spool.ProgressSize bytes
// in one direction. Time that the gateway spends on anything else does not count. Only getWait may
// be called from another goroutine.
type waitTimer struct {
	// waitingSince is zero between waits. It is backdated by earlierWaits.
	waitingSince atomic.Int64
	earlierWaits time.Duration
	byteCount    int
}

func (t *waitTimer) beginWait(now uptime) { t.waitingSince.Store(max(1, int64(now-t.earlierWaits))) }

// endWait returns what getWait would have returned just before.
func (t *waitTimer) endWait(now uptime, byteCount int) (wait time.Duration) {
	wait = now - uptime(t.waitingSince.Swap(0))
	t.earlierWaits, t.byteCount = wait, t.byteCount+byteCount
	if t.byteCount >= spool.ProgressSize {
		t.earlierWaits, t.byteCount = 0, 0
	}
	return wait
}

func (t *waitTimer) resetWait() {
	t.waitingSince.Store(0)
	t.earlierWaits, t.byteCount = 0, 0
}

// getWait returns zero unless the gateway is waiting now.
func (t *waitTimer) getWait(now uptime) time.Duration {
	since := t.waitingSince.Load()
	if since == 0 {
		return 0
	}
	return now - uptime(since)
}

// A transfer has stalled if it moves less than minTransferRate bytes a second for progressInterval.
// That rate is a tenth of the slowest mobile networks, and the interval outlasts a cell handover.
const (
	minTransferRate  = 1 << 10
	progressInterval = 5 * time.Second
)

// stallDetector tells a slow transfer from one that has stopped, or that only keeps its timeout from expiring.
type stallDetector struct {
	sampledAt uptime
	byteCount uint64
	isStalled bool
}

// checkStalled takes the result of waitTimer.getWait. countBytes returns the connection's total in both
// directions, and is called at most once in progressInterval during one wait.
func (d *stallDetector) checkStalled(now uptime, wait time.Duration, countBytes func() uint64) bool {
	elapsed := now - d.sampledAt
	isNewWait := elapsed > wait
	if isNewWait || elapsed >= progressInterval {
		byteCount := countBytes()
		isStalled := !isNewWait && float64(byteCount-d.byteCount) < minTransferRate*elapsed.Seconds()
		*d = stallDetector{sampledAt: now, byteCount: byteCount, isStalled: isStalled}
	}
	return d.isStalled
}
