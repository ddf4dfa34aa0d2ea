// Package metanode is the metadata server. It serves the index through the Raft group and, while
// it leads the group, runs the placement controller and the index's maintenance.
package metanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"photostore/internal/base/pebblelog"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/consensus"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/notify"
	"photostore/internal/meta/upgrade"
)

// drainTimeout bounds the wait for requests in progress when the node stops.
const drainTimeout = 2 * time.Second

// Config configures a metadata node. It names no peers: they come from init or member add.
type Config struct {
	Name             string
	Directory        string
	ListenAddress    string
	AdvertiseAddress string
	// MonitorAddress is only reported in the status.
	MonitorAddress string
	Credentials    *rpc.Credentials
	// MemoryBytes is the budget of the process. CacheBytes, unless zero, replaces its share for
	// index.Config.CacheBytes.
	MemoryBytes, CacheBytes int64
	// SetHeapLimit is debug.SetMemoryLimit.
	SetHeapLimit func(int64) int64
	// ErasureInterval separates the passes that remove deleted keys and metadata from the files.
	ErasureInterval time.Duration
	// Labels serve only the status, which says whether the group survives the loss of a failure domain.
	Labels ring.Labels
	// HeldFormat, unless zero, keeps the leader from raising the format above it.
	HeldFormat model.Format
	// NewBlobStore returns the writer of the recovery log's blobs, which commits through client.
	NewBlobStore func(client *metaclient.Client) logchain.BlobStore
	// ReserveBytes is consensus.Config.ReserveBytes.
	ReserveBytes      uint64
	Logger            *slog.Logger
	Metrics           prometheus.Registerer
	SetReadinessCheck func(func() error)
}

type node struct {
	index  *index.Index
	group  *consensus.Node
	server *rpc.Server
	logger *slog.Logger
	// commits decides when a response may be sent.
	commits *commit.Core
	// hasCommitCore guards commits for the goroutines of group, which start earlier.
	hasCommitCore atomic.Bool
	// keeper belongs to the last term that this node has led.
	keeper       atomic.Pointer[logchain.Keeper]
	newBlobStore func(*metaclient.Client) logchain.BlobStore
	// erasureInterval is Config.ErasureInterval, or its default.
	erasureInterval time.Duration
	// listings has a unit for each listing that is being read.
	listings *semaphore.Weighted
	// erasure is a copy of the newest progress, or nil just after the start.
	erasure atomic.Pointer[erasureProgress]
	// objectCommandLog samples the batches in which an operator changes objects.
	objectCommandLog rate.Sometimes
	// clientConfig configures leaderTerm.client.
	clientConfig metaclient.Config
	// controller is nil unless this node leads the group.
	controller  atomic.Pointer[controller.Runner]
	gateways    gatewayRegistry
	upgrades    *upgrade.Runner
	clock       clusterClock
	lifecycle   lifecycleRequests
	events      *notify.Runner
	staleCopies staleCopies
}

