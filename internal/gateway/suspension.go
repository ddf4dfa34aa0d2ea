package gateway

import (
	"errors"
	"sync"
	"time"

	"photostore/internal/base/suspend"
)

var errSuspended = errors.New("the gateway's host was suspended while the request was waiting")

// suspensionDetector finds the requests that waited while the host was suspended (invariant I6). Their clients
// may have given up without a trace on the socket. The uptime stops during a suspension, so no deadline can
// account for one.
type suspensionDetector struct {
	// measureSuspendedTime is suspend.MeasureTotal.
	measureSuspendedTime func() time.Duration

	mutex         sync.Mutex
	checkedAt     uptime
	suspendedTime time.Duration
	// detectedAt is zero until the first suspension.
	detectedAt uptime
}

// detectSuspension returns the instant at which the last suspension was detected, or zero.
func (d *suspensionDetector) detectSuspension(now uptime) uptime {
	suspendedTime := d.measureSuspendedTime()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkedAt = max(d.checkedAt, now)
	if suspendedTime > d.suspendedTime+suspend.Resolution {
		d.suspendedTime, d.detectedAt = suspendedTime, d.checkedAt
	}
	return d.detectedAt
}

// checkRequest takes a request that arrived no earlier than earliestArrival.
func (d *suspensionDetector) checkRequest(earliestArrival, now uptime) error {
	if detectedAt := d.detectSuspension(now); detectedAt > 0 && earliestArrival <= detectedAt {
		return errSuspended
	}
	return nil
}
