package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/raftlog"
)

const (
	// reportedTermCount bounds MemberReport.History.
	reportedTermCount = 64
	// conflictTicks is how long a peer's conflicting report stays in force. It is also the time after
	// which a peer that still leads must have a majority.
	conflictTicks = 2 * reportTicks
	// maxScannedEntries bounds one search for the last client write.
	maxScannedEntries = 1 << 14
)

// forkState detects a log that has lost committed entries (invariant I10).
//
// The rules of recoveryState prevent that loss while anyone who knows of the entries is reachable.
// If nobody is, members with old disks can elect a leader, and the log forks. Raft would not notice:
// it never compares entries below the commit index.
//
// Every election draws its term at random (see drawTerm), so the two branches share no term after
// the fork, and a model.History identifies a branch. Each member compares its committed history
// with every peer's report and every client's witness:
//
//  1. It exchanges no Raft message with a peer whose history conflicts with its own, and believes
//     nothing else in that peer's report. A message that could hide a conflict waits for a report.
//  2. If its own branch holds no client write, and the other branch has a leader, it discards its
//     state and rejoins as an empty member. Nothing that a client was promised is lost.
//  3. If the other branch holds a client write, or a client has seen an entry of it, the member
//     fences itself: it durably stops voting, leading and answering. Its peers learn the missing
//     entry from its reports. Only an operator can choose a branch, which starts a new lineage.
//  4. It also fences itself if every member's log ends before an entry that is known to be
//     committed. Nothing was overwritten then, so this fence ends if a log with the entry returns.
//  5. It also fences itself if the node at a member's address has a newer lineage of its cluster that
//     is open to clients. An operator has then replaced this group while this member was unreachable.
//     The address may be that of a removed member, so no peer adopts this fence, and a newer member list ends it.
//
// Example: B and C commit entries 10 to 12 in term 700 while A is down. Both stop, B's disk is
// rolled back, and no client has seen those entries. A and B elect a leader in term 450 and commit
// a PUT as entry 11. When C returns, each side finds a different term at index 10. If C's entries
// only advanced the clock, C applies rule 2 and downloads a snapshot. If one of them is a PUT, all
// three apply rule 3.
type forkState struct {
	// comparedTerms holds, by peer ID, the peer's term in its last report without a conflict.
	comparedTerms map[uint64]uint64
	// conflicts holds the peers whose last report conflicted with this member's history.
	conflicts map[uint64]conflict
	// disposableBranch is the newest conflicting history without a client write.
	disposableBranch model.History
	// lastWrite is the result of the last search, which began at scannedEntry.
	lastWrite, scannedEntry model.EntryID
	// removalIndex is the highest membership index of a peer whose member list lacked this node's name.
	removalIndex uint64
	// isDiscarding is set from the decision of rule 2 until the task is issued.
	isDiscarding bool
}

type conflict struct {
	firstReportedAt, reportedAt int
	// mayHoldWrite is unset once the peer has shown that its branch holds no client write.
	mayHoldWrite bool
}

func newForkState() forkState {
	return forkState{comparedTerms: map[uint64]uint64{}, conflicts: map[uint64]conflict{}}
}

func (c *Core) getCommittedHistory() model.History {
	return c.history.SliceThrough(max(c.state.Commit, c.record.Applied.Index))
}

