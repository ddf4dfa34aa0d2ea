package replica

import (
	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// stallTicks is how long a pending append or apply may make no progress on a healthy disk.
	stallTicks = 3 * ticksPerSecond / 2
	// checksumIntervalTicks is the time between two comparisons of the members' states. Each one
	// reads the whole state on every member.
	checksumIntervalTicks = 24 * 3600 * ticksPerSecond
	// diskReportTicks is how long a silent member's report of a low disk stays in force.
	diskReportTicks = 5 * reportTicks
)

type healthState struct {
	isDiskLow bool
	checksum  wire.StateChecksum
	// startedChecksumIndex is the index of the last ChecksumTask.
	startedChecksumIndex uint64
	// divergedIndex is the index of the last checksum that a peer contradicted.
	divergedIndex uint64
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
}

// GetStatus returns the current summary.
func (c *Core) GetStatus() Status {
	return Status{
		IsInitialized:   c.record.Group != 0,
		IsLeader:        c.isEstablishedLeader(),
		Leader:          c.getAddress(c.leader),
		LeaderName:      c.getMemberName(c.leader),
		Term:            c.state.Term,
		Witness:         model.Witness{Group: c.record.Group, Term: c.record.Applied.Term, Index: model.LogIndex(c.record.Applied.Index)},
		MembershipIndex: c.record.MembershipIndex,
		LowDiskMember:   c.findLowDiskMember(),
		HasDiverged:     c.health.divergedIndex != 0 && c.health.divergedIndex == c.health.checksum.Index,
		InstallCount:    c.snapshot.installCount,
		LearnerCount:    len(c.record.Members) - countVoters(c.record.Members),
	}
}

// GetMembers returns the applied member list, which the caller must not modify.
func (c *Core) GetMembers() []model.Member { return c.record.Members }

// checkServing returns the reason why this member answers no read, or nil.
func (c *Core) checkServing() error {
	var reason string
	switch {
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

// transferIfStalled replaces a leader that Raft would keep, because heartbeats need no disk. It
// requires a successor that has synced the whole log, so nothing moves when all disks stall.
func (c *Core) transferIfStalled() {
	if !c.isStalled() || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if successor, matchIndex := c.chooseSuccessor(""); matchIndex == c.lastEntry.Index {
		c.config.Logger.Warn("the disk has stalled; transferring leadership", "successor", c.getMemberName(successor))
		c.node.TransferLeader(successor)
		c.collectReady()
	}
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

// RequestChecksum appends an entry at which every member computes the checksum of its state.
func (c *Core) RequestChecksum(done ProposalCallback) { c.queueEntry([]byte{entryKindChecksum}, done) }

func (c *Core) scheduleChecksum() {
	if c.now%checksumIntervalTicks == 0 {
		c.RequestChecksum(ignoreResult)
	}
}

// CompleteChecksum takes the result of a ChecksumTask.
func (c *Core) CompleteChecksum(checksum wire.StateChecksum) {
	if checksum.Index > c.health.checksum.Index {
		c.health.checksum = checksum
	}
}

func (c *Core) hasDiverged(other wire.StateChecksum) bool {
	return other.Index == c.health.checksum.Index && other.Value != c.health.checksum.Value
}

func (c *Core) compareChecksum(report wire.MemberReport) {
	if c.hasDiverged(report.Checksum) && c.health.divergedIndex != report.Checksum.Index {
		c.health.divergedIndex = report.Checksum.Index
		c.config.Logger.Error("the index differs between two members; see 'photostore member list'", "member", report.Name,
			"index", report.Checksum.Index, "checksum", c.health.checksum.Value, "member_checksum", report.Checksum.Value)
	}
}
