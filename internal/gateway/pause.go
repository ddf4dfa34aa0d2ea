package gateway

import (
	"errors"
	"sync"
	"time"

	"photostore/internal/base/suspend"
	"photostore/internal/cluster/metaclient"
)

// minPause is the shortest time without progress of the process that gives metaclient.ErrPaused.
const minPause = 2 * time.Second

var errSuspended = errors.New("the gateway's host was suspended while the request was waiting")

// pauseDetector finds the requests that waited while the process was stopped or its host was suspended
// (invariant I6). Their clients may have given up without a trace on the socket, as they do behind a proxy.
//
// The monitor's ticks and the mutations themselves count as progress, so the outcome does not
// depend on which goroutine runs first after a pause, and a busy process does not look paused.
// journal/pause-detection.md has the alternatives.
type pauseDetector struct {
	// measureSuspendedTime is suspend.MeasureTotal.
	measureSuspendedTime func() time.Duration

	mutex         sync.Mutex
	progressAt    uptime
	suspendedTime time.Duration
	ends          pauseEnds
}

// pauseEnds has the instants at which the last pause and the last suspension were detected.
type pauseEnds struct{ pause, suspension uptime }

func (d *pauseDetector) recordProgress(now uptime) pauseEnds {
	suspendedTime := d.measureSuspendedTime()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now-d.progressAt >= minPause {
		d.ends.pause = now
	}
	d.progressAt = max(d.progressAt, now)
	if suspendedTime > d.suspendedTime+suspend.Resolution {
		d.suspendedTime, d.ends.suspension = suspendedTime, d.progressAt
	}
	return d.ends
}

// checkRequest takes a request that arrived no earlier than earliestArrival, and whose header was read at
// startedAt. The uptime stops during a suspension, so no deadline can account for one.
func (d *pauseDetector) checkRequest(earliestArrival, startedAt, now uptime) error {
	switch ends := d.recordProgress(now); {
	case ends.suspension > 0 && earliestArrival <= ends.suspension:
		return errSuspended
	case ends.pause > 0 && (startedAt < ends.pause || earliestArrival+minPause <= ends.pause):
		return metaclient.ErrPaused
	}
	return nil
}
