package replica

import (
	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/model"
)

const (
	// stallTicks is how long a pending append or apply may make no progress on a healthy disk.
	stallTicks = 3 * ticksPerSecond / 2
	// diskReportTicks is how long a silent member's report of a low disk stays in force.
	diskReportTicks = 5 * reportTicks
)

type healthState struct {
	isDiskLow bool
	isCorrupt bool
	checksums checksumState
}

// taskQueue tracks the tasks that Storage has not completed.
type taskQueue struct {
	count int
	// idleTicks is the time since the last completion, while count is not zero.
	idleTicks int
	// requiredIndex is a log index that covers the tasks in progress. overtakenTicks, unless zero, is
	// the value of idleTicks at which a leader first saw that its successor had reached that index.
	requiredIndex  uint64
	overtakenTicks int
	// previousSlowTicks is countSlowTicks for the last write of entries. Two slow ones in a row count as one stall.
	previousSlowTicks int
}

// tick takes the highest log index that a task in the queue can hold.
func (q *taskQueue) tick(highestIndex uint64) {
	if q.count == 0 {
		return
	}
	if q.idleTicks == 0 {
		q.requiredIndex = highestIndex
	}
	q.idleTicks++
}

// isOvertaken reports whether the queue has stalled on work that took another member, which has
// reached otherIndex, at most half as long. Work that is slow on every member is no reason to move.
func (q *taskQueue) isOvertaken(otherIndex uint64) bool {
	if q.overtakenTicks == 0 && otherIndex >= q.requiredIndex {
		q.overtakenTicks = q.idleTicks
	}
	slowTicks := q.countSlowTicks()
	return slowTicks+min(slowTicks, q.previousSlowTicks) >= stallTicks
}

// countSlowTicks returns idleTicks, or zero unless the successor took at most half as long.
func (q *taskQueue) countSlowTicks() int {
	if q.overtakenTicks == 0 || q.idleTicks < 2*q.overtakenTicks {
		return 0
	}
	return q.idleTicks
}

// Status is a summary of one member. Two values can be compared with ==.
type Status struct {
	IsInitialized bool
	// IsLeader is set while this member leads and has applied every entry of earlier terms.
	IsLeader bool
	// Leader and LeaderName are the leader's address and name, or empty.
	Leader, LeaderName string
	Term               uint64
	// Witness is the last applied entry.
	Witness         model.Witness
	MembershipIndex uint64
	// IsSyncingMembership is set on a leader until a majority of the voters has synced the commit of MembershipIndex.
	IsSyncingMembership bool
	// LowDiskMember names a member whose disk is nearly full, or is empty.
	LowDiskMember string
	// HasDiverged is set if a peer's state differed from this member's at the last comparison.
	HasDiverged  bool
	InstallCount int
	LearnerCount int
	// LeaderChangeCount is the number of times that this process has learned of a leader.
	LeaderChangeCount                        int
	IsFenced, IsCorrupt, DiffersFromMajority bool
	// OutvotedMember names a member whose state has differed from the majority's, or is empty. Either may be wrong,
	// so no client may be answered until an operator has removed or emptied that member.
	OutvotedMember string
	// QuorumReadID is the Raft ID while this member answers quorum reads, and otherwise zero.
	QuorumReadID uint64
	// HasElectedLeader means that this member has voted for Leader in Term.
	HasElectedLeader bool
}

// GroupStatus adds the member list to a Status.
type GroupStatus struct {
	Status
	// Members holds the addresses of all members, and Voters those that are no learners. Neither may be modified.
	Members, Voters []string
}

// CountVoters returns the number of members that are no learners.
func (s GroupStatus) CountVoters() int { return len(s.Voters) }

// GetGroupStatus is GetStatus with the member list. It reuses that of previous, which may be zero, if it can.
func (c *Core) GetGroupStatus(previous GroupStatus) GroupStatus {
	status := GroupStatus{Status: c.GetStatus()}
	if status.MembershipIndex == previous.MembershipIndex && status.Witness.Group == previous.Witness.Group {
		status.Members, status.Voters = previous.Members, previous.Voters
		return status
	}
	for _, member := range c.record.Members {
		status.Members = append(status.Members, member.Address)
		if !member.IsLearner {
			status.Voters = append(status.Voters, member.Address)
		}
	}
	return status
}

