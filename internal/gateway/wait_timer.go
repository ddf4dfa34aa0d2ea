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
