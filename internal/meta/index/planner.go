package index

import (
	"iter"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/meta/index/maintenance"
	"photostore/internal/meta/index/query"
)

// MaintenancePlanner runs a maintenance.Planner on the newest view, for one term of leadership. It is not safe
// for concurrent use.
type MaintenancePlanner struct {
	index *Index
	maintenance.Planner
}

// NewMaintenancePlanner returns the MaintenancePlanner of a member that has just become the leader.
func NewMaintenancePlanner(index *Index) *MaintenancePlanner {
	planner := maintenance.Planner{ListSplitKeys: index.listSplitKeys, ErasureInterval: DefaultErasureInterval}
	return &MaintenancePlanner{index: index, Planner: planner}
}

// SetErasureInterval replaces DefaultErasureInterval, which bounds the age of the recorded changes.
func (p *MaintenancePlanner) SetErasureInterval(interval time.Duration) {
	p.ErasureInterval = interval
}

// Plan returns the next bounded step of maintenance. The caller commits the commands as one batch
// and calls Plan again: at once if it returned any, and otherwise after about 100 ms. Commands
// that fail to commit are planned again later.
//
// elapsed is the monotonic time since leadership began, and now the wall clock.
func (p *MaintenancePlanner) Plan(elapsed time.Duration, now time.Time) (commands []indexcmd.Command) {
	err := p.index.readView(func(v *view) {
		p.ReadInParallel = v.scanInParallel
		for _, step := range p.PlanStep(&v.View, elapsed, now) {
			commands = append(commands, indexcmd.Command{Maintenance: step})
		}
		p.index.metrics.scannedVersions.Add(float64(p.GetScannedCount()))
	})
	if err != nil {
		p.index.config.Logger.Error("plan maintenance", "error", err)
		return nil
	}
	return commands
}

// scanInParallel is readInParallel for long reads, on a bounded share of the cores.
func (v *view) scanInParallel(count int, read func(*query.View, int)) {
	v.RecordError(runWorkers(newWorkerSlots(), min(count, getScanWorkerCount()), count,
		func(indexes iter.Seq[int]) error {
			clone := v.clone()
			for i := range indexes {
				read(&clone.View, i)
			}
			return clone.close()
		}))
}
