package replica

import (
	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/wire"
)

const (
	// checksumIntervalTicks is the running time between two comparisons of the members' states.
	// Each one reads the whole state on every member. raftlog.State counts it across restarts.
	checksumIntervalTicks = 24 * 3600 * ticksPerSecond
	// checksumRetryTicks is the time between two requests of one process.
	checksumRetryTicks = 3600 * ticksPerSecond
)

type checksumState struct {
	last wire.StateChecksum
	// majority is the newest checksum that a majority of the voters is known to have computed.
	majority wire.StateChecksum
	// startedIndex is the index of the last ChecksumTask.
	startedIndex uint64
	// divergedIndex is the index of the last checksum that a peer contradicted.
	divergedIndex uint64
	// disputedIndex is MemberReport.DisputedIndex.
	disputedIndex uint64
	// retryAt is the value of Core.now before which no checksum is scheduled.
	retryAt int
}

func (s *checksumState) isComputing() bool { return s.startedIndex > s.last.Index }

// RequestChecksum appends an entry at which every member computes the checksum of its state.
func (c *Core) RequestChecksum(done ProposalCallback) { c.queueEntry([]byte{entryKindChecksum}, done) }

func (c *Core) scheduleChecksum() {
	checksums := &c.health.checksums
	if c.state.TicksSinceChecksum >= checksumIntervalTicks && c.now >= checksums.retryAt && !checksums.isComputing() {
		checksums.retryAt = c.now + checksumRetryTicks
		c.RequestChecksum(ignoreResult)
	}
}

// CompleteChecksum takes the result of a ChecksumTask.
func (c *Core) CompleteChecksum(checksum wire.StateChecksum) {
	if checksum.Index > c.health.checksums.last.Index {
		c.health.checksums.last, c.state.TicksSinceChecksum = checksum, 0
		if checksum.IsUnreadable && !c.health.isCorrupt {
			// A verification that could not run is repeated after checksumRetryTicks.
			c.state.TicksSinceChecksum = checksumIntervalTicks - checksumRetryTicks
		}
		c.compareWithMajority()
	}
}

// hasDiverged reports whether the sender of report differs from the majority or, if no majority
// agrees at the index of its checksum, from this member.
func (c *Core) hasDiverged(report wire.MemberReport) bool {
	checksums := &c.health.checksums
	hasMajority := checksums.majority.Index == report.Checksum.Index
	return c.differsFromMajority(report) || (!hasMajority && areDifferent(report.Checksum, checksums.last))
}

func (c *Core) differsFromMajority(report wire.MemberReport) bool {
	majority := c.health.checksums.majority
	hasMatched := majority.Index != 0 && report.Checksum == majority
	return areDifferent(report.Checksum, majority) || (report.DiffersFromMajority && !hasMatched)
}

func areDifferent(first, second wire.StateChecksum) bool {
	return first.Index == second.Index && first.Value != second.Value && !first.IsUnreadable && !second.IsUnreadable
}

func (c *Core) compareChecksum(report wire.MemberReport) {
	checksums := &c.health.checksums
	if areDifferent(report.Checksum, checksums.last) && checksums.divergedIndex != report.Checksum.Index {
		checksums.divergedIndex = report.Checksum.Index
		c.config.Logger.Error("the index differs between two members; see 'photostore member list'",
			"member", report.Name, "index", report.Checksum.Index,
			"checksum", checksums.last.Value, "member_checksum", report.Checksum.Value)
	}
	if report.MajorityChecksum.Index > checksums.majority.Index {
		checksums.majority = report.MajorityChecksum
	}
	if report.Checksum.Index > checksums.majority.Index && c.isMajorityChecksum(report.Checksum) {
		checksums.majority = report.Checksum
	}
	checksums.disputedIndex = max(checksums.disputedIndex, report.DisputedIndex)
	if c.role == raft.StateLeader && !report.DiffersFromMajority && c.isDisputed(report.Checksum) {
		checksums.disputedIndex = max(checksums.disputedIndex, report.Checksum.Index)
	}
	c.storeOutvotedID(report.OutvotedID)
	for _, member := range c.record.Members {
		if areDifferent(c.getPeer(member.ID).report.Checksum, checksums.majority) {
			c.storeOutvotedID(member.ID)
		}
	}
	c.compareWithMajority()
}

// storeOutvotedID durably records id for Status.OutvotedMember, unless that names a member already.
func (c *Core) storeOutvotedID(id uint64) {
	if findMemberByID(c.record.Members, id) >= 0 && findMemberByID(c.record.Members, c.state.OutvotedID) < 0 {
		c.state.OutvotedID = id
		c.issueTask(AppendTask{mustSync: true})
	}
}

// isDisputed reports whether a voter contradicts checksum, no majority agrees at its index, and no reachable
// voter has yet to report there. A voter that is already known to differ contradicts nothing.
// Only a leader has the reports of all voters.
func (c *Core) isDisputed(checksum wire.StateChecksum) (isContradicted bool) {
	if c.health.checksums.majority.Index >= checksum.Index {
		return false
	}
	for _, member := range c.record.Members {
		report := c.getPeer(member.ID).report
		if member.ID == c.state.ID {
			own := &c.health.checksums
			report.Applied, report.Checksum, report.IsComputingChecksum = c.record.Applied, own.last, own.isComputing()
			report.DiffersFromMajority = c.state.DiffersFromMajority
		}
		isPending := report.Applied.Index < checksum.Index || report.IsComputingChecksum
		switch {
		case member.IsLearner:
		case isPending && c.isReachable(member.ID):
			return false
		case areDifferent(report.Checksum, checksum) && !report.DiffersFromMajority:
			isContradicted = true
		}
	}
	return isContradicted
}

func (c *Core) isMajorityChecksum(checksum wire.StateChecksum) bool {
	matchCount := 0
	for _, member := range c.record.Members {
		reported := c.health.checksums.last
		if member.ID != c.state.ID {
			reported = c.getPeer(member.ID).report.Checksum
		}
		if reported == checksum && !member.IsLearner {
			matchCount++
		}
	}
	return !checksum.IsUnreadable && matchCount > countVoters(c.record.Members)/2
}

// compareWithMajority durably records whether this member's state differs from the majority's.
//
// Such a member answers no read, takes no proposal and provides no snapshot. Its log is still right,
// so it stores entries and votes, and may win an election in order to pass its log to a successor.
// It keeps its state for the operator, because several members can diverge in the same way. While a
// checksum is disputed, nothing says which state is right, so each member that computed one counts as differing.
func (c *Core) compareWithMajority() {
	own, majority := c.health.checksums.last, c.health.checksums.majority
	hasVerdict := own.Index == majority.Index || own.Index == c.health.checksums.disputedIndex
	isComparable := own.Index != 0 && hasVerdict && !own.IsUnreadable
	if !isComparable || c.snapshot.isInstalling || c.state.DiffersFromMajority == (own != majority) {
		return
	}
	if own != majority {
		c.config.Logger.Error("this member's index differs from the majority's; it stops answering",
			"index", own.Index, "checksum", own.Value, "majority_checksum", majority.Value,
			"has_majority", own.Index == majority.Index)
	}
	c.storeDivergence(own != majority)
}

func (c *Core) storeDivergence(differsFromMajority bool) {
	if c.state.DiffersFromMajority != differsFromMajority {
		c.state.DiffersFromMajority = differsFromMajority
		c.issueTask(AppendTask{mustSync: true})
	}
}
