package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// A member whose log lacks an entry that a client may have seen fences itself (invariant I10). It durably stops
// voting, leading and answering, and its peers on the same branch follow. It does so in three cases:
//
//  1. The recovery log, a witness or the fence of a peer names an entry that its committed log contradicts.
//  2. Every member's log ends before such an entry. Nothing was overwritten, so this ends if a longer log returns.
//  3. The node at a member's address has a newer lineage of its cluster that is open to clients. The address may be
//     that of a removed member, so no peer adopts this fence, and a newer member list ends it.

// compareFences adopts the fence of a peer on the same branch, and ends one of case 2 or 3.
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

// fenceIfContradicted applies case 1 to an entry that is known to be committed.
func (c *Core) fenceIfContradicted(committed model.EntryID) {
	// A leader holds every entry of its own term.
	exceedsOwnTerm := c.role == raft.StateLeader &&
		committed.Term == c.state.Term && committed.Index > c.lastEntry.Index
	if exceedsOwnTerm || c.getCommittedHistory().Contradicts(committed) {
		c.Fence(model.Fence{MissingEntry: committed, IsFork: true})
	}
}

// fenceIfRegressed applies case 2. A peer's report counts only if the peer knew of the entry when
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
		c.Fence(model.Fence{MissingEntry: committed})
	}
}

// fenceIfSuperseded applies case 3 to the reply to a probe of member, unless member may have been removed.
func (c *Core) fenceIfSuperseded(member model.Member, report wire.MemberReport) {
	isAhead := func(peer model.Member) bool { return c.hasNewerMemberList(c.getPeer(peer.ID).report) }
	mayBeOutdated := c.isRemoved() || c.record.Applied.Index < c.state.Commit ||
		slices.ContainsFunc(c.record.Members, isAhead)
	if report.IsClosed || mayBeOutdated || findMemberByID(c.record.Members, member.ID) < 0 {
		return
	}
	if own := c.GetReport(); !c.fork.isDiscarding && report.Supersedes(own.Group, own.Cluster, own.Lineage) {
		c.Fence(model.Fence{MissingEntry: report.Applied, IsFork: true, IsSuperseded: true})
	}
}

// isRemoved reports whether the newest member list that this node knows of lacks its name. The group
// may then have no member in common with this node's own list.
func (c *Core) isRemoved() bool {
	return findMemberByName(c.record.Members, c.config.Name) < 0 || c.fork.removalIndex > c.record.MembershipIndex
}

// Fence restarts the Raft node, which ends any leadership. The new node exchanges no messages,
// but it applies the committed entries, so that a backup of this member holds its whole branch.
func (c *Core) Fence(fence model.Fence) {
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
		"metadata node %s is fenced: %s the committed entry %d of term %d; "+
			"start it on its newer disk, or run 'photostore restore'",
		c.config.Name, cause, fence.MissingEntry.Index, fence.MissingEntry.Term)
}
