package controller

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// proposalTimeout bounds the wait for one change. A change that takes effect later is harmless,
// because each carries its preconditions.
const proposalTimeout = 5 * time.Second

// Cluster is the metadata leader as a Runner uses it. Its methods are called concurrently.
type Cluster interface {
	// GetView returns the locally applied state, whose Map is not nil. Every heartbeat calls it.
	GetView() View
	// ProposeChange returns nil once GetView reflects the change.
	ProposeChange(ctx context.Context, change *ring.Change) error
	// GetLogView returns View.Log.
	GetLogView() *LogView
	// ProposeLogNodes returns nil once GetLogView reflects the change.
	ProposeLogNodes(ctx context.Context, command *indexcmd.SetLogNodes) error
	// ProposeCommand returns nil once GetView reflects the command.
	ProposeCommand(ctx context.Context, command *indexcmd.Command) error
}

// Runner drives a Controller with the real clock for one term of leadership.
type Runner struct {
	controller *Controller
	cluster    Cluster
	logger     *slog.Logger
	// reports wakes the loop of Controller.StepFailures.
	reports chan struct{}
	// flushes wakes the loop of Controller.StepCoding.
	flushes chan struct{}
}

// NewRunner returns a runner whose methods may be called before and during Run.
func NewRunner(cluster Cluster, logger *slog.Logger) *Runner {
	return &Runner{
		controller: New(), cluster: cluster, logger: logger,
		reports: make(chan struct{}, 1), flushes: make(chan struct{}, 1),
	}
}

// Run proposes the controller's changes until ctx ends. Failures have a loop of their own, because a plan for
// 3,000 nodes takes a second.
func (r *Runner) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		wait.RunSteps(ctx, r.reports, func() time.Duration {
			return r.runStep(ctx, r.getView(), r.controller.StepFailures)
		})
	})
	loops.Go(func() { r.runCoding(ctx) })
	wait.RunSteps(ctx, nil, func() time.Duration {
		view := r.getView()
		if command := r.controller.PlanLogNodes(view); command != nil {
			r.proposeLogNodes(ctx, command)
			view = r.getView()
		}
		return r.runStep(ctx, view, r.controller.StepPlacement)
	})
}

// runStep returns the delay before the next step.
func (r *Runner) runStep(ctx context.Context, view View, step func(time.Time, View) *ring.Change) time.Duration {
	if change := step(time.Now(), view); change != nil && r.proposeChange(ctx, view.Map, change) {
		return 0
	}
	return StepInterval
}

func (r *Runner) getView() View {
	view := r.cluster.GetView()
	view.Log = r.cluster.GetLogView()
	return view
}

func (r *Runner) proposeLogNodes(ctx context.Context, command *indexcmd.SetLogNodes) {
	proposalContext, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	var names []string
	for _, node := range command.Nodes.Nodes {
		names = append(names, node.Name)
	}
	if err := r.cluster.ProposeLogNodes(proposalContext, command); err == nil {
		r.logger.Info("log nodes changed", "data_nodes", names, "failure_domain", command.Nodes.DomainLevel)
	} else if ctx.Err() == nil {
		r.logger.Warn("change of the log nodes failed", "error", err)
	}
}

// proposeChange reports whether the map has advanced.
func (r *Runner) proposeChange(ctx context.Context, before *ring.Map, change *ring.Change) bool {
	proposalContext, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	if err := r.cluster.ProposeChange(proposalContext, change); err != nil {
		if ctx.Err() == nil {
			r.logger.Warn("map change failed", "error", err)
		}
		return false
	}
	after := r.cluster.GetView().Map
	if len(change.Moves) > 0 {
		r.logger.Debug("owners changed", "partitions", len(change.Moves), "epoch", after.GetEpoch())
		return after.GetEpoch() > before.GetEpoch()
	}
	for node := range after.Nodes() {
		previous := before.GetNode(node.ID)
		isNewProcess := previous == nil || previous.Incarnation != node.Incarnation
		if isNewProcess || previous.FormatState() != node.FormatState() || previous.State != node.State {
			r.logger.Info("data node changed", "data_node", node.Name, "id", node.ID, "incarnation", node.Incarnation,
				"state", node.FormatState(), "epoch", node.Version)
		}
	}
	return after.GetEpoch() > before.GetEpoch()
}

// HandleHeartbeat serves wire.MethodHeartbeat.
func (r *Runner) HandleHeartbeat(request *wire.HeartbeatRequest) (*wire.HeartbeatReply, error) {
	return r.controller.HandleHeartbeat(r.getView(), request)
}

// ReportSilentDomain serves wire.MethodReportSilentDomain.
func (r *Runner) ReportSilentDomain(node model.NodeID) {
	r.controller.ReportSilentDomain(r.cluster.GetView(), node)
	wait.Notify(r.reports)
}

// GetWriteWeights calls Controller.GetWriteWeights.
func (r *Runner) GetWriteWeights() ring.WriteWeights { return r.controller.GetWriteWeights() }

// BuildStatus calls Controller.BuildStatus for the present.
func (r *Runner) BuildStatus() *statusapi.Status {
	return r.controller.BuildStatus(time.Now(), r.getView())
}

// SelectWorkingLogNodes returns a predicate for the log nodes that are up, and take frames in the tail file that their
// set names.
func (r *Runner) SelectWorkingLogNodes() func(recoverylog.Node) bool {
	placementMap := r.cluster.GetView().Map
	return r.controller.detector.buildFleetReport(placementMap).selectWorkingLogNodes(placementMap, nil)
}

// GetMovementVnodes calls Controller.GetMovementVnodes for the present.
func (r *Runner) GetMovementVnodes() int {
	return r.controller.GetMovementVnodes(time.Now(), r.getView())
}

// PreviewChange serves wire.MethodPreviewChange.
func (r *Runner) PreviewChange(change *ring.Change) (*statusapi.Preview, error) {
	return r.controller.PreviewChange(r.getView(), change)
}
