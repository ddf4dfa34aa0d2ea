package apply

import "photostore/internal/cluster/model"

// recordPossibleFork takes indexcmd.Maintenance.MayHaveForked, before the clocks advance. Only logs of release
// 0.4.0 have it.
func (t *Transaction) recordPossibleFork(mayHaveForked *bool) {
	switch {
	case mayHaveForked == nil || t.Format < model.Format4:
	case !*mayHaveForked:
		t.ForkTime = 0
	case t.ForkTime == 0:
		t.ForkTime = max(t.LeaderTime, t.WallTime)
	}
}
