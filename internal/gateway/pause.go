package gateway

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// minPause is the shortest gap between two ticks of the monitor that counts as a pause.
	minPause = 2 * time.Second
	// backlogWindow is how long after a pause a request may come from a socket buffer.
	backlogWindow = 250 * time.Millisecond
)

var errPaused = errors.New("the gateway was paused while the request was waiting")

// pauseDetector finds the requests that waited while the process was stopped (invariant I6).
// Their clients may have given up without a trace on the socket: behind a proxy, or because the
// FIN is still to be retransmitted to a resumed virtual machine.
type pauseDetector struct {
	lastTick     atomic.Int64
	suspectUntil atomic.Int64
}

func (d *pauseDetector) recordTick(now uptime) {
	if now-uptime(d.lastTick.Load()) >= minPause {
		d.suspectUntil.Store(int64(now + backlogWindow))
	}
	d.lastTick.Store(int64(now))
}

// checkRequest does not depend on whether the monitor has run since the process resumed.
func (d *pauseDetector) checkRequest(startedAt, now uptime) error {
	if now-uptime(d.lastTick.Load()) >= minPause || startedAt < uptime(d.suspectUntil.Load()) {
		return errPaused
	}
	return nil
}
