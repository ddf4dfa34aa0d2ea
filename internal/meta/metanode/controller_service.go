package metanode

import (
	"cmp"
	"context"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ratelimit"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/copyclaims"
)

var errNotLeader error = model.Errorf(model.CodeNotLeader, "this metadata node is not the leader")

func (n *node) registerControllerHandlers(server *rpc.Server) {
	wire.MethodCheckAddress.Handle(server, newAddressChecker(n.clientConfig.Credentials).checkAddress)
	wire.MethodHeartbeat.Handle(server, n.handleHeartbeat)
	handleOnLeader(n, server, wire.MethodGatewayHeartbeat, n.handleGatewayHeartbeat)
	handleOnLeader(n, server, wire.MethodReportUsage, newUsageHandler())
	handleOnLeader(n, server, wire.MethodReportSilentDomain, reportSilentDomain)
	handleOnLeader(n, server, wire.MethodScanLifecycle, n.scanLifecycle)
	n.staleCopies.claims = copyclaims.NewTable()
	handleOnLeader(n, server, wire.MethodClaimCopies, n.claimCopies)
	handleOnLeader(n, server, wire.MethodExpediteCopies, n.expediteCopies)
	handleOnLeader(n, server, wire.MethodPreviewChange, previewChange)
	handleOnLeader(n, server, wire.MethodAssessStop, n.assessStop)
	handleOnLeader(n, server, wire.MethodClaimStripes, claimStripes)
	handleOnLeader(n, server, wire.MethodFlushCoding, n.flushCoding)
	handleOnLeader(n, server, wire.MethodGetStatus, n.buildStatus)
}

// handleOnLeader serves a method while this node runs the controller, and refuses it otherwise.
func handleOnLeader[Request, Response any](
	n *node, server *rpc.Server, method rpc.Method[Request, Response],
	serve func(context.Context, *controller.Runner, *Request) (*Response, error),
) {
	method.Handle(server, func(ctx context.Context, request *Request) (*Response, error) {
		runner := n.controller.Load()
		if runner == nil {
			return nil, n.explainMissingController(ctx)
		}
		return serve(ctx, runner, request)
	})
}

func (n *node) explainMissingController(ctx context.Context) error {
	if !n.group.GetStatus().IsLeader {
		return errNotLeader
	}
	return cmp.Or(n.waitUntilStored(ctx, 0), errNotLeader)
}

