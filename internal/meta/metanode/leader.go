package metanode

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/index"
)

const (
	maintenanceInterval    = 100 * time.Millisecond
	progressUpdateInterval = 500 * time.Millisecond
	// diskReportTimeout is the time that the members get to report their disks to a new leader.
	diskReportTimeout = 5 * time.Second
)

// leaderTerm is the node during one term that it leads.
type leaderTerm struct {
	*node
	// client commits the leader's own commands, by the same path as any other client's. They do not wait for
	// the recovery log, and are proposed even while that has no write quorum.
	client *metaclient.Client
	// maintainedIndex covers the last batch of commitMaintenance.
	maintainedIndex atomic.Uint64
}

// runLeaderDuties runs a new controller and a new maintenance planner for each term that this node leads.
func (n *node) runLeaderDuties(ctx context.Context) {
	for ctx.Err() == nil {
		termCtx, err := n.group.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		n.commits.Tick()
		// The duties start from the whole committed state, which a new leader may not have applied.
		if n.group.ReadBarrier(termCtx) != nil || n.index.GetMap() == nil ||
			n.upgrades.RaiseStoredFormat(termCtx, n.group.Propose) != nil || n.waitUntilStored(termCtx, 0) != nil {
			_ = wait.Sleep(ctx, maintenanceInterval) // The loop ends with ctx.
			continue
		}
		term := &leaderTerm{node: n, client: metaclient.New(n.clientConfig)}
		term.client.ObserveState(term.GetView().State) // The first commit then need not search for the leader.
		runner := controller.NewRunner(term, n.logger)
		keeper := term.newKeeper(runner)
		n.keeper.Store(keeper)
		n.controller.Store(runner)
		var duties sync.WaitGroup
		duties.Go(func() { runner.Run(termCtx) })
		duties.Go(func() { term.runMaintenance(termCtx) })
		duties.Go(func() { keeper.Run(termCtx) })
		duties.Go(func() { n.events.Run(termCtx, term.commitMaintenance) })
		duties.Go(func() { term.runGatewayUpdates(termCtx) })
		duties.Go(func() { term.runProgressUpdates(termCtx, runner) })
		duties.Go(func() { n.upgrades.Run(termCtx, term.client, n.buildLocalStatus) })
		<-termCtx.Done()
		n.controller.Store(nil)
		duties.Wait()
		term.client.Close()
	}
}

func (n *leaderTerm) runMaintenance(ctx context.Context) {
	planner := index.NewMaintenancePlanner(n.index)
	planner.SetErasureInterval(n.erasureInterval)
	start := time.Now()
	wait.RunSteps(ctx, nil, func() time.Duration {
		n.lifecycle.exchange(planner)
		poll := n.clock.readPoll(time.Now())
		if poll.bounds.IsZero() {
			return clockRetryInterval
		}
		planner.LatestWallTime = poll.bounds.Latest.UnixMilli()
		commands := append(planner.Plan(time.Since(start), poll.bounds.Earliest), n.planIDKey()...)
		if position := slices.IndexFunc(commands, isClockAdvance); position >= 0 {
			poll.describeReadings(commands[position].Maintenance)
		}
		if update := n.planIndexFull(time.Since(start)); update != nil {
			commands = append(commands, indexcmd.Command{UpdateSettings: update})
		}
		if len(commands) > 0 {
			if n.commitMaintenance(ctx, commands) {
				return 0
			}
			planner.DiscardLifecycleScan()
		}
		return maintenanceInterval
	})
}

func isClockAdvance(command indexcmd.Command) bool {
	return command.Maintenance != nil && command.Maintenance.AdvanceClock != nil
}

// runProgressUpdates keeps the size of the current movement in the index, so that the next leader
// reports the same progress.
func (n *leaderTerm) runProgressUpdates(ctx context.Context, runner *controller.Runner) {
	wait.Repeat(ctx, progressUpdateInterval, func() {
		total := runner.GetMovementVnodes()
		if total != n.index.GetSettings().MovementVnodes {
			update := &indexcmd.UpdateSettings{MovementVnodes: &total}
			n.commitMaintenance(ctx, []indexcmd.Command{{UpdateSettings: update}})
		}
	})
}

// commitMaintenance reports whether every command succeeded. It stays one batch ahead of the recovery log.
func (n *leaderTerm) commitMaintenance(ctx context.Context, commands []indexcmd.Command) bool {
	if !n.commits.AdmitMaintenance() || n.waitUntilStored(ctx, model.LogIndex(n.maintainedIndex.Load())) != nil {
		return false
	}
	results, err := n.client.CommitAll(ctx, commands)
	n.maintainedIndex.Store(uint64(n.group.GetStatus().Witness.Index))
	for _, result := range results {
		if result.Error != nil {
			err = result.Error
		}
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("maintenance command failed", "error", err)
	}
	return err == nil
}

// planIndexFull returns the update that makes Settings.IndexFull match the members' disks, or nil.
func (n *node) planIndexFull(termAge time.Duration) *indexcmd.UpdateSettings {
	shortage := n.group.CheckDiskSpace()
	isFull := shortage != nil
	if isFull == n.index.GetSettings().IndexFull || (!isFull && termAge < diskReportTimeout) {
		return nil
	}
	n.logger.Warn("metadata disk space changed", "refuses_new_objects", isFull, "cause", shortage)
	return &indexcmd.UpdateSettings{IndexFull: &isFull}
}