// compareHistory applies rules 1 to 3 to a report of this member's group.
func (c *Core) compareHistory(report wire.MemberReport) (isConsistent bool) {
	own, other := c.getCommittedHistory(), report.History
	isOldRelease := other.LastIndex == 0
	if isOldRelease {
		other = model.NewHistory(report.Applied)
	}
	missingEntry, isForked := own.FindConflict(other)
	if !isForked {
		delete(c.fork.conflicts, report.ID)
		c.fork.comparedTerms[report.ID] = report.Term
		c.compareFences(report, other)
		if findMemberByName(report.Members, c.config.Name) < 0 {
			c.fork.removalIndex = max(c.fork.removalIndex, report.MembershipIndex)
		}
		return true
	}
	current, isKnown := c.fork.conflicts[report.ID]
	if !isKnown {
		current.firstReportedAt = c.now
		c.config.Logger.Error("the log of another member has forked from this member's", "member", report.Name,
			"index", missingEntry.Index, "member_term", missingEntry.Term)
	}
	isOtherDisposable := own.Contains(report.LastWrite)
	current.reportedAt, current.mayHoldWrite = c.now, !isOtherDisposable
	c.fork.conflicts[report.ID] = current
	if isOtherDisposable {
		c.abandonBranch(other)
	}
	if c.node != nil && report.ID == c.leader {
		c.forgetLeader()
	}

	isOwnDisposable := other.Contains(c.findLastWrite())
	// A peer names its last write only after it has seen the conflict too.
	isUndecided := report.LastWrite.Index == 0 && !isOldRelease
	switch {
	case isOwnDisposable && c.isSupersededBy(report):
		c.config.Logger.Warn("this member's branch of the log holds no client write; discarding it and rejoining")
		c.discardState()
	case isOtherDisposable || isUndecided:
	case !isOwnDisposable || c.role == raft.StateLeader:
		c.setFence(model.Fence{MissingEntry: missingEntry, IsFork: true})
	}
	return false
}

// isSupersededBy reports whether the sender of report belongs to a group that works without this
// member. A sole voter always has a leader, so it yields to any newer member list.
func (c *Core) isSupersededBy(report wire.MemberReport) bool {
	if countVoters(c.record.Members) == 1 && countVoters(report.Members) > 1 {
		return true
	}
	isLasting := c.now-c.fork.conflicts[report.ID].firstReportedAt >= conflictTicks
	return isLasting && report.IsLeader && c.leader == raft.None && report.MembershipIndex >= c.record.MembershipIndex
}

// abandonBranch stops the entries of a disposable branch from restricting votes.
func (c *Core) abandonBranch(branch model.History) {
	c.fork.disposableBranch = branch
	if c.isOnOtherBranch(c.recovery.knownCommittedEntry) {
		c.recovery.knownCommittedEntry = c.record.Applied
	}
}

func (c *Core) isOnOtherBranch(entry model.EntryID) bool {
	own := c.getCommittedHistory()
	return own.Contradicts(entry) || (c.fork.disposableBranch.Contains(entry) && !own.Contains(entry))
}

// compareFences adopts the fence of a peer on the same branch, and ends a fence of rule 4 or 5.
func (c *Core) compareFences(report wire.MemberReport, peerHistory model.History) {
	if report.Fence.IsSet() && !report.Fence.IsSuperseded {
		c.fenceIfContradicted(report.Fence.MissingEntry)
	}
	fence := c.state.Fence
	mayHoldEntry := !report.LastEntry.IsBefore(fence.MissingEntry) && !peerHistory.Contradicts(fence.MissingEntry)
	if fence.IsSet() && !fence.IsFork && mayHoldEntry {
		c.config.Logger.Warn("a member holds the missing log entry; this member is no longer fenced",
			"member", report.Name)
		c.clearFence()
	}
	if fence.IsSuperseded && c.hasNewerMemberList(report) {
		c.config.Logger.Warn("a member has a newer member list; this member is no longer fenced", "member", report.Name)
		c.clearFence()
	}
}

func (c *Core) clearFence() {
	c.state.Fence = model.Fence{}
	c.issueTask(AppendTask{mustSync: true})
}

// hasNewerMemberList reports whether report is that of an unfenced peer with a newer member list than this member's.
func (c *Core) hasNewerMemberList(report wire.MemberReport) bool {
	return !report.Fence.IsSet() && report.MembershipIndex > c.record.MembershipIndex
}

// fenceIfContradicted applies rule 3 to an entry that is known to be committed.
func (c *Core) fenceIfContradicted(committed model.EntryID) {
	// Release 0.1.0 can reuse a term after a rollback. A leader holds every entry of its own term.
	exceedsOwnTerm := c.role == raft.StateLeader &&
		committed.Term == c.state.Term && committed.Index > c.lastEntry.Index
	if exceedsOwnTerm || c.getCommittedHistory().Contradicts(committed) {
		c.setFence(model.Fence{MissingEntry: committed, IsFork: true})
	}
}

