// Package datanode is the server of one disk: it stores and serves blobs, sends heartbeats to the
// metadata leader, and runs the reconcile loop.
package datanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/monotonic"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/flashcache"
	"photostore/internal/data/logdir"
	"photostore/internal/data/reconcile"
)

const (
	// DefaultScrubInterval makes the scrub read a 40 TB disk at about 15 MB/s.
	DefaultScrubInterval = 30 * 24 * time.Hour
	// drainTimeout bounds the wait for accepted requests at shutdown.
	drainTimeout = 5 * time.Second
)

// Config configures a data node.
type Config struct {
	Name          string
	Directory     string
	ListenAddress string
	// AdvertiseAddress defaults to the address that the node listens on.
	AdvertiseAddress string
	// MonitorAddress is only reported in the status.
	MonitorAddress string
	MetaAddresses  []string
	Credentials    *rpc.Credentials
	Labels         ring.Labels
	// Weight is the node's share of the ring when it first joins. It defaults to its capacity in GiB.
	Weight uint32
	// CapacityBytes limits the stored data. Zero leaves only the file system's limit.
	CapacityBytes int64
	// MemoryBytes bounds the memory of the process, apart from the blob catalog. It defaults to DefaultMemoryBytes.
	MemoryBytes int64
	Flash       FlashConfig
	Log         LogConfig
	// SetHeapLimit is debug.SetMemoryLimit if the node has its process to itself, and otherwise nil.
	SetHeapLimit func(bytes int64) int64
	// ScrubInterval defaults to DefaultScrubInterval.
	ScrubInterval time.Duration
	// FS defaults to the operating system's file system.
	FS     vfs.FS
	Logger *slog.Logger
	// Metrics and SetReadinessCheck may be nil.
	Metrics           prometheus.Registerer
	SetReadinessCheck func(check func() error)
}

type node struct {
	logger       *slog.Logger
	registration ring.Registration
	store        *blobstore.Store
	meta         *metaclient.Client
	keys         *keySynchronizer
	tail         *tailServer
	anchor       *logdir.Anchor
	segments     *logdir.SegmentHistory
	queue        *diskqueue.Queue
	reconciler   *reconcile.Reconciler
	maintainer   *Maintainer
	metrics      *metrics
	health       diskHealthTracker
	load         loadMeter
	reachability reachability

	logDirectory *logdir.Directory
	// logFS has the log directory, and fails every request if that was unavailable at the start.
	logFS              vfs.FS
	lostLogDirectories []string
	// formerLogErr is why one of lostLogDirectories may still hold uploads.
	formerLogErr error
	// uploadLossHandler is reconciler. A loss before that exists is found by its first comparison.
	uploadLossHandler atomic.Pointer[reconcile.Reconciler]

	// flash is nil without a cache.
	flash       *flashcache.Cache
	formerFlash formerFlash
	// isFormerFlashErased is set when the start has erased every former cache.
	isFormerFlashErased atomic.Bool
	membership          *Membership
	// heartbeatAnsweredAt is nil until a leader has answered.
	heartbeatAnsweredAt atomic.Pointer[time.Time]
	// heartbeatError is the outcome of the last heartbeat.
	heartbeatError  atomic.Pointer[error]
	waitsForLog     atomic.Bool
	queuedReadCount atomic.Int32
	// handlers tracks the goroutines that the inline handlers start.
	handlers sync.WaitGroup
	memory   memoryBudget
	// setHeapLimit may be nil.
	setHeapLimit func(bytes int64) int64
	// fetchSlots holds a token for each peer's fetch that is being served.
	fetchSlots   chan struct{}
	fetchRateCap diskqueue.RateCap
}

