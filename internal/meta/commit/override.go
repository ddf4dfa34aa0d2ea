package commit

import (
	"errors"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// ConfirmLog serves wire.MethodConfirmLog. It does nothing in a group that waits for no data node.
//
// Otherwise it abandons the log nodes. The controller chooses new ones among the nodes that answer, and the log moves
// to them as from lost nodes, so nothing is acknowledged before they have every entry since the last stored frame.
// If the term was not confirmed, the silent nodes may hold entries that this log lacks, and the index records that.
func (c *Core) ConfirmLog(done func(error)) {
	var l *leadership
	var isConfirmed bool
	c.Tick()
	c.runLocked(func() { l, isConfirmed = c.leadership, c.memory.confirmed.Term == c.status.Term })
	published, state := c.published.Load(), c.config.Index.GetState()
	finish := func(err error) {
		if err == nil {
			c.update(func() {
				l.isConfirmedBySeal = false
				l.confirmTerm("an operator has confirmed it")
			})
		}
		done(err)
	}
	switch {
	case l == nil:
		done(errNotLeader)
	case published.problem == nil && !errors.Is(published.writeRefusal, errNoLogNodes):
		done(published.writeRefusal)
	case state.Format < model.Format5:
		finish(nil)
	default:
		command := &indexcmd.AbandonLogNodes{MayHaveLostChanges: !isConfirmed}
		if state.Format >= model.Format6 {
			command.WallTime = c.config.ReadClock().UnixMilli()
		}
		commands := []indexcmd.Command{{AbandonLogNodes: command}}
		batch := indexcmd.Batch{
			Version: indexcmd.SelectBatchVersion(commands), Cluster: state.Cluster, Lineage: state.Lineage,
			Generation: state.Generation, KnownIndex: state.Index, Commands: commands,
		}
		request := &wire.CommitRequest{Batch: codec.Marshal(batch), IsInternal: true}
		c.Commit(request, func(_ *wire.CommitResponse, err error) {
			if err == nil && c.getLogNodes().AbandonedAt <= state.Index {
				err = model.Errorf(model.CodeUnavailable, "the index has kept its log nodes")
			}
			finish(err)
		})
	}
}