// fenceIfRegressed applies rule 4. A peer's report counts only if the peer knew of the entry when
// it reported its log, because a delayed report may predate the entry.
func (c *Core) fenceIfRegressed() {
	committed := c.recovery.knownCommittedEntry
	if !c.lastEntry.IsBefore(committed) || c.leader != raft.None || c.isRemoved() {
		return
	}
	mayHoldEntry := func(member model.Member) bool {
		if member.ID == c.state.ID {
			return false
		}
		report := c.getPeer(member.ID).report
		return report.KnownCommittedEntry != committed || !report.LastEntry.IsBefore(committed)
	}
	if !c.state.Fence.IsSet() && !slices.ContainsFunc(c.record.Members, mayHoldEntry) {
		c.setFence(model.Fence{MissingEntry: committed})
	}
}

// fenceIfSuperseded applies rule 5 to the reply to a probe of member, unless member may have been removed.
func (c *Core) fenceIfSuperseded(member model.Member, report wire.MemberReport) {
	isAhead := func(peer model.Member) bool { return c.hasNewerMemberList(c.getPeer(peer.ID).report) }
	mayBeOutdated := c.isRemoved() || c.record.Applied.Index < c.state.Commit ||
		slices.ContainsFunc(c.record.Members, isAhead)
	if report.IsClosed || mayBeOutdated || findMemberByID(c.record.Members, member.ID) < 0 {
		return
	}
	if own := c.GetReport(); !c.fork.isDiscarding && report.Supersedes(own.Group, own.Cluster, own.Lineage) {
		c.setFence(model.Fence{MissingEntry: report.Applied, IsFork: true, IsSuperseded: true})
	}
}

// isRemoved reports whether the newest member list that this node knows of lacks its name. The group
// may then have no member in common with this node's own list.
func (c *Core) isRemoved() bool {
	return findMemberByName(c.record.Members, c.config.Name) < 0 || c.fork.removalIndex > c.record.MembershipIndex
}

// Fence stops this member for good, because its log lacks an entry of the recovery log.
func (c *Core) Fence(fence model.Fence) { c.setFence(fence) }

// setFence restarts the Raft node, which ends any leadership. The new node exchanges no messages,
// but it applies the committed entries, so that a backup of this member holds its whole branch.
func (c *Core) setFence(fence model.Fence) {
	if c.state.Fence.IsFork {
		return
	}
	c.state.Fence = fence
	c.config.Logger.Error("this member is fenced", "error", c.newFencedError())
	c.stopNode()
	c.issueTask(AppendTask{mustSync: true})
}

func (c *Core) newFencedError() error {
	if c.state.Fence.IsSuperseded {
		return model.Errorf(model.CodeUnavailable, "metadata node %s is fenced: a restore has replaced its group; "+
			"stop it, and name the members of the restored group in --meta", c.config.Name)
	}
	fence, cause := c.state.Fence, "every member's log ends before"
	if fence.IsFork {
		cause = "its log has forked and lacks"
	}
	return model.Errorf(model.CodeUnavailable,
		"metadata node %s is fenced: %s the committed entry %d of term %d; run 'photostore member history'",
		c.config.Name, cause, fence.MissingEntry.Index, fence.MissingEntry.Term)
}

// isWritePossiblyMissing reports whether a reachable peer may hold a client write that this member lacks.
func (c *Core) isWritePossiblyMissing() bool {
	for _, conflict := range c.fork.conflicts {
		if conflict.mayHoldWrite && c.now-conflict.reportedAt < conflictTicks {
			return true
		}
	}
	return false
}

// filterForkedMessage applies rule 1 and reports whether the message may be processed.
func (c *Core) filterForkedMessage(message *raftpb.Message) bool {
	sender := message.GetFrom()
	if _, isForked := c.fork.conflicts[sender]; isForked || c.state.Fence.IsSet() {
		return false
	}
	if c.record.Group == 0 || c.fork.comparedTerms[sender] >= c.getTermToCompare(message) {
		return true
	}
	c.requestReport(sender)
	return false
}