// GetStatus returns the current summary.
func (c *Core) GetStatus() Status {
	checksums, applied := &c.health.checksums, c.record.Applied
	isContradicted := checksums.divergedIndex != 0 && checksums.divergedIndex == checksums.last.Index
	return Status{
		IsInitialized: c.record.Group != 0,
		IsLeader:      c.isEstablishedLeader() && !c.state.DiffersFromMajority,
		Leader:        c.getAddress(c.leader),
		LeaderName:    c.getMemberName(c.leader),
		Term:          c.state.Term,
		Witness: model.Witness{
			Group: c.record.Group, Term: applied.Term, Index: model.LogIndex(applied.Index),
		},
		MembershipIndex:     c.record.MembershipIndex,
		IsSyncingMembership: c.proposals.membershipSyncIndex > applied.Index,
		LowDiskMember:       c.findLowDiskMember(),
		HasDiverged:         isContradicted || c.state.DiffersFromMajority,
		LeaderChangeCount:   c.election.leaderChangeCount,
		QuorumReadID:        c.getQuorumReadID(),
		HasElectedLeader:    c.leader != raft.None && c.state.Vote == c.leader,
		IsFenced:            c.state.Fence.IsSet(),
		IsCorrupt:           c.health.isCorrupt,
		DiffersFromMajority: c.state.DiffersFromMajority,
		OutvotedMember:      c.getMemberName(c.state.OutvotedID),
		InstallCount:        c.snapshot.installCount,
		LearnerCount:        len(c.record.Members) - countVoters(c.record.Members),
	}
}

// GetMembers returns the applied member list, which the caller must not modify.
func (c *Core) GetMembers() []model.Member { return c.record.Members }

// checkServing returns the reason why this member answers no read, or nil.
func (c *Core) checkServing() error {
	var reason string
	switch {
	case c.state.Fence.IsSet():
		return c.newFencedError()
	case c.state.DiffersFromMajority:
		reason = "has an index that differs from the majority's, or with which no majority agrees"
	case c.health.isCorrupt && c.leader != c.state.ID:
		reason = "has a corrupt index"
	case c.record.Group == 0:
		reason = "is empty: it waits for its group, for 'photostore restore' if that is lost, " +
			"or for 'photostore init' if the cluster is new"
	case c.recovery.isVerifying:
		reason = "has just started and is comparing its log with the other members"
	case !isVoter(c.record.Members, c.state.ID) || c.snapshot.isFetching:
		reason = "is catching up, or was removed from the metadata group"
	default:
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "metadata node %s %s", c.config.Name, reason)
}

func (c *Core) isStalled() bool {
	return max(c.appends.idleTicks, c.applies.idleTicks) >= stallTicks
}

// transferIfUnhealthy replaces a leader that Raft would keep, because heartbeats need no disk.
func (c *Core) transferIfUnhealthy() {
	isWaiting := max(c.appends.idleTicks, c.applies.idleTicks) > 1
	isIndexInvalid := c.health.isCorrupt || c.state.DiffersFromMajority
	if (!isWaiting && !isIndexInvalid) || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	successor, matchIndex := c.chooseSuccessor("")
	if successor == raft.None {
		return
	}
	isAppendOvertaken := c.appends.isOvertaken(matchIndex)
	isApplyOvertaken := c.applies.isOvertaken(c.getPeer(successor).report.Applied.Index)
	isUnhealthy := isAppendOvertaken || isApplyOvertaken || isIndexInvalid
	if !isUnhealthy || matchIndex < c.state.Commit {
		return
	}
	c.config.Logger.Warn("the disk has stalled or the index is invalid; transferring leadership",
		"successor", c.getMemberName(successor), "is_index_invalid", isIndexInvalid)
	c.node.TransferLeader(successor)
	c.collectReady()
}

// ReportCorruption records that a file of the state machine has failed a verification. That lasts
// until a snapshot replaces the state, or the process ends.
func (c *Core) ReportCorruption() { c.health.isCorrupt = true }

// chooseDiscardedMember returns the ID of a member with a corrupt index, if this member leads and
// the other voters with an intact index are a reachable majority. Otherwise it returns zero.
func (c *Core) chooseDiscardedMember() (id uint64) {
	if !c.isEstablishedLeader() || c.health.isCorrupt {
		return raft.None
	}
	intactCount := 1
	for _, member := range c.record.Members {
		switch peer := c.peers[member.ID]; {
		case member.ID == c.state.ID || peer == nil || !c.isReachable(member.ID) || peer.report.ID != member.ID:
		case member.IsLearner:
			// It is about to vote, and may be the member that was discarded last.
			return raft.None
		case peer.report.IsCorrupt:
			id = member.ID
		default:
			intactCount++
		}
	}
	if intactCount <= countVoters(c.record.Members)/2 {
		return raft.None
	}
	return id
}

// SetDiskLow records whether this member's disk is nearly full.
func (c *Core) SetDiskLow(isLow bool) { c.health.isDiskLow = isLow }

func (c *Core) findLowDiskMember() string {
	if c.health.isDiskLow {
		return c.config.Name
	}
	for _, member := range c.record.Members {
		// No commit waits for a learner.
		peer := c.peers[member.ID]
		if !member.IsLearner && peer != nil && peer.report.IsDiskLow && c.now-peer.reportedAt < diskReportTicks {
			return member.Name
		}
	}
	return ""
}
