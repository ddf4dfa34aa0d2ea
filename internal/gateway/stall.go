package gateway

import "time"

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
