package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// silenceTicks is the silence after which a leader or a follower is probed, and the time between
	// two probes of a silent member.
	silenceTicks = 3
	// reportTicks is the time between the leader's probes of a healthy member.
	reportTicks = ticksPerSecond
	// slowDiskTicks is how long a report of a stall counts. A slow disk ends its stall with each completed write.
	slowDiskTicks = 10 * ticksPerSecond
)

// peer is what this member knows about another. The times are values of Core.now.
type peer struct {
	heardAt, probedAt, reportedAt int
	// sentHeartbeatAt and answeredHeartbeatAt pace the heartbeats of a peer that has fallen behind.
	sentHeartbeatAt, answeredHeartbeatAt int
	report                               wire.MemberReport
	// previousCommit is the leader's commit index at previousCommitAt, which a learner must reach.
	previousCommit   uint64
	previousCommitAt int
	// appliedIndex is from the peer's last response to this member as its leader.
	appliedIndex uint64
	// slowDiskUntil is slowDiskTicks after the last report of a stall that this member's disk did not share.
	slowDiskUntil int
	// formerID, unless zero, is the ID in one of Record.FormerGroups of the node that runs in place of the peer.
	formerID uint64
}

func (c *Core) getPeer(id uint64) *peer {
	if c.peers[id] == nil {
		c.peers[id] = &peer{heardAt: -maxLeaderTimeoutTicks, probedAt: -reportTicks}
	}
	return c.peers[id]
}

func (c *Core) isReachable(id uint64) bool {
	return id == c.state.ID || c.now-c.getPeer(id).heardAt < maxLeaderTimeoutTicks
}

// sendProbes probes every member while no leader is known. Otherwise a follower probes its leader
// when it falls silent, and the leader probes everyone.
func (c *Core) sendProbes() {
	for _, member := range c.record.Members {
		if member.Address == c.config.Address {
			continue
		}
		peer := c.getPeer(member.ID)
		isSilent := c.now-peer.heardAt >= silenceTicks
		interval := silenceTicks
		switch {
		case c.leader == raft.None:
		case isSilent && (c.role == raft.StateLeader || member.ID == c.leader):
		case c.role == raft.StateLeader:
			interval = reportTicks
		default:
			continue
		}
		if c.now-peer.probedAt >= interval {
			peer.probedAt = c.now
			c.output.Probes = append(c.output.Probes, member)
		}
	}
}

// requestReport probes the member with the given ID, unless that has just happened.
func (c *Core) requestReport(id uint64) {
	if peer := c.getPeer(id); c.now-peer.probedAt >= silenceTicks {
		peer.probedAt = c.now
		c.probeByID(id)
	}
}

// probeByID does nothing if the address is unknown, as that of a leader that has removed itself can be.
func (c *Core) probeByID(id uint64) {
	if address := c.getAddress(id); address != "" {
		c.output.Probes = append(c.output.Probes, model.Member{ID: id, Address: address})
	}
}

// GetReport describes this member.
func (c *Core) GetReport() wire.MemberReport {
	report := wire.MemberReport{
		Group:               c.record.Group,
		ID:                  c.state.ID,
		IsNewID:             c.recovery.isNewID && !c.recovery.isBootstrapping && !c.recovery.isLogDiscardPending,
		Name:                c.config.Name,
		Address:             c.config.Address,
		Format:              model.NewestFormat,
		Term:                c.state.Term,
		LastEntry:           c.lastEntry,
		KnownCommittedEntry: c.recovery.knownCommittedEntry,
		Applied:             c.record.Applied,
		IsLeader:            c.isEstablishedLeader(),
		IsProven:            c.getTrust() == TrustProven,
		MembershipIndex:     c.record.MembershipIndex,
		Members:             c.record.Members,
		IsStalled:           c.isStalled(),
		SnapshotError:       c.snapshot.fetchError,
		IsDiskLow:           c.health.isDiskLow,
		Checksum:            c.health.checksums.last,
		IsComputingChecksum: c.health.checksums.isComputing(),
		History:             c.getCommittedHistory().SliceNewestTerms(reportedTermCount),
		Fence:               c.state.Fence,
		MajorityChecksum:    c.health.checksums.majority,
		DisputedIndex:       c.health.checksums.disputedIndex,
		OutvotedID:          c.state.OutvotedID,
		DiffersFromMajority: c.state.DiffersFromMajority,
		IsCorrupt:           c.health.isCorrupt,
		IsRestored:          c.record.IsRestored,
		FormerGroups:        c.record.FormerGroups,
		DiscardedID:         cmp.Or(c.chooseDiscardedMember(), c.chooseFormerMember()),
	}
	if report.Group != 0 && c.config.GetLineage != nil {
		report.Cluster, report.Lineage, report.IsClosed = c.config.GetLineage()
	}
	if report.IsLeader {
		report.RetainedIndex = new(c.GetRetainedIndex())
	}
	if len(c.fork.conflicts) > 0 || c.state.Fence.IsSet() {
		report.LastWrite = c.lastEntry
	}
	for _, member := range c.record.Members {
		report.Acknowledged = append(report.Acknowledged, c.state.Acknowledged[member.ID])
	}
	return report
}

// HandleProbe takes another member's report and returns this member's.
func (c *Core) HandleProbe(report wire.MemberReport) wire.MemberReport {
	c.learnFromReport(report)
	return c.GetReport()
}

// HandleProbeReply takes the report of the node at the address of member.
func (c *Core) HandleProbeReply(member model.Member, report wire.MemberReport) {
	c.learnFromReport(report)
	c.noteProbeReply(report)
	c.noteFormerMember(member, report)
	if report.ID != member.ID {
		c.fenceIfSuperseded(member, report)
		c.replaceMember(member, report)
	}
}

func (c *Core) learnFromReport(report wire.MemberReport) {
	c.discardIfReplaced(report)
	if report.Group != c.record.Group || report.Group == 0 || c.fork.isDiscarding || !c.compareHistory(report) {
		return
	}
	ownIndex := findMemberByID(report.Members, c.state.ID)
	// This member's own term proves nothing: the others may have lost it in a rollback.
	isCurrentLeader := report.IsLeader && report.Term >= c.lastEntry.Term &&
		report.MembershipIndex >= c.record.MembershipIndex
	if isCurrentLeader && report.DiscardedID == c.state.ID && c.health.isCorrupt {
		c.config.Logger.Warn("discarding the corrupt index and rejoining as a learner")
		c.discardState()
		return
	}
	if ownIndex >= 0 && ownIndex < len(report.Acknowledged) {
		c.checkAcknowledgement(report.Acknowledged[ownIndex])
	} else if isCurrentLeader && !c.recovery.isNewID {
		c.config.Logger.Warn("this node was removed from the metadata group; it stays idle until it is added again")
		c.renewID()
	}
	c.noteCommittedEntry(report.KnownCommittedEntry)
	c.commitReportedMembership(report)
	if findMemberByID(c.record.Members, report.ID) < 0 {
		return
	}
	peer := c.getPeer(report.ID)
	peer.report, peer.reportedAt = report, c.now
	if report.IsStalled && max(c.appends.idleTicks, c.applies.idleTicks) < stallTicks/2 {
		peer.slowDiskUntil = c.now + slowDiskTicks
	}
	// A leader sends no MsgAppResp, so report.Applied is the only record of its durable log.
	c.noteAcknowledgement(report.ID, report.Applied)
	c.copyAcknowledgements(report)
	c.notePeerLog(report.ID, report.LastEntry, report.IsStalled)
	c.noteRetainedIndex(report)
	c.compareChecksum(report)
}
