package gateway

import (
	"errors"
	"sync"
	"time"
)

const (
	// minPause is the shortest time without progress of the process that counts as a pause.
	minPause = 2 * time.Second
	// backlogWindow is how long after a pause a request may come from a socket buffer.
	backlogWindow = 250 * time.Millisecond
)

var errPaused = errors.New("the gateway was paused while the request was waiting")

// pauseDetector finds the requests that waited while the process was stopped (invariant I6).
// Their clients may have given up without a trace on the socket, as they do behind a proxy.
//
// The monitor's ticks and the mutations themselves count as progress, so the outcome does not
// depend on which goroutine runs first after a pause, and a busy process does not look paused.
// journal/pause-detection.md has the alternatives.
type pauseDetector struct {
	mutex                 sync.Mutex
	progressAt, resumedAt uptime
	pauseCount            int
}

// recordProgress returns the number of pauses so far, and whether the last one has just ended.
func (d *pauseDetector) recordProgress(now uptime) (pauseCount int, hasBacklog bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now-d.progressAt >= minPause {
		d.pauseCount, d.resumedAt = d.pauseCount+1, now
	}
	d.progressAt = max(d.progressAt, now)
	return d.pauseCount, d.pauseCount > 0 && now < d.resumedAt+backlogWindow
}

// beginRequest returns the number of pauses that ended before the request arrived. getMaxAge
// bounds the time that the request has spent in the kernel, and is called only just after a pause.
func (d *pauseDetector) beginRequest(now uptime, getMaxAge func() time.Duration) (pauseCount int) {
	pauseCount, hasBacklog := d.recordProgress(now)
	if hasBacklog && getMaxAge() >= minPause {
		return pauseCount - 1
	}
	return pauseCount
}

// checkRequest takes the result of beginRequest.
func (d *pauseDetector) checkRequest(earlierPauseCount int, now uptime) error {
	if pauseCount, _ := d.recordProgress(now); pauseCount != earlierPauseCount {
		return errPaused
	}
	return nil
}
