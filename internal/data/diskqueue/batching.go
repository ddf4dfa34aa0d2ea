package diskqueue

import "time"

const (
	// runTime is the transfer time of one piece of a background read, and so about the longest wait that
	// the piece causes a client's read.
	runTime = 16 * time.Millisecond
	// commitLatencyGoal is the time within which a client's write should be durable, apart from
	// the reads that overtake it.
	commitLatencyGoal = 130 * time.Millisecond
	// A write that comes maxSlotIdleTime after the last commit would probably wait for its slot's end alone.
	maxSlotIdleTime = 500 * time.Millisecond
	// The writes of a slot go to the disk before its end once their transfer takes minEarlyWriteTime. That costs a
	// seek, and shortens the longest commits.
	minEarlyWriteTime = 20 * time.Millisecond
	// The other large writes of a slot start earlyWriteMargin before they would end with it, which covers one read.
	earlyWriteMargin = 8 * time.Millisecond
	// commitSpacing times the fixed cost of a commit is the interval between commits on a disk that
	// is busy with other work. The interval shrinks with that work, to zero on an idle disk.
	commitSpacing = 30
	// copyingCommitSpacing is its lower bound while background writes wait, as on a disk that has just joined.
	copyingCommitSpacing = 5
	// A commit takes further writes for up to commitDurationFactor times its fixed cost.
	commitDurationFactor = 2
)

// MaxRunBytes bounds the result of GetRunBytes, and so the memory of a piece.
const MaxRunBytes = 8 << 20

// GetRunBytes returns the size of the pieces into which a background read is cut.
func (s *Scheduler) GetRunBytes() int64 {
	const minRunBytes = 256 << 10
	model := &s.models[Read]
	// A piece takes at least as long as its positioning, or a slow disk would mostly seek.
	return min(max(model.estimateBytes(max(runTime, model.estimateCost(0))), minRunBytes), MaxRunBytes)
}

// GetSeekBytes returns the bytes that the disk reads in the time of a seek.
func (s *Scheduler) GetSeekBytes() int64 {
	return min(s.models[Read].estimateBytes(s.EstimateCost(Read, 0)), MaxRunBytes/2)
}

// CommitBacklog describes the writes that wait for a commit.
type CommitBacklog struct {
	ClientBytes, BackgroundBytes int64
	// HasUnsyncedClients means that further writes of clients are on the disk, and wait for this commit's fsync.
	HasUnsyncedClients bool
	// ClientWaitTime is the age of the oldest client write, and IdleTime the time since the last commit began.
	ClientWaitTime, IdleTime time.Duration
	// HasSlot means that the gateways send further writes for SlotTime, and then none for a while.
	HasSlot  bool
	SlotTime time.Duration
	// HasLargeRecord means that the clients' writes of a slot need a direct write in any case.
	HasLargeRecord bool
}

// CommitPlan is the decision on the next commit.
type CommitPlan struct {
	// Delay is the time after which to plan again. The commit starts now unless Delay is positive.
	Delay time.Duration
	// EarlyBytes bounds the background writes that the disk has time for now, before the commit is due.
	EarlyBytes int64
	// WritesClientsEarly means that the clients' writes go to the disk now, and only their fsync waits.
	WritesClientsEarly bool
	// UsesSlot means that the commit waits for the end of a slot, and EndsSlot that it is due for that reason.
	UsesSlot, EndsSlot bool
	// MaxBackgroundBytes bounds those that join a commit that is due.
	MaxBackgroundBytes int64
	// MaxDuration is the time after which the commit starts no further write, and syncs.
	MaxDuration time.Duration
}

// PlanCommit trades the latency of writes for disk time: each commit costs a seek and a flush, whatever its size.
func (s *Scheduler) PlanCommit(now time.Duration, backlog CommitBacklog) CommitPlan {
	shares := s.GetUtilization(now)
	fixedCost := s.EstimateCost(Write, 0) + s.EstimateCost(Sync, 0)
	// Saved time is worth most near saturation, and nothing if only commits use the disk.
	busyShare := shares.GetTotal()
	interval := scaleDuration(fixedCost, commitSpacing*(busyShare-shares[Commit])*busyShare*busyShare)
	if backlog.BackgroundBytes > 0 {
		interval = max(interval, copyingCommitSpacing*fixedCost)
	}
	if s.commitsAtOnce && (backlog.ClientBytes > 0 || backlog.HasUnsyncedClients) {
		interval = 0
	}
	// Writes that have waited for their commit have no time left for later ones.
	plan := CommitPlan{MaxDuration: max(commitDurationFactor*fixedCost-interval, fixedCost)}
	plan.Delay = min(interval, 2*commitLatencyGoal) - backlog.IdleTime
	if s.excessLoggedBytes > 0 && backlog.ClientBytes == 0 && !backlog.HasUnsyncedClients {
		plan.Delay = maxUnsyncedTime - backlog.IdleTime // The upload log needs an fsync soon in any case.
	}
	// A batch ends with the record that reaches its limit, which about doubles it.
	pieceBytes := s.models[Write].estimateBytes(runTime/2) + 1
	plan.MaxBackgroundBytes = pieceBytes
	if backlog.ClientBytes > 0 || backlog.HasUnsyncedClients {
		cost := s.EstimateCost(Write, backlog.ClientBytes) + s.EstimateCost(Sync, 0)
		plan.Delay = min(plan.Delay, commitLatencyGoal-cost-backlog.ClientWaitTime)
		if backlog.HasSlot && backlog.IdleTime < maxSlotIdleTime {
			s.planSlot(&plan, backlog)
		}
		plan.MaxBackgroundBytes = min(pieceBytes/2, 2*pieceBytes-backlog.ClientBytes)
	}
	switch readTime := s.waiting[ClientRead].cost; {
	case plan.Delay < negligibleDelay:
		plan.Delay = 0
	case backlog.BackgroundBytes == 0:
	case readTime > 0:
		plan.Delay = min(plan.Delay, max(readTime, negligibleDelay))
	default:
		plan.EarlyBytes = pieceBytes
	}
	s.isCommitDelayed = plan.Delay > 0
	return plan
}

// planSlot starts the writes so early that only their fsync follows the slot's end.
func (s *Scheduler) planSlot(plan *CommitPlan, backlog CommitBacklog) {
	plan.UsesSlot, plan.EndsSlot = true, backlog.SlotTime < negligibleDelay
	plan.Delay = min(backlog.SlotTime, commitLatencyGoal-backlog.ClientWaitTime)
	plan.WritesClientsEarly = s.models[Write].estimateTransferTime(backlog.ClientBytes) >= minEarlyWriteTime
	if backlog.HasLargeRecord || (backlog.HasUnsyncedClients && backlog.ClientBytes > 0) {
		delay := plan.Delay - s.EstimateCost(Write, backlog.ClientBytes) - earlyWriteMargin
		if delay < negligibleDelay {
			plan.WritesClientsEarly = true
		} else {
			plan.Delay = delay
		}
	}
}

// isSeekBound reports whether commits are so slow, and other work so frequent, that fewer commits are worth a wait.
func (s *Scheduler) isSeekBound() bool {
	const minOtherShare = 0.25
	return s.load.shares.GetTotal()-s.load.shares[Commit] >= minOtherShare && s.hasSlowCommits()
}

// EstimateCommitTime returns the duration of a commit that shares the disk with a backlog of reads.
func (s *Scheduler) EstimateCommitTime(bytes int64) time.Duration {
	return floorDivisors[Commit] * (s.EstimateCost(Write, bytes) + s.EstimateCost(Sync, 0))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
