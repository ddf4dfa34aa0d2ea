package replica

import (
	"go.etcd.io/raft/v3"

	"photostore/internal/cluster/model"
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
