package blobstore

import "time"

const (
	// An fsync costs far more CPU than a small record, so overlapping small writes share one in each
	// commitInterval. journal/segment-writes.md has the measurements.
	commitInterval = time.Millisecond
	// busyCommitInterval applies above busyWritesPerSecond, up to busyBatchBytes. Clients that wait for
	// their answers send less as the interval grows, so it cannot hold a store below that rate.
	busyCommitInterval  = 5 * time.Millisecond
	busyWritesPerSecond = 5000
	busyBatchBytes      = 1 << 20
	// rateWindow is the period over which the rate of writes is measured.
	rateWindow = 50 * time.Millisecond
)

type queueSize struct{ count, bytes int }

// commitPacer spaces the commits of small writes. It performs no I/O and reads no clock.
type commitPacer struct {
	windowStart      time.Time
	windowWriteCount int
	isBusy           bool
}

// computeInterval returns the least time from the start of a commit to the start of the next. It is
// zero for a single writer, and for large writes, whose limit is the disk's bandwidth.
func (p *commitPacer) computeInterval(startTime time.Time, batch, backlog queueSize) time.Duration {
	p.windowWriteCount += batch.count
	if elapsed := startTime.Sub(p.windowStart); elapsed >= rateWindow {
		writesPerSecond := float64(p.windowWriteCount) / elapsed.Seconds()
		*p = commitPacer{windowStart: startTime, isBusy: writesPerSecond >= busyWritesPerSecond}
	}
	switch totalBytes := batch.bytes + backlog.bytes; {
	case batch.count+backlog.count <= 1:
		return 0
	case p.isBusy && totalBytes < busyBatchBytes:
		return busyCommitInterval
	case totalBytes < minDirectBytes:
		return commitInterval
	}
	return 0
}