// Run serves until ctx ends, and then answers the accepted requests and returns. A node whose disk
// fails keeps running, so that it reports the failure and serves what it can still read.
func Run(ctx context.Context, config Config) (err error) {
	if len(config.MetaAddresses) == 0 {
		return errors.New("a data node needs the address of at least one metadata node")
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	if err := errors.Join(checkMounted(config.Directory), config.Flash.validate(), config.Log.validate()); err != nil {
		return err
	}
	memory, err := newMemoryBudget(cmp.Or(config.MemoryBytes, DefaultMemoryBytes), config.Flash.SizeBytes)
	if err != nil {
		return err
	}
	n := &node{
		memory:       memory,
		setHeapLimit: config.SetHeapLimit,
		logger:       config.Logger,
		queue:        diskqueue.New(),
		fetchSlots:   make(chan struct{}, maxConcurrentFetches),
	}
	n.store, err = blobstore.Open(blobstore.Options{
		FS: config.FS, Directory: config.Directory, Logger: config.Logger, CapacityBytes: config.CapacityBytes,
		Queue: n.queue, OnCorrupt: n.handleCorruption, OnErasureDue: func() { n.maintainer.RequestErasure() },
		OnDelete: n.removeFromFlash,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	closeTail, err := n.openTail(&config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeTail()) }()
	n.openUploadLog(&config)
	defer n.store.CloseUploadLog() // It needs the lock of the log directory.
	n.anchor = logdir.OpenAnchor(config.FS, config.Directory, config.Logger)
	n.segments = logdir.OpenSegmentHistory(config.FS, config.Directory, config.Logger)
	defer n.startFlash(&config)()
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for cluster traffic: %w", err)
	}
	n.registration = newRegistration(&config, n.store, listener.Addr())
	n.meta = metaclient.New(metaclient.Config{
		Addresses: config.MetaAddresses, Credentials: config.Credentials, IsBackground: true,
	})
	defer n.meta.Close()
	n.openDataKeys(&config)
	otherNodes := peers{n.meta.GetTransport(), n.keys}
	n.reconciler, err = reconcile.New(reconcile.Config{
		Zone:  ring.NewLocalZone(config.Labels.Zone),
		Store: n.store, Index: n.meta, Peers: otherNodes, Encoder: encoderServices{n.meta, otherNodes},
		Clock: time.Now, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: config.Logger,
		Metrics: config.Metrics, Keys: n.keys, MaxStepBytes: memory.getBackfillBytes(),
		OfferToCache: n.offerCopyToFlash,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	n.membership = NewMembership(MembershipConfig{
		Registration: n.registration, Store: n.store, Reconciler: n.reconciler, States: n.meta, Logger: config.Logger,
		MonitorAddress: config.MonitorAddress,
	})
	n.tail.restoreWitness()
	n.uploadLossHandler.Store(n.reconciler)
	n.maintainer = NewMaintainer(MaintainerConfig{
		Store: n.store, GetSettings: n.reconciler.GetSettings,
		ScrubInterval: cmp.Or(config.ScrubInterval, DefaultScrubInterval),
		Clock:         time.Now, Logger: config.Logger, Metrics: config.Metrics,
	})
	n.metrics = newMetrics(config.Metrics, n.store, n.queue)
	if config.SetReadinessCheck != nil {
		config.SetReadinessCheck(n.checkReadiness)
	}
	n.logger.Info("data node started", "address", n.registration.Address,
		"disk", fmt.Sprintf("%016x", n.registration.Disk),
		"blobs", n.store.GetUsage().Blobs)
	return n.serve(ctx, rpc.NewServer(config.Credentials, config.Logger), listener)
}

func newRegistration(config *Config, store *blobstore.Store, listenAddress net.Addr) ring.Registration {
	const gibibyte = 1 << 30
	capacityWeight := uint32(min(max((store.GetUsage().CapacityBytes+gibibyte/2)/gibibyte, 1), ring.MaxWeight))
	return ring.Registration{
		Disk:     store.GetIdentity().DiskID,
		StartID:  model.DrawID(),
		Name:     config.Name,
		Address:  cmp.Or(config.AdvertiseAddress, listenAddress.String()),
		Zone:     config.Labels.Zone,
		Rack:     config.Labels.Rack,
		Host:     config.Labels.Host,
		BootID:   monotonic.ReadClockID(),
		HasFlash: config.Flash.Directory != "",
		Weight:   cmp.Or(config.Weight, capacityWeight),
	}
}

func (n *node) serve(ctx context.Context, server *rpc.Server, listener net.Listener) error {
	wire.MethodPutBlob.HandleInline(server, n.handlePut)
	wire.MethodPutFragment.HandleInline(server, n.handlePutFragment)
	wire.MethodGetBlob.HandleInline(server, n.handleGet)
	wire.MethodGetSealedBlob.HandleInline(server, n.handleGetSealed)
	wire.MethodFetchBlobs.HandleInline(server, n.handleFetch)
	server.ServeRelay(n.meta.GetTransport(), n.memory.getRelayBytes())
	wire.MethodDescribeCluster.Handle(server, n.handleDescribeCluster)
	wire.MethodReadFormerNumbering.Handle(server, n.handleReadFormerNumbering)
	wire.MethodReadNumberingHistory.Handle(server, n.handleReadNumberingHistory)
	wire.MethodReportSalvage.Handle(server, n.handleReportSalvage)
	wire.MethodEraseGarbage.Handle(server, n.handleEraseGarbage)
	wire.MethodSyncDataKeys.Handle(server, n.handleSyncDataKeys)
	wire.MethodReadDataKeys.Handle(server, n.handleReadDataKeys)
	wire.MethodReadLogEvidence.Handle(server, n.handleReadLogEvidence)
	wire.MethodGetStartID.Handle(server, n.handleGetStartID)
	wire.MethodGetCollectionProgress.Handle(server, n.handleGetCollectionProgress)
	n.registerWitnessHandler(server)
	n.tail.registerHandlers(server)
	registerAuditHandlers(server, n.store)
	server.SetReceiveBudget(n.memory.getArrivalBytes())
	server.SetRefusalObserver(n.metrics.recordRefusal)
	server.SetQueueTimeSource(n.queue.GetQueueTime)
	server.SetSendBudget(n.memory.getResponseBytes())

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var background sync.WaitGroup
	for _, run := range []func(context.Context){
		n.sendHeartbeats, n.sampleRequests, n.checkDisk, n.reconciler.Run, n.maintainer.Run, n.keys.run,
		n.eraseFormerFlash, n.checkAddress, n.announceDisk, n.tail.run, n.recordSegments,
	} {
		background.Go(func() { run(ctx) })
	}
	background.Go(func() { wait.RunSteps(ctx, nil, n.tail.saveWitness) })
	served := make(chan error, 1)
	go func() {
		served <- server.Serve(listener)
		cancel()
	}()

	<-ctx.Done()
	drainCtx, cancelDrain := context.WithTimeout(context.Background(), drainTimeout)
	defer cancelDrain()
	server.Shutdown(drainCtx)
	n.handlers.Wait()
	background.Wait()
	n.tail.saveStoppedCopy(n.meta.GetState().Format)
	if err := n.reconciler.SaveCheckpoint(); err != nil {
		n.logger.Warn("cannot save the progress of collection; the next start repeats it", "error", err)
	}
	return <-served
}

func (n *node) handleCorruption(id model.BlobID) {
	n.metrics.corruptBlobs.Inc()
	n.reconciler.ReportCorruption(id)
	n.maintainer.RequestScrub()
}

func (n *node) checkReadiness() error {
	if err := n.store.GetUsage().Failure; err != nil {
		return err
	}
	if err := n.reachability.failure.Load(); err != nil {
		return *err
	}
	if n.waitsForLog.Load() {
		return nil
	}
	if err := n.heartbeatError.Load(); err != nil && *err != nil {
		return fmt.Errorf("the last heartbeat failed: %w", *err)
	}
	return n.membership.CheckRegistered()
}
