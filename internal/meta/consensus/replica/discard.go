package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/raftlog"
)

// DiscardState makes this member an empty one, on an operator's decision. The state machine keeps
// its files until a snapshot replaces them.
func (c *Core) DiscardState() error {
	if c.leader != raft.None || c.recovery.isBootstrapping {
		return model.Errorf(model.CodeInvalidRequest,
			"metadata node %s belongs to a group that has a leader", c.config.Name)
	}
	if CheckEmpty(c.GetReport()) != nil {
		c.config.Logger.Warn("discarding this member's state, which a restore replaces")
		c.discardState()
	}
	return nil
}

// noteFormerMember takes the report of the node at the address of member, whose disk may precede a restore.
func (c *Core) noteFormerMember(member model.Member, report wire.MemberReport) {
	if peer := c.peers[member.ID]; peer != nil {
		peer.formerID = raft.None
		if report.Name == member.Name && slices.Contains(c.record.FormerGroups, report.Group) {
			peer.formerID = report.ID
		}
	}
}

// chooseFormerMember returns a peer.formerID, or zero. Without TrustProven, that node may hold changes that this log
// lacks.
func (c *Core) chooseFormerMember() (id uint64) {
	for _, member := range c.record.Members {
		if peer := c.peers[member.ID]; peer != nil && c.getTrust() == TrustProven {
			id = max(id, peer.formerID)
		}
	}
	return id
}

// discardIfReplaced obeys the leader of a group that continues this member's log. It then admits this member again.
func (c *Core) discardIfReplaced(report wire.MemberReport) {
	if report.Group != c.record.Group && c.record.Group != 0 && report.IsProven && report.DiscardedID == c.state.ID &&
		!c.fork.isDiscarding {
		c.config.Logger.Warn("a restore has replaced this member's group; discarding its state and rejoining")
		c.discardState()
	}
}

func (c *Core) discardState() {
	c.stopNode()
	c.fork.isDiscarding = true
}

// issueDiscard runs when no task is pending.
func (c *Core) issueDiscard() {
	c.resetState()
	c.recovery.isLogDiscardPending = true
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
