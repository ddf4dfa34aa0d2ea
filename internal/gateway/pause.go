package gateway

import (
	"sync"
	"time"

	"photostore/internal/cluster/metaclient"
)

const (
	// minStall is the shortest time without progress of the process that counts as a delay of the
	// requests. It is twice the interval at which the server records progress.
	minStall = 100 * time.Millisecond
	// minPause is the shortest stall that gives metaclient.ErrPaused.
	minPause = 2 * time.Second
	// backlogWindow is how long after a stall a request may come from a socket buffer.
	backlogWindow = 250 * time.Millisecond
)

// pauseHistory summarizes the stalls of the process up to some instant.
type pauseHistory struct {
	// pauseCount counts the stalls of at least minPause, the last of which ended at resumedAt.
	pauseCount int
	resumedAt  uptime
	// stallTime is the total length of all stalls.
	stallTime time.Duration
	// stallStart and stallEnd enclose the last series of stalls with gaps below backlogWindow.
	stallStart, stallEnd uptime
}

func (h *pauseHistory) hasStallBacklog(now uptime) bool {
	return h.stallTime > 0 && now < h.stallEnd+backlogWindow
}

// pauseDetector finds the requests that waited while the process was stopped (invariant I6).
// Their clients may have given up without a trace on the socket, as they do behind a proxy.
//
// The monitor's ticks and the mutations themselves count as progress, so the outcome does not
// depend on which goroutine runs first after a pause, and a busy process does not look paused.
// journal/pause-detection.md has the alternatives.
type pauseDetector struct {
	mutex      sync.Mutex
	progressAt uptime
	history    pauseHistory
}

// recordProgress returns the stalls up to now.
func (d *pauseDetector) recordProgress(now uptime) pauseHistory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	gap := now - d.progressAt
	if gap >= minStall {
		if !d.history.hasStallBacklog(d.progressAt) {
			d.history.stallStart = d.progressAt
		}
		d.history.stallEnd = now
		d.history.stallTime += gap
	}
	if gap >= minPause {
		d.history.pauseCount++
		d.history.resumedAt = now
	}
	d.progressAt = max(d.progressAt, now)
	return d.history
}

// beginRequest returns the history up to now, whose pauseCount omits a pause that the request may
// have waited for. maxAge bounds the time that the request has spent in the kernel.
func (d *pauseDetector) beginRequest(now uptime, maxAge time.Duration) pauseHistory {
	history := d.recordProgress(now)
	hasBacklog := history.pauseCount > 0 && now < history.resumedAt+backlogWindow
	if hasBacklog && maxAge >= minPause {
		history.pauseCount--
	}
	return history
}

// checkRequest takes the result of beginRequest.
func (d *pauseDetector) checkRequest(earlier pauseHistory, now uptime) error {
	if d.recordProgress(now).pauseCount != earlier.pauseCount {
		return metaclient.ErrPaused
	}
	return nil
}
