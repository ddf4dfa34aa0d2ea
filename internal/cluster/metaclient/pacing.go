package metaclient

// A process that is short of CPU sends fewer and larger batches.
//
// A message costs both ends a system call and a wake-up, which is more than ten lookups cost. Waiting
// for more requests saves that CPU, but is pure latency while a core is idle. So the wait follows the
// scheduling delay, which every hand-off between goroutines already suffers.
//
// For example, at a delay of 0.1 ms nothing waits. At 0.5 ms, rounds of lookups and the writes to each
// data node leave 2 ms apart, and commits 8 ms apart. If that frees the cores, the delay falls, and the
// intervals with it. journal/cpu-behind-the-gateway.md has the measurements.

import (
	"time"

	"photostore/internal/cluster/quorumread"
)

const (
	// The batch interval is batchIntervalFactor times the scheduling delay. Below minBatchInterval,
	// which is a timer's resolution, it is zero.
	batchIntervalFactor = 4
	minBatchInterval    = time.Millisecond
	maxBatchInterval    = 3 * time.Millisecond
	// commitIntervalFactor is the ratio of a commit's cost to a round's. A commit is a round trip and an
	// fsync for every member.
	commitIntervalFactor = 4
)

// SetSchedulingDelay reports how long a runnable goroutine of this process now waits for a core.
func (c *Client) SetSchedulingDelay(delay time.Duration) {
	c.transport.SetSendInterval(c.AdaptPacing(delay))
}

// AdaptPacing is the part of Client.SetSchedulingDelay for rounds and commits. It returns the batch interval.
func (c *Core) AdaptPacing(schedulingDelay time.Duration) time.Duration {
	interval := min(batchIntervalFactor*schedulingDelay, maxBatchInterval)
	if interval < minBatchInterval {
		interval = 0
	}
	c.batchInterval.Store(int64(interval))
	return interval
}

// GetCommitInterval returns the least time from a batch of commands that is not full to the next.
func (c *Core) GetCommitInterval() time.Duration { return c.getPacing().CommitInterval }

// getPacing returns the longer of the intervals that this process and the metadata nodes need.
func (c *Core) getPacing() quorumread.Pacing {
	pacing, interval := quorumread.ComputePacing(int(c.gatewayCount.Load())), time.Duration(c.batchInterval.Load())
	pacing.RoundInterval = max(pacing.RoundInterval, interval)
	pacing.CommitInterval = max(pacing.CommitInterval, commitIntervalFactor*interval)
	return pacing
}