// getTermToCompare returns the term in which the sender must have reported a consistent history before
// message is processed. It is zero for the messages of an ordinary election and of a known leader.
func (c *Core) getTermToCompare(message *raftpb.Message) uint64 {
	term, mayHideConflict := message.GetTerm(), false
	hasElectedSender := term == c.state.Term && c.state.Vote == message.GetFrom()
	isUnknownLeader := term > c.lastEntry.Term && !hasElectedSender
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		mayHideConflict = isUnknownLeader
	case raftpb.MsgApp:
		// Below its commit index, Raft acknowledges entries without comparing terms.
		isUncompared := message.GetIndex() < c.state.Commit && c.getCommittedHistory().GetLastEntry().Term != term
		mayHideConflict = isUnknownLeader || isUncompared
	case raftpb.MsgSnap:
		mayHideConflict = true
	case raftpb.MsgVote, raftpb.MsgPreVote:
		term = message.GetLogTerm()
		mayHideConflict = term > c.lastEntry.Term
	case raftpb.MsgPreVoteResp:
		mayHideConflict = term > c.state.Term && message.GetReject()
	default:
		mayHideConflict = term > c.state.Term
	}
	if !mayHideConflict {
		return 0
	}
	return term
}

// findLastWrite returns the newest stored entry that a client may have been told of, committed or
// not. In doubt it returns a newer entry.
func (c *Core) findLastWrite() model.EntryID {
	history, fork := c.log.GetHistory(), &c.fork
	index := history.LastIndex
	for ; index+maxScannedEntries > history.LastIndex; index-- {
		if index == fork.scannedEntry.Index && history.Contains(fork.scannedEntry) {
			index = fork.lastWrite.Index
			break
		}
		entries, err := c.log.Entries(index, index+1, 0)
		if err != nil || len(entries) == 0 || !c.isDisposable(entries[0]) {
			break
		}
	}
	term, _ := history.FindTerm(index)
	fork.lastWrite, fork.scannedEntry = model.EntryID{Term: term, Index: index}, history.GetLastEntry()
	return fork.lastWrite
}

func (c *Core) isDisposable(entry *raftpb.Entry) bool {
	data := entry.GetData()
	switch {
	case entry.GetType() != raftpb.EntryNormal:
		return false
	case len(data) == 0 || data[0] == entryKindChecksum:
		return true
	}
	return c.config.IsDisposable != nil && c.config.IsDisposable(data[1:])
}

// DiscardState makes this member an empty one, on an operator's decision. The state machine keeps
// its files until a snapshot replaces them.
func (c *Core) DiscardState() error {
	if err := c.checkLeaderless(); err != nil {
		return err
	}
	if CheckEmpty(c.GetReport()) != nil {
		c.config.Logger.Warn("discarding this member's state, which a restore replaces")
		c.discardState()
	}
	return nil
}

func (c *Core) checkLeaderless() error {
	if c.leader != raft.None || c.recovery.isBootstrapping {
		return model.Errorf(model.CodeInvalidRequest,
			"metadata node %s belongs to a group that has a leader", c.config.Name)
	}
	return nil
}

func (c *Core) discardState() {
	c.stopNode()
	c.fork.isDiscarding = true
}

// issueDiscard runs when no task is pending.
func (c *Core) issueDiscard() {
	c.resetState()
	c.issueTask(AppendTask{isDiscard: true})
}

// resetState drops everything that this member knows about its group, and draws a new ID.
func (c *Core) resetState() {
	c.fork, c.recovery, c.catchUp = newForkState(), recoveryState{}, catchUpState{}
	c.state, c.record = raftlog.State{}, Record{}
	c.lastEntry, c.history = model.EntryID{}, model.History{}
	c.snapshot.staged, c.health.checksums = nil, checksumState{}
	clear(c.peers)
	c.renewID()
}

// forgetDepartedPeers bounds the maps of forkState.
func (c *Core) forgetDepartedPeers() {
	maps.DeleteFunc(c.fork.comparedTerms, func(id, _ uint64) bool { return findMemberByID(c.record.Members, id) < 0 })
	maps.DeleteFunc(c.fork.conflicts, func(id uint64, conflict conflict) bool {
		return findMemberByID(c.record.Members, id) < 0 && c.now-conflict.reportedAt >= conflictTicks
	})
}
