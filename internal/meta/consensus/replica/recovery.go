package replica

import (
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// witnessWaitTicks is how long a restarted member collects witnesses if no leader or too few peers answer.
	witnessWaitTicks = 3 * ticksPerSecond
	// peerLogTicks is how long a peer's report of its log restricts this member's votes.
	peerLogTicks = 2 * ticksPerSecond
)

// recoveryState keeps a member with an empty or old disk from undoing a commit (invariant I8).
//
// Raft assumes that a member remembers its votes and the entries that it has acknowledged. A member
// cannot tell from its disk whether that holds, so it treats every start as a possible rollback. Yet
// any majority with intact disks must restart unaided, so the rules rest on evidence from others:
// the reports of peers, and the witnesses of clients.
//
//  1. It takes no part in Raft until it has a report from a leader and from a peer in every majority
//     to which it belongs, or until witnessWaitTicks have passed. Without a leader, every peer may be
//     behind or on an old disk too. A sole voter always waits that long, because the group may have
//     grown. It then casts no vote in any term that it knows of.
//  2. If a peer holds an acknowledgement that its log contradicts, it takes a new ID. The leader
//     replaces the old ID by the new one, as a learner. The log stays, as it is a valid prefix.
//  3. It grants no vote or pre-vote, also to itself, if the candidate's last entry precedes
//     knownCommittedEntry. Every majority of intact disks has a log that reaches that entry, so
//     this rule never blocks such a majority.
//  4. Until a leader that was elected after the start has replicated to it, it grants no vote to a
//     candidate whose log ends before that of a reachable voter. That covers entries that were
//     committed without any survivor knowing so.
//
// Example: the leader A and B commit entry 10 while C is cut off. A stops, and B restarts on a disk
// that ends at entry 7. B and C are a majority, and Raft would elect one of them. But B has no report
// from A, so it waits (rule 1), and a gateway's witness names entry 10. Neither log reaches it, so
// nobody is elected (rule 3). When A returns, it reports that B has acknowledged entry 10. B takes a
// new ID (rule 2), C elects A, and A admits B as a learner and sends it entries 8 to 10.
//
// If no evidence arrives in time, the log can fork. forkState handles that.
type recoveryState struct {
	isVerifying bool
	// isNewID is set from the drawing of an ID until a member list contains it. The leader admits
	// only a new ID, so no ID is admitted twice.
	isNewID bool
	// isBootstrapping is set between BeginBootstrap and CompleteBootstrap.
	isBootstrapping bool
	// isLogDiscardPending is set until the former log is deleted. That would also delete the log of a new group.
	isLogDiscardPending bool
	// knownCommittedEntry is the newest entry that this member, a peer or a witness knows to be committed.
	knownCommittedEntry model.EntryID
	// acknowledged is the newest acknowledgement of this ID that a peer remembers.
	acknowledged model.EntryID
	// storedAcknowledged is the last value of State.Acknowledged for which copyAcknowledgements has issued a write.
	storedAcknowledged map[uint64]model.EntryID
	// startTerm is the highest term that was known when this member began to take part in Raft.
	startTerm uint64
	// peerLogs holds the logs that voters reported while no leader was known.
	peerLogs map[uint64]peerLog
}

type peerLog struct {
	lastEntry  model.EntryID
	reportedAt int
}

// startNodeIfReady applies rule 1.
func (c *Core) startNodeIfReady() {
	if c.node != nil || c.recovery.isBootstrapping || c.appends.count > 0 || c.applies.count > 0 {
		return
	}
	if c.fork.isDiscarding {
		c.issueDiscard()
		return
	}
	if c.recovery.isVerifying && !c.hasConclusiveReports() {
		if c.now < witnessWaitTicks {
			return
		}
		c.config.Logger.Warn("no leader or too few members answered to rule out an old disk; relying on witnesses",
			"last_index", c.lastEntry.Index, "witnessed_index", c.recovery.knownCommittedEntry.Index)
	}
	c.recovery.isVerifying = false
	term := max(c.state.Term, c.lastEntry.Term, c.recovery.knownCommittedEntry.Term)
	for _, peer := range c.peers {
		term = max(term, peer.report.Term)
	}
	if term > c.state.Term || (term > 0 && c.state.Vote == raft.None) {
		c.state.Term, c.state.Vote = term, c.state.ID
	}
	c.recovery.startTerm = term
	c.startNode()
	c.election.campaignAt = c.now + 2*staggerTicks + c.getCampaignDelay()
	if countVoters(c.record.Members) == 1 && c.canCampaign() {
		c.startCampaign()
	}
}