func (n *node) handleHeartbeat(ctx context.Context, request *wire.HeartbeatRequest) (*wire.HeartbeatReply, error) {
	if err := n.commits.ObserveHeartbeat(request); err != nil {
		return nil, err
	}
	runner := n.controller.Load()
	hasFailedTail := request.Report.Tail != nil && request.Report.Tail.Error != ""
	if runner == nil && hasFailedTail && n.index.GetState().Format >= model.Format6 {
		return nil, n.explainMissingController(ctx) // The node evacuates its file for a cold start that waits.
	} else if runner == nil {
		return nil, errNotLeader
	}
	reply, err := runner.HandleHeartbeat(request)
	if err == nil {
		err = n.awaitCore(ctx, func(done func(error)) { n.commits.FinishHeartbeat(request, reply, done) })
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func (n *node) handleGatewayHeartbeat(
	_ context.Context, runner *controller.Runner, report *statusapi.GatewayStatus,
) (*wire.GatewayHeartbeatReply, error) {
	n.gateways.recordReport(*report, time.Now())
	return &wire.GatewayHeartbeatReply{WriteWeights: runner.GetWriteWeights()}, nil
}

// newUsageHandler returns a handler with a ledger of its own. A new leader therefore forgives the keys' debts.
func newUsageHandler() func(context.Context, *controller.Runner, *ratelimit.Report) (*ratelimit.Reply, error) {
	var ledger ratelimit.Ledger
	return func(_ context.Context, _ *controller.Runner, report *ratelimit.Report) (*ratelimit.Reply, error) {
		return ledger.SettleReport(report, time.Now()), nil
	}
}

func reportSilentDomain(
	_ context.Context, runner *controller.Runner, report *wire.SilentDomainReport,
) (*rpc.Empty, error) {
	runner.ReportSilentDomain(report.Node)
	return &rpc.Empty{}, nil
}

func previewChange(_ context.Context, runner *controller.Runner, change *ring.Change) (*statusapi.Preview, error) {
	return runner.PreviewChange(change)
}

func (n *node) buildStatus(ctx context.Context, runner *controller.Runner, _ *rpc.Empty) (*statusapi.Status, error) {
	// A leader that was replaced without noticing must not report.
	if err := cmp.Or(n.group.ReadBarrier(ctx), n.waitUntilStored(ctx, 0)); err != nil {
		return nil, err
	}
	status := n.assembleStatus(runner)
	return status, n.events.AddToStatus(status)
}

// buildLocalStatus returns nil unless this node leads. It does not confirm that with a majority.
func (n *node) buildLocalStatus() *statusapi.Status {
	if runner := n.controller.Load(); runner != nil {
		return n.assembleStatus(runner)
	}
	return nil
}

func (n *node) assembleStatus(runner *controller.Runner) *statusapi.Status {
	status := runner.BuildStatus()
	status.ClusterID = n.index.GetState().Cluster.FormatHex()
	status.Leader = n.group.GetStatus().LeaderName
	status.MetaNodes = n.group.ListMembers()
	n.upgrades.AddMemberLabels(status.MetaNodes)
	status.Gateways = n.gateways.listGateways(time.Now(), n.index.ListGateways())
	status.Mirrors = controller.DescribeMirrors(n.readClusterTime(), n.index.ListMirrors())
	status.Clock = n.describeClock()
	status.IsLogFull = n.commits.IsLogFull()
	log := n.keeper.Load().Assess()
	status.IsRecoverable, status.HasRecoveryGap, status.LacksLogCopies = log.IsRecoverable, log.HasGap, log.LacksCopies
	status.RefusedNodes = append(status.RefusedNodes, n.upgrades.ListRefusedNodes(status.DataNodes)...)
	controller.Summarize(status)
	controller.ApplyWriteRefusal(status, n.commits.CheckWriteQuorum())
	status.Advice = append(status.Advice, adviseOnSlowMembers(status.MetaNodes)...)
	status.Advice = append(status.Advice, n.adviseOnStaleCopies()...)
	n.upgrades.AddToStatus(status)
	return status
}

func (n *node) assessStop(
	ctx context.Context, runner *controller.Runner, ids *[]model.NodeID,
) (*statusapi.StopAssessment, error) {
	if err := n.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return runner.AssessStop(ctx, *ids)
}

// GetView implements controller.Cluster.
func (n *leaderTerm) GetView() controller.View {
	_, nextTime := n.previewClusterTime()
	return controller.View{
		State: n.commits.DescribeState(n.index.GetState()), Map: n.index.GetMap(), Settings: n.index.GetSettings(),
		ReadUsage: n.index.ListObjectDigests, ReadGroupUsage: n.index.ListGroupDigests,
		ReadCodingQueue: n.readCodingQueue, ClockOffset: n.readLatestOffset(),
		ClusterTimeOffset: time.Until(nextTime),
	}
}

// readLatestOffset returns the members' time, by which the index dates backups, minus this node's.
func (n *leaderTerm) readLatestOffset() time.Duration {
	now := time.Now()
	if members := n.clock.readMembers(now); !members.IsZero() {
		return members.Latest.Sub(now)
	}
	return 0
}

// ProposeChange implements controller.Cluster.
func (n *leaderTerm) ProposeChange(ctx context.Context, change *ring.Change) error {
	_, err := n.client.Commit(ctx, indexcmd.Command{MapChange: change})
	return err
}
