package dataclient

import (
	"sync/atomic"
	"time"
)

// diskQueue is what the gateway knows about the queue of a node's disk. Its times are values of
// Client.getTime. It is safe for concurrent use, although a race may mix two reports.
type diskQueue struct {
	// queueTime is from the node's latest answer, which arrived at reportedAt.
	queueTime, reportedAt atomic.Int64
	// lateReadStartedAt is zero unless a late read is unanswered.
	lateReadStartedAt atomic.Int64
}

func (q *diskQueue) recordReport(now, queueTime time.Duration) {
	if queueTime != 0 || q.queueTime.Load() != 0 {
		q.queueTime.Store(int64(queueTime))
		q.reportedAt.Store(int64(now))
	}
}

// estimateQueueTime assumes that no request has joined the queue since the report. A read can afford that
// optimism, because a redirect corrects it.
func (q *diskQueue) estimateQueueTime(now time.Duration) time.Duration {
	return max(time.Duration(q.reportedAt.Load()+q.queueTime.Load())-now, 0)
}

// isInShortDiskQueue reports whether a read has probably missed a flash cache, and waits for a disk that works. The
// usual latency is mostly that of hits, so such a read looks late. A hedge would finish later, and cost a second seek.
// A node that has stopped reports nothing, and a stalled disk a growing queue, so neither passes for long. The reported
// queue ends a little before the read does, so a recent answer counts too.
func (c *nodeCall) isInShortDiskQueue(now time.Duration) bool {
	queueTime := c.health.disk.estimateQueueTime(now)
	succeededAt := time.Duration(c.health.succeededAt.Load())
	isWorking := queueTime > 0 || (succeededAt > c.startedAt && now-succeededAt < c.lateDelay)
	return c.node.HasFlash && !c.isFinished() && isWorking && now-c.startedAt+queueTime < minHungDelay
}

// mayExceed is the pessimistic test for a write, which cannot be redirected. It trusts a report for
// latePenaltyFactor times its length. It also counts the age of a late read, because a frozen node reports
// nothing, and reads are both more frequent and late sooner than writes.
func (q *diskQueue) mayExceed(now, limit time.Duration) bool {
	if startedAt := time.Duration(q.lateReadStartedAt.Load()); startedAt != 0 && now-startedAt > limit {
		return true
	}
	queueTime := time.Duration(q.queueTime.Load())
	age := now - time.Duration(q.reportedAt.Load())
	return queueTime > limit && age < min(latePenaltyFactor*queueTime, maxLatePenalty)
}
