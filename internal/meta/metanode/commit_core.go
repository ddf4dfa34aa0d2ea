package metanode

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/logclient"
)

// startCommitCore sets n.commits. The caller calls stop last, because the commits that are in progress during a
// handover still need the core.
func (n *node) startCommitCore(address string, transport *rpc.Client, metrics prometheus.Registerer) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	// The other members may reach a data node from which this one is cut off (promise P6).
	transport.UseRelays(func(string) []string {
		members := slices.Clone(n.group.GetStatus().Members)
		return slices.DeleteFunc(members, func(member string) bool { return member == address })
	})
	n.commits = commit.New(commit.Config{
		Address: address, Member: n.group, Storage: n.group.GetStorage(), Index: n.index,
		Network: logclient.NewNetwork(ctx, transport), ReadClock: time.Now, StampBatch: n.stampBatch,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: n.logger,
		ScheduleTick:       func(delay time.Duration) { time.AfterFunc(delay, n.commits.Tick) },
		RecordCommit:       newCommitRecorder(metrics),
		TransferLeadership: func(address string) { go n.group.StartTransfer(address) },
		RequestSegment: func() {
			if keeper := n.keeper.Load(); keeper != nil {
				keeper.RequestSegment()
			}
		},
	})
	n.hasCommitCore.Store(true)
	go wait.Repeat(ctx, commit.TickInterval, n.commits.Tick)

	wire.MethodPushProgress.HandleInline(n.server,
		func(progress *wire.LogProgress, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
			n.commits.HandleProgress(progress)
			responder.Respond(nil, nil, nil)
		})
	wire.MethodGetProgress.Handle(n.server,
		func(_ context.Context, request *wire.ProgressRequest) (*wire.LogProgress, error) {
			return n.commits.GetProgress(request)
		})
	wire.MethodReadEntries.Handle(n.server,
		func(_ context.Context, request *wire.ReadEntriesRequest) (*wire.LogPage, error) {
			return n.commits.ReadEntries(request)
		})
	wire.MethodGetConfirmation.Handle(n.server, func(_ context.Context, term *uint64) (*model.Witness, error) {
		return n.commits.GetOldConfirmation(*term)
	})
	wire.MethodConfirmLog.HandleWithOperator(n.server, n.handleConfirmLog)
	return stop
}

// newCommitRecorder returns a commit.Config.RecordCommit.
func newCommitRecorder(metrics prometheus.Registerer) func(applyTime, storeTime time.Duration) {
	durations := promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name: "photostore_commit_phase_seconds", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		Help: "Waits of a batch on the leader: until Raft has applied it, and then until the log nodes have stored it.",
	}, []string{"phase"})
	applying, storing := durations.WithLabelValues("raft"), durations.WithLabelValues("recovery_log")
	return func(applyTime, storeTime time.Duration) {
		applying.Observe(applyTime.Seconds())
		storing.Observe(storeTime.Seconds())
	}
}

// awaitCore passes a callback to start, and returns the callback's argument.
func (n *node) awaitCore(ctx context.Context, start func(done func(error))) error {
	outcomes := make(chan error, 1)
	start(func(err error) { outcomes <- err })
	if len(outcomes) > 0 {
		return <-outcomes
	}
	select {
	case err := <-outcomes:
		return err
	case <-ctx.Done():
		return model.Errorf(model.CodeOutcomeUnknown, "the request was not finished in time: %w", ctx.Err())
	case <-n.group.Done():
		return model.Errorf(model.CodeOutcomeUnknown, "the metadata node has stopped: %w", n.group.Err())
	}
}

// waitUntilStored is commit.Core.AwaitStored. With index 0, it only waits until the applied term is confirmed.
func (n *node) waitUntilStored(ctx context.Context, index model.LogIndex) error {
	return n.awaitCore(ctx, func(done func(error)) { n.commits.AwaitStored(index, commit.WaitTimeout, done) })
}

// getArchivedIndex implements consensus.Config.GetArchivedIndex.
func (n *node) getArchivedIndex() model.LogIndex {
	if logNodes, _ := n.index.GetLogNodes(); logNodes.ChangedAt == 0 {
		return math.MaxUint64
	}
	return model.LogIndex(n.index.GetRecoveryChain().Newest.Last.Index)
}

// getStoredIndex implements consensus.Config.GetStoredIndex. The segments count too, because a member that has just
// started knows of no frame.
func (n *node) getStoredIndex() model.LogIndex {
	if !n.hasCommitCore.Load() {
		return n.getArchivedIndex()
	}
	return max(n.commits.GetStoredIndex(), n.getArchivedIndex())
}

func (n *node) handleConfirmLog(ctx context.Context, operator string, _ *rpc.Empty) (*rpc.Empty, error) {
	err := n.awaitCore(ctx, n.commits.ConfirmLog)
	n.group.LogAdminAction("ConfirmLog", "", operator, err)
	return nil, err
}
