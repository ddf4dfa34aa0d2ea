package apply

import "photostore/internal/cluster/model"

// EndBranchAtLastWrite follows StartLineage after a fork. The kept branch's clock may have run on after the
// rollback, past the lost writes, so its restore point gets the time of its last write or delete instead.
func (t *Transaction) EndBranchAtLastWrite() {
	if t.Format >= model.Format3 {
		point := &t.RestorePoints[len(t.RestorePoints)-1]
		point.Time = min(point.Time, max(t.VersionTime, t.GatewayTime, t.ChangeTime))
		point.ForkTime, t.ForkTime = min(point.Time, t.ForkTime), 0
	}
}

// recordPossibleFork takes indexcmd.Maintenance.MayHaveForked, before the clocks advance.
func (t *Transaction) recordPossibleFork(mayHaveForked *bool) {
	switch {
	case mayHaveForked == nil || t.Format < model.Format4:
	case !*mayHaveForked:
		t.ForkTime = 0
	case t.ForkTime == 0:
		t.ForkTime = max(t.LeaderTime, t.WallTime)
	}
}
