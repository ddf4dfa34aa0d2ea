package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// reportedTermCount bounds MemberReport.History.
	reportedTermCount = 64
	// conflictTicks is how long a peer's conflicting report stays in force. It is also the time after
	// which a peer that still leads must have a majority.
	conflictTicks = 2 * reportTicks
)

// Trust is what a leader knows of its log from outside the group.
type Trust int

const (
	// TrustNone means that the leader does not serve.
	TrustNone Trust = iota
	// TrustAssumed means that it serves without proof, as in format 4 or after an operator's confirmation.
	TrustAssumed
	// TrustProven means that the recovery log has stored an entry of its term. No client has then seen an entry of
	// another branch, or ever will.
	TrustProven
)

// forkState keeps two branches of the log apart (invariant I10).
//
// The log forks if members with old disks elect a leader while nobody who knows better is reachable. Raft would not
// notice, because it never compares entries below the commit index. Every election draws its term at random (see
// drawTerm), so the branches share no term after the fork, and a model.History identifies a branch.
//
//  1. A member exchanges no Raft message with a peer whose history conflicts with its own, and believes
//     nothing else in that peer's report. A message that could hide a conflict waits for a report.
//  2. If that peer leads a working group, the member discards its state and rejoins. It needs either the peer's
//     TrustProven, or an own branch that holds nothing but elections.
//  3. A leader with TrustAssumed fences itself if the peer's branch holds more than elections.
type forkState struct {
	// comparedTerms holds, by peer ID, the peer's term in its last report without a conflict.
	comparedTerms map[uint64]uint64
	// conflicts holds the peers whose last report conflicted with this member's history.
	conflicts map[uint64]conflict
	// otherBranch is the last history that conflicted.
	otherBranch model.History
	// trust belongs to trustedTerm.
	trust       Trust
	trustedTerm uint64
	// removalIndex is the highest membership index of a peer whose member list lacked this node's name.
	removalIndex uint64
	// isDiscarding is set from the decision to discard the state until the task is issued.
	isDiscarding bool
}

type conflict struct {
	firstReportedAt, reportedAt int
	// missingEntry is the first entry of the peer's branch, or zero if that holds only elections.
	missingEntry model.EntryID
}

func newForkState() forkState {
	return forkState{comparedTerms: map[uint64]uint64{}, conflicts: map[uint64]conflict{}}
}

func (c *Core) getCommittedHistory() model.History {
	return c.history.SliceThrough(max(c.state.Commit, c.record.Applied.Index))
}

// SetTrust takes the verdict of package commit on the term that this member leads.
func (c *Core) SetTrust(term uint64, trust Trust) {
	c.fork.trust, c.fork.trustedTerm = trust, term
	for _, id := range slices.Sorted(maps.Keys(c.fork.conflicts)) {
		c.fenceIfUnproven(c.fork.conflicts[id])
	}
}

func (c *Core) getTrust() Trust {
	if c.isEstablishedLeader() && c.fork.trustedTerm == c.state.Term {
		return c.fork.trust
	}
	return TrustNone
}

// fenceIfUnproven applies rule 3.
func (c *Core) fenceIfUnproven(found conflict) {
	if c.getTrust() == TrustAssumed && found.missingEntry.Index != 0 && c.now-found.reportedAt < conflictTicks {
		c.Fence(model.Fence{MissingEntry: found.missingEntry, IsFork: true})
	}
}

// compareHistory applies the rules to a report of this member's group.
func (c *Core) compareHistory(report wire.MemberReport) (isConsistent bool) {
	own, other := c.getCommittedHistory(), report.History
	firstEntry, isForked := own.FindConflict(other)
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
			"index", firstEntry.Index, "member_term", firstEntry.Term)
	}
	current.reportedAt, current.missingEntry = c.now, model.EntryID{}
	if hasProposalsFrom(other.Append(report.LastEntry), firstEntry.Index) {
		current.missingEntry = firstEntry
	}
	c.fork.conflicts[report.ID], c.fork.otherBranch = current, other
	if c.isOnOtherBranch(c.recovery.knownCommittedEntry) {
		c.recovery.knownCommittedEntry = c.record.Applied
	}
	if c.node != nil && report.ID == c.leader {
		c.forgetLeader()
	}
	if (report.IsProven || !hasProposalsFrom(c.history, firstEntry.Index)) && c.isSupersededBy(report) {
		c.config.Logger.Warn("no client has seen this member's branch of the log; discarding it and rejoining")
		c.discardState()
	} else {
		c.fenceIfUnproven(current)
	}
	return false
}

// hasProposalsFrom reports whether history has an entry from index on that is not the first of its term.
func hasProposalsFrom(history model.History, index uint64) bool {
	termCount := len(history.TermStarts) - len(history.SliceThrough(index-1).TermStarts)
	return history.LastIndex >= index+uint64(termCount)
}

// isSupersededBy reports whether the sender of report belongs to a group that works without this
// member. A sole voter always has a leader, so it yields to any newer member list.
func (c *Core) isSupersededBy(report wire.MemberReport) bool {
	if countVoters(c.record.Members) == 1 && countVoters(report.Members) > 1 {
		return true
	}
	isLasting := c.now-c.fork.conflicts[report.ID].firstReportedAt >= conflictTicks
	// The indexes of two branches have no order, so a proof takes precedence over them.
	hasNewerMembers := report.IsProven || report.MembershipIndex >= c.record.MembershipIndex
	return isLasting && report.IsLeader && c.leader == raft.None && hasNewerMembers
}

// isOnOtherBranch keeps the entries of a conflicting branch from restricting votes.
func (c *Core) isOnOtherBranch(entry model.EntryID) bool {
	own := c.getCommittedHistory()
	return own.Contradicts(entry) || (c.fork.otherBranch.Contains(entry) && !own.Contains(entry))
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

// forgetDepartedPeers bounds the maps of forkState.
func (c *Core) forgetDepartedPeers() {
	maps.DeleteFunc(c.fork.comparedTerms, func(id, _ uint64) bool { return findMemberByID(c.record.Members, id) < 0 })
	maps.DeleteFunc(c.fork.conflicts, func(id uint64, conflict conflict) bool {
		return findMemberByID(c.record.Members, id) < 0 && c.now-conflict.reportedAt >= conflictTicks
	})
}
