package index

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/meta/index/maintenance"
)

// MaintenancePlanner runs a maintenance.Planner on the newest view, for one term of leadership. It is not safe
// for concurrent use.
type MaintenancePlanner struct {
	index   *Index
	planner maintenance.Planner
}

// NewMaintenancePlanner returns the MaintenancePlanner of a member that has just become the leader.
func NewMaintenancePlanner(index *Index) *MaintenancePlanner {
	planner := maintenance.Planner{SampleRowKeys: index.listFirstRowKeys, ErasureInterval: DefaultErasureInterval}
	return &MaintenancePlanner{index: index, planner: planner}
}

// SetErasureInterval replaces DefaultErasureInterval, which bounds the age of the recorded changes.
func (p *MaintenancePlanner) SetErasureInterval(interval time.Duration) {
	p.planner.ErasureInterval = interval
}

// Plan returns the next bounded step of maintenance. The caller commits the commands as one batch
// and calls Plan again: at once if it returned any, and otherwise after about 100 ms. Commands
// that fail to commit are planned again later.
//
// elapsed is the monotonic time since leadership began, and now the wall clock.
func (p *MaintenancePlanner) Plan(elapsed time.Duration, now time.Time) (commands []indexcmd.Command) {
	err := p.index.readView(func(v *view) {
		for _, step := range p.planner.PlanStep(&v.View, elapsed, now) {
			commands = append(commands, indexcmd.Command{Maintenance: step})
		}
		p.index.metrics.scannedVersions.Add(float64(p.planner.GetScannedCount()))
	})
	if err != nil {
		p.index.config.Logger.Error("plan maintenance", "error", err)
		return nil
	}
	return commands
}

// listFirstRowKeys returns the first key of each table file. The caller holds databaseLock.
func (x *Index) listFirstRowKeys() (rowKeys [][]byte, err error) {
	levels, err := x.database.SSTables()
	for _, file := range slices.Concat(levels...) {
		rowKeys = append(rowKeys, file.Smallest.UserKey)
	}
	return rowKeys, err
}
