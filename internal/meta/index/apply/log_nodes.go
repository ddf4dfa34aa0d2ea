package apply

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) setLogNodes(command *indexcmd.SetLogNodes) error {
	if command.Replaces != t.LogNodes.ChangedAt || t.LogNodes.ChangedAt == t.batch.index {
		return model.Errorf(model.CodeConflict, "the log nodes last changed at log index %d, expected %d",
			t.LogNodes.ChangedAt, command.Replaces)
	}
	if !command.Nodes.IsWriteQuorum(func(recoverylog.Node) bool { return true }) || command.Nodes.QuorumSize < 1 {
		return model.Errorf(model.CodeInvalidArgument, "the %d log nodes contain no write quorum of size %d",
			len(command.Nodes.Nodes), command.Nodes.QuorumSize)
	}
	t.storeLogNodes(t.LogNodes.BuildSuccessor(command, t.batch.index))
	return nil
}

func (t *Transaction) abandonLogNodes(command *indexcmd.AbandonLogNodes) {
	logNodes := t.LogNodes
	logNodes.AbandonedAt = t.batch.index
	t.storeLogNodes(logNodes)
	if command.MayHaveLostChanges {
		t.Settings.PossibleLossAt, t.Settings.MayLackDisks = max(t.batch.time, 1), true
		t.Settings.CollectionEnabled = false
		if t.Format >= model.Format6 {
			t.Branch = max(t.GetBranch()+1, model.Lineage(command.WallTime))
			t.skipIDsOfOtherBranches(command.WallTime)
			// The clock has advanced since the cold start, but no event was delivered.
			t.recordRestoreLoss(command.WallTime, func(queue *change.Queue) int64 { return queue.DeliveredUntil })
		}
	}
}

func (t *Transaction) storeLogNodes(logNodes indexcmd.LogNodes) {
	t.LogNodes = logNodes
	t.setRecord(rows.TableLogNodes.EncodePrefix(), &logNodes)
}