// hasConclusiveReports reports whether a peer leads, and this member and the silent voters are less than a majority.
func (c *Core) hasConclusiveReports() bool {
	if countVoters(c.record.Members) == 1 && isVoter(c.record.Members, c.state.ID) {
		return false
	}
	silentCount, hasLeader := 0, false
	for _, member := range c.record.Members {
		if member.ID == c.state.ID {
			continue
		}
		report := c.getPeer(member.ID).report
		hasLeader = hasLeader || report.IsLeader
		if !member.IsLearner && report.ID != member.ID {
			silentCount++
		}
	}
	return hasLeader && (silentCount == 0 || silentCount+1 <= countVoters(c.record.Members)/2)
}

// renewID leaves Raft and returns under a new ID once the pending tasks have completed.
func (c *Core) renewID() {
	c.stopNode()
	c.state.ID = c.drawID()
	c.recovery.isNewID, c.recovery.isVerifying, c.recovery.acknowledged = true, false, model.EntryID{}
}

// drawID avoids zero and the highest values, which Raft reserves.
func (c *Core) drawID() uint64 { return 1 + c.config.Random.Uint64N(math.MaxInt64) }

// noteAcknowledgement records the evidence for rule 2.
func (c *Core) noteAcknowledgement(sender uint64, acknowledged model.EntryID) {
	if !c.state.Acknowledged[sender].IsBefore(acknowledged) || findMemberByID(c.record.Members, sender) < 0 {
		return
	}
	if c.state.Acknowledged == nil {
		c.state.Acknowledged = map[uint64]model.EntryID{}
	}
	c.state.Acknowledged[sender] = acknowledged
}

// copyAcknowledgements stores the leader's evidence for rule 2, so that it outlives the leader.
func (c *Core) copyAcknowledgements(report wire.MemberReport) {
	if report.ID != c.leader || len(report.Acknowledged) != len(report.Members) {
		return
	}
	for index, member := range report.Members {
		if member.ID != c.state.ID {
			c.noteAcknowledgement(member.ID, report.Acknowledged[index])
		}
	}
	if !maps.Equal(c.state.Acknowledged, c.recovery.storedAcknowledged) && c.appends.count == 0 {
		c.recovery.storedAcknowledged = maps.Clone(c.state.Acknowledged)
		c.issueTask(AppendTask{})
	}
}

// checkAcknowledgement applies rule 2. A member's term never decreases, and within one term its
// log never loses an entry that it has acknowledged.
func (c *Core) checkAcknowledgement(acknowledged model.EntryID) (isConsistent bool) {
	if c.recovery.acknowledged.IsBefore(acknowledged) {
		c.recovery.acknowledged = acknowledged
	}
	if !(model.EntryID{Term: c.state.Term, Index: c.lastEntry.Index}).IsBefore(acknowledged) {
		return true
	}
	c.handleRollback()
	return false
}

// checkResponse applies rule 2 to a log that is long enough but holds the entries of an earlier
// leader: it then rejects an append that follows an entry which it has acknowledged in this term.
func (c *Core) checkResponse(response *raftpb.Message) (isConsistent bool) {
	acknowledged := c.recovery.acknowledged
	if response.GetType() != raftpb.MsgAppResp || !response.GetReject() ||
		response.GetTerm() != acknowledged.Term || response.GetIndex() > acknowledged.Index {
		return true
	}
	c.handleRollback()
	return false
}

func (c *Core) handleRollback() {
	c.config.Logger.Warn("this disk has lost acknowledged log entries; rejoining as a learner under a new ID",
		"term", c.state.Term, "last_index", c.lastEntry.Index,
		"acknowledged_term", c.recovery.acknowledged.Term, "acknowledged_index", c.recovery.acknowledged.Index)
	c.renewID()
}

