package metanode

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/telemetry"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/logchain"
)

// maxSegmentAge bounds the time for which an entry has only the copies in the tail files, which nothing repairs.
const maxSegmentAge = 10 * time.Minute

func (n *node) registerRecoveryChain(server *rpc.Server, metrics prometheus.Registerer) {
	n.registerCheckpointUploads(server)
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_index_recoverable",
		Help: "1 on the leader if the data nodes can restore the exact index, and otherwise 0.",
	}, func() float64 {
		return telemetry.EncodeFlag(n.controller.Load() != nil && n.keeper.Load().Assess().IsRecoverable)
	})
}

func (n *leaderTerm) newKeeper(runner *controller.Runner) *logchain.Keeper {
	return logchain.NewKeeper(logchain.KeeperConfig{
		Index: n.index, Client: n.client, Blobs: n.newBlobStore(n.client), ListMembers: n.group.ListMembers,
		WaitUntilStored: n.waitUntilStored, GetStoredHeader: n.commits.GetStoredHeader,
		SelectWorkingLogNodes: runner.SelectWorkingLogNodes, GetCapacityBytes: runner.GetCapacityBytes,
		NeedsSegmentAfter: func(end uint64) bool { return n.commits.GetTailUsage().NeedsSegmentAfter(end) },
		// A pass of erasure removes the entries that are one interval old from the Raft log.
		MaxSegmentAge: min(maxSegmentAge, n.erasureInterval/2), Logger: n.logger,
	})
}

func (n *node) handleUploadCheckpoint(
	ctx context.Context, id *recoverylog.CheckpointID,
) (*recoverylog.CheckpointRef, error) {
	client := metaclient.New(n.clientConfig)
	defer client.Close()
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	n.logger.Info("uploading a checkpoint to the data nodes")
	diskCount := len(slices.Collect(placementMap.Nodes()))
	passes, _ := n.handleListErasurePasses(ctx, &rpc.Empty{})
	_, createdAt := n.index.GetAppliedTime()
	commandCount, state := n.index.GetCommandCount(), n.index.GetState()
	uploaded, err := logchain.UploadCheckpoint(ctx, n.newBlobStore(client), *id, diskCount, n.group.ExportCheckpoint)
	uploaded.StartCommandCount, uploaded.UploadCommandCount = commandCount, n.index.GetCommandCount()-commandCount
	uploaded.CreatedAt = createdAt.UnixMilli()
	if state.Format >= model.Format6 {
		uploaded.SealingKey = state.SealingKey
	}
	if len(*passes) > 0 {
		uploaded.ErasedUntil = (*passes)[len(*passes)-1].ErasedUntil
	}
	return &uploaded, err
}