// Run serves until ctx ends or the disk fails. A leader hands over before it returns.
func Run(ctx context.Context, config Config) (err error) {
	memory, err := newMemoryBudget(&config)
	if err != nil {
		return err
	}
	config.SetHeapLimit(memory.getHeapLimit())
	config.Credentials = config.Credentials.WithPriority()
	if err := checkDirectory(config.Directory); err != nil {
		return err
	}
	lock, err := lockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := discardCorruptState(ctx, &config); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()

	indexDirectory, raftDirectory := filepath.Join(config.Directory, "index"), filepath.Join(config.Directory, "raft")
	defer func() {
		if pebble.IsCorruptionError(err) {
			err = errors.Join(err, pebblelog.MarkCorrupt(indexDirectory))
		}
	}()
	if err := consensus.RemoveCheckpoints(vfs.Default, raftDirectory); err != nil {
		return err
	}
	n := &node{logger: config.Logger, listings: semaphore.NewWeighted(memory.getListingCount())}
	n.objectCommandLog.Interval = objectCommandLogInterval
	n.newBlobStore, n.erasureInterval = config.NewBlobStore, cmp.Or(config.ErasureInterval, DefaultErasureInterval)
	reserve := &ballast{
		nodeDirectory: config.Directory, path: filepath.Join(raftDirectory, ballastName), logger: config.Logger,
	}
	fileSystem := reserve.newFileSystem()
	n.index, err = index.Open(index.Config{
		Directory: indexDirectory, FS: fileSystem,
		CacheBytes: memory.cacheBytes, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return fmt.Errorf("open the index in %s: %w", config.Directory, err)
	}
	defer func() { err = errors.Join(err, n.index.Close()) }()

	if err := config.Credentials.CheckCluster(n.index.GetState().Cluster); err != nil {
		return fmt.Errorf("the index in %s: %w", config.Directory, err)
	}
	server := rpc.NewServer(config.Credentials, config.Logger)
	restorer := newRestorer(n, memory.cacheBytes, server)
	n.group, err = consensus.Open(consensus.Config{
		Name: config.Name, Address: config.AdvertiseAddress,
		Directory: raftDirectory, FS: fileSystem, ReserveBytes: config.ReserveBytes,
		Verifier: index.CheckpointVerifier{}, GetLineage: n.getLineage,
		WaitUntilStored: n.waitUntilStored, GetArchivedIndex: n.getArchivedIndex, GetStoredIndex: n.getStoredIndex,
		StageBackup: restorer.stageState, CheckServing: restorer.checkServing,
		StateMachine: n.index, Prefetch: n.index.Prefetch, Server: server,
		Credentials: config.Credentials, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return fmt.Errorf("open the Raft log in %s: %w", config.Directory, err)
	}
	// The index and the log hold the secret access keys.
	if err := errors.Join(os.Chmod(indexDirectory, 0o700), os.Chmod(raftDirectory, 0o700)); err != nil {
		return errors.Join(err, n.group.Close())
	}
	n.clientConfig = metaclient.Config{
		Addresses: []string{config.AdvertiseAddress}, Credentials: config.Credentials, IsInternal: true,
	}
	relayClient := rpc.NewClient(config.Credentials)
	defer relayClient.Close()
	n.server = server
	defer n.startCommitCore(config.AdvertiseAddress, relayClient, config.Metrics)()
	n.upgrades = upgrade.NewRunner(n.index, server, n.group.ListMembers,
		wire.MemberRelease{HeldFormat: config.HeldFormat, Labels: config.Labels, MonitorAddress: config.MonitorAddress},
		config.Logger)
	n.events = notify.NewRunner(n.index, n.waitUntilStored, config.Logger, config.Metrics)
	server.ServeRelay(relayClient, memory.getRelayBytes())
	server.SetReceiveBudget(memory.getArrivalBytes())
	server.SetSendBudget(memory.getResponseBytes())
	n.registerRecoveryChain(server, config.Metrics)
	n.registerIndexHandlers(server)
	n.registerQuorumReadHandler(server)
	n.registerControllerHandlers(server)
	controller.RegisterMirrorMetrics(config.Metrics, n.readClusterTime, n.index.ListMirrors)
	config.Metrics.MustRegister(controller.NewCollector(n.controller.Load), upgrade.NewCollector(n.buildLocalStatus))
	config.SetReadinessCheck(func() error { return cmp.Or(n.group.CheckReady(), n.commits.CheckReady()) })

	ctx, stop := context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { n.runLeaderDuties(ctx) })
	workers.Go(func() { n.runClockPolls(ctx) })
	workers.Go(func() { n.sampleWakeups(ctx) })
	workers.Go(func() { reserve.run(ctx) })
	workers.Go(func() { n.runErasure(ctx, indexDirectory, &config) })
	if isPebbleOffHeap {
		workers.Go(func() { memory.followOffHeapBytes(ctx, n.index.GetPebbleBytes, config.SetHeapLimit) })
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	config.Logger.Info("metadata node started", "address", config.AdvertiseAddress)
	select {
	case <-ctx.Done():
	case <-n.group.Done():
		err = n.group.Err()
	case err = <-served:
	}
	stop(err)
	workers.Wait()

	err = errors.Join(err, n.group.Close())
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	server.Shutdown(drainCtx)
	return err
}

func (n *node) getLineage() (_ model.ClusterID, _ model.Lineage, isClosed bool) {
	state := n.index.GetState()
	return state.Cluster, state.Lineage, state.IsClosed && n.index.GetSettings().AdmittedAccessKey == ""
}