// filterHeartbeat catches a rollback at which Raft would panic: a heartbeat's commit index never
// exceeds what its receiver has acknowledged.
//
// Raft also commits up to that index without comparing logs. After a rollback that is safe only if
// the log ends in the leader's term. Otherwise the commit index arrives with the next append.
func (c *Core) filterHeartbeat(message *raftpb.Message) bool {
	acknowledged := model.EntryID{Term: message.GetTerm(), Index: message.GetCommit()}
	if acknowledged.Term == c.state.Term && !c.checkAcknowledgement(acknowledged) {
		return false
	}
	if c.lastEntry.Term != message.GetTerm() {
		message.Commit = nil
	}
	return true
}

// ObserveWitness takes the newest committed entry that a client has seen.
func (c *Core) ObserveWitness(witness model.Witness) {
	if witness.Group == c.record.Group && witness.Group != 0 {
		c.fenceIfContradicted(witness.GetEntryID())
		c.noteCommittedEntry(witness.GetEntryID())
	} else if slices.Contains(c.record.FormerGroups, witness.Group) {
		c.fenceIfContradicted(witness.GetEntryID())
	}
}

// CheckWitness returns nil if this member's committed log continues the history that a client has
// seen. It is called before an answer is sent, because the client replaces its witness by the one in
// the answer (invariant I10).
func (c *Core) CheckWitness(witness model.Witness) error {
	c.ObserveWitness(witness)
	// A leader holds every entry of its own term, and fenceIfContradicted has checked the index.
	isOfOwnTerm := c.isEstablishedLeader() && witness.Term == c.state.Term
	switch {
	case c.state.Fence.IsSet():
		return c.newFencedError()
	case witness.Group == c.record.Group && uint64(witness.Index) > c.record.Applied.Index && !isOfOwnTerm:
		return model.Errorf(model.CodeUnavailable, "%s has not applied log entry %d yet", c.config.Name, witness.Index)
	}
	return nil
}

func (c *Core) noteCommittedEntry(committed model.EntryID) {
	if !c.recovery.knownCommittedEntry.IsBefore(committed) || c.isOnOtherBranch(committed) {
		return
	}
	c.recovery.knownCommittedEntry = committed
	if c.node != nil && c.state.Term < committed.Term {
		// Entering the newer term deposes any leader that does not know of the entry.
		c.enterTerm(committed.Term)
		c.collectReady()
	}
}

// commitReportedMembership commits a membership change in this log that a peer has already applied.
//
// The commit index is not synced, so a power loss can return this member to the voters before the
// change. It may then need the vote of a removed member that remembers its removal, and no leader would
// ever repeat the commit. Raft accepts a commit index only from a leader or at its start, so it restarts.
func (c *Core) commitReportedMembership(report wire.MemberReport) {
	if c.node == nil || c.leader != raft.None || c.state.Fence.IsSet() || report.MembershipIndex <= c.state.Commit {
		return
	}
	term, isKnown := report.History.FindTerm(report.MembershipIndex)
	if isKnown && c.history.Contains(model.EntryID{Term: term, Index: report.MembershipIndex}) {
		c.stopNode()
		c.state.Commit = report.MembershipIndex
		// The committed history has grown, so it may now conflict with a peer's.
		clear(c.fork.comparedTerms)
	}
}

// notePeerLog records the evidence for rule 4. A stalled voter cannot win, so its log is ignored.
func (c *Core) notePeerLog(id uint64, lastEntry model.EntryID, isStalled bool) {
	if c.leader != raft.None || isStalled || !isVoter(c.record.Members, id) {
		return
	}
	if c.recovery.peerLogs == nil {
		c.recovery.peerLogs = map[uint64]peerLog{}
	}
	c.recovery.peerLogs[id] = peerLog{lastEntry: lastEntry, reportedAt: c.now}
}

// isElectable applies rules 3 and 4 to a candidate whose log ends at lastEntry.
func (c *Core) isElectable(lastEntry model.EntryID) bool {
	if lastEntry.IsBefore(c.recovery.knownCommittedEntry) || c.getCommittedHistory().Contradicts(lastEntry) {
		return false
	}
	if c.record.Applied.Term > c.recovery.startTerm {
		return true
	}
	for _, log := range c.recovery.peerLogs {
		if c.now-log.reportedAt < peerLogTicks && lastEntry.IsBefore(log.lastEntry) {
			return false
		}
	}
	return true
}
