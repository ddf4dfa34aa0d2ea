package commit

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// ConfirmLog serves wire.MethodConfirmLog. It does nothing in a group that waits for no data node.
//
// Otherwise it gives up the log nodes, so that the controller chooses new ones among the nodes that answer. If the
// term was not confirmed, the silent nodes may hold entries that this log lacks, and the index records that.
func (c *Core) ConfirmLog(done func(error)) {
	var l *leadership
	var isConfirmed bool
	c.Tick()
	c.runLocked(func() { l, isConfirmed = c.leadership, c.memory.confirmed.Term == c.status.Term })
	published, state := c.published.Load(), c.config.Index.GetState()
	finish := func(err error) {
		if err == nil {
			c.update(func() {
				l.dropEpoch()
				l.confirmTerm("an operator has confirmed it")
			})
		}
		done(err)
	}
	switch {
	case l == nil:
		done(errNotLeader)
	case published.problem == nil:
		done(published.writeRefusal)
	case state.Format < model.Format5:
		finish(nil)
	default:
		commands := []indexcmd.Command{{ResetLogNodes: &indexcmd.ResetLogNodes{MayHaveLostChanges: !isConfirmed}}}
		batch := indexcmd.Batch{
			Version: indexcmd.SelectBatchVersion(commands), Cluster: state.Cluster, Lineage: state.Lineage,
			Generation: state.Generation, KnownIndex: state.Index, Commands: commands,
		}
		request := &wire.CommitRequest{Batch: codec.Marshal(batch), IsInternal: true}
		c.Commit(request, func(_ *wire.CommitResponse, err error) {
			if changedAt := c.getLogNodes().ChangedAt; err == nil && changedAt != 0 && changedAt <= state.Index {
				err = model.Errorf(model.CodeUnavailable, "the index has kept its log nodes")
			}
			finish(err)
		})
	}
}
