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
	// LowDiskMember names a member whose disk is nearly full, or is empty.
	LowDiskMember string
	// HasDiverged is set if a peer's state differed from this member's at the last comparison.
	HasDiverged  bool
	InstallCount int
	LearnerCount int
	// LeaderChangeCount is the number of times that this process has learned of a leader.
	LeaderChangeCount   int
	IsFenced, IsCorrupt bool
}

// GetStatus returns the current summary.
func (c *Core) GetStatus() Status {
	checksums := &c.health.checksums
	return Status{
		IsInitialized:     c.record.Group != 0,
		IsLeader:          c.isEstablishedLeader(),
		Leader:            c.getAddress(c.leader),
		LeaderName:        c.getMemberName(c.leader),
		Term:              c.state.Term,
		Witness:           model.Witness{Group: c.record.Group, Term: c.record.Applied.Term, Index: model.LogIndex(c.record.Applied.Index)},
		MembershipIndex:   c.record.MembershipIndex,
		LowDiskMember:     c.findLowDiskMember(),
		HasDiverged:       checksums.divergedIndex != 0 && checksums.divergedIndex == checksums.last.Index,
		LeaderChangeCount: c.election.leaderChangeCount,
		IsFenced:          c.state.Fence.IsSet(),
		IsCorrupt:         c.health.isCorrupt,
		InstallCount:      c.snapshot.installCount,
		LearnerCount:      len(c.record.Members) - countVoters(c.record.Members),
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
	case c.health.isCorrupt && c.leader != c.state.ID:
		reason = "has a corrupt index"
	case c.record.Group == 0:
		reason = "is empty: it waits for its group, or for 'photostore init' if the cluster is new"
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

// transferIfUnhealthy replaces a leader that Raft would keep, because heartbeats need no disk. It
// requires a successor that has synced the whole log, so nothing moves when all disks stall.
func (c *Core) transferIfUnhealthy() {
	isHealthy := !c.isStalled() && !c.health.isCorrupt
	if isHealthy || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	successor, matchIndex := c.chooseSuccessor("")
	requiredIndex := c.lastEntry.Index
	if c.health.isCorrupt {
		requiredIndex = c.state.Commit
	}
	if successor == raft.None || matchIndex < requiredIndex {
		return
	}
	c.config.Logger.Warn("the disk has stalled or is corrupt; transferring leadership",
		"successor", c.getMemberName(successor), "is_corrupt", c.health.isCorrupt)
	c.node.TransferLeader(successor)
	c.collectReady()
}

// ReportCorruption records that a file of the state machine has failed a verification. That lasts
// until a snapshot replaces the state, or the process ends.
func (c *Core) ReportCorruption() { c.health.isCorrupt = true }

// chooseDiscardedMember returns the ID of a member with a corrupt index, if this member leads and
// the other voters with an intact index are a reachable majority. Otherwise it returns zero.
func (c *Core) chooseDiscardedMember() (id uint64) {
	if !c.isEstablishedLeader() || c.health.isCorrupt || countVoters(c.record.Members) < len(c.record.Members) {
		return raft.None
	}
	intactCount := 1
	for _, member := range c.record.Members {
		switch peer := c.peers[member.ID]; {
		case member.ID == c.state.ID || peer == nil || !c.isReachable(member.ID) || peer.report.ID != member.ID:
		case peer.report.IsCorrupt:
			id = member.ID
		default:
			intactCount++
		}
	}
	if intactCount <= len(c.record.Members)/2 {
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
		if peer := c.peers[member.ID]; peer != nil && peer.report.IsDiskLow && c.now-peer.reportedAt < diskReportTicks {
			return member.Name
		}
	}
	return ""
}
