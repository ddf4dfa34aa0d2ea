package reconcile

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

const (
	// maxIdleDelay is the delay that Step returns when nothing is scheduled.
	maxIdleDelay = time.Minute
	// errorDelay, with as much jitter again, follows a step that failed.
	errorDelay = 500 * time.Millisecond
	// detectionIntervalCount heartbeat intervals exceed the time that a new leader takes to mark a node as down.
	detectionIntervalCount = 12
)

// Index is the metadata group. *metaclient.Client implements it.
type Index interface {
	// QueryAll answers all queries from one linearizable view.
	QueryAll(ctx context.Context, queries []indexquery.Query) ([]indexquery.QueryResult, indexquery.State, error)
	// Commit applies a command. The reconciler's commands tolerate repetition.
	Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error)
}

// Config holds the dependencies of a Reconciler.
type Config struct {
	Store  *blobstore.Store
	Index  Index
	Peers  Peers
	Clock  func() time.Time
	Random *rand.Rand
	Logger *slog.Logger
	// MaxStepBytes, unless zero, bounds the memory of one step of backfill, apart from its last blob.
	MaxStepBytes int64
	// OfferToCache, unless nil, gets each copied blob that readers will ask this node for. data is valid
	// only during the call, which must not block.
	OfferToCache func(ref model.BlobRef, data []byte)
	// Zone is nil for a node without one.
	Zone *ring.LocalZone
	// Encoder, Keys and Metrics may be nil.
	Encoder EncoderServices
	Keys    KeyEraser
	Metrics prometheus.Registerer
}

// Progress is the reconciler's part of a heartbeat.
type Progress struct {
	// Epoch is that of the assignment to which BacklogCount refers.
	Epoch        model.Epoch
	BacklogCount int
	CopiedBytes  int64
	// Blockers has the reasons of the first of the BlockedCount partitions that cannot advance.
	Blockers     []statusapi.Blocker
	BlockedCount int
	// IsErasureSettled means that the node is retired, and has erased all that it may erase soon.
	IsErasureSettled bool
	// IsErased means that it has erased all its blobs and data keys.
	IsErased bool
	// Collection is for fsck, and is not sent to the leader.
	Collection wire.CollectionProgress
}

// pendingEvents holds what other goroutines have told the reconciler since its last step.
type pendingEvents struct {
	state      indexquery.State
	settings   model.Settings
	assignment *ring.Assignment
	maxNodeID  model.NodeID
	// heartbeatInterval is the interval in the last reply.
	heartbeatInterval time.Duration
	hasCodingWork     bool
	// salvagedLineage is the newest argument of ReportSalvage.
	salvagedLineage model.Lineage
	// auditRequest is nil unless a caller of RunAudit waits for an audit to start.
	auditRequest *auditRequest
	// corruptPartitions and lateWrites are bounded by the partition count. lateWrites holds the
	// oldest generation in each partition.
	corruptPartitions map[model.PartitionID]struct{}
	lateWrites        map[model.PartitionID]model.Generation
}

// Reconciler is the reconcile loop of one data node. The package comment explains it.
//
// Step and SaveCheckpoint belong to one goroutine. The other methods may be called from any.
type Reconciler struct {
	Config
	metrics *metrics
	jobs    []job
	wakeup  chan struct{}
	window  stepWindow

	// saveMutex serializes the writes of the checkpoint, and guards their times.
	saveMutex                sync.Mutex
	savedAt, identitySavedAt time.Time

	// mutex guards events, progress, savedCheckpoint and viewState.
	mutex           sync.Mutex
	events          pendingEvents
	savedCheckpoint Checkpoint
	progress        Progress
	// viewState is the state of the last view.
	viewState indexquery.State

	// state, settings and assignment come from heartbeats, which are not linearizable. Use them only
	// for scheduling; deletions and confirmations require readView.
	state      indexquery.State
	settings   model.Settings
	assignment *ring.Assignment
	// checkpoint is savedCheckpoint with the progress that has not been saved yet.
	checkpoint   Checkpoint
	checkpointAt time.Time
	// isCheckpointDeferred means that the disk was busy at the last checkpoint.
	isCheckpointDeferred bool
	// losses are the partitions whose confirmation has to be revoked.
	losses map[model.PartitionID]struct{}
	// verifications outlives the backfill tasks, each of which ends when its owner reports a loss.
	verifications map[model.PartitionID]verification
	backfill      backfillState
	collection    collectionState
	encoding      encodingState
	// runningAudit is nil unless a caller of RunAudit waits for the audit in progress.
	runningAudit *auditRequest
	// earliestDropAt is when the leader has noticed every holder that stopped before this node's last return.
	earliestDropAt time.Time
	// erasure is the progress of a retired node through its partitions.
	erasure erasureCursor
	// areKeysErased is valid for the current record of this node in the assignment.
	areKeysErased bool
	// retryAt delays all work after an error.
	retryAt   time.Time
	lastError error
}

// New returns a reconciler that does nothing until it has observed an assignment.
func New(config Config) (*Reconciler, error) {
	r := &Reconciler{
		Config:  config,
		metrics: newMetrics(config.Metrics),
		wakeup:  make(chan struct{}, 1),
		window:  stepWindow{idleSampleCount: idleSampleLimit},
		events: pendingEvents{
			corruptPartitions: map[model.PartitionID]struct{}{},
			lateWrites:        map[model.PartitionID]model.Generation{},
		},
		losses:        map[model.PartitionID]struct{}{},
		verifications: map[model.PartitionID]verification{},
	}
	if err := config.Store.DecodeIdentity(&r.savedCheckpoint); err != nil {
		return nil, fmt.Errorf("decode the reconcile checkpoint: %w", err)
	}
	r.inferNeedsSalvage()
	r.jobs, r.progress.CopiedBytes = r.listJobs(), r.savedCheckpoint.CopiedBytes
	return r, nil
}

// ObserveHeartbeat records a reply. The node must already refuse writes below the reply's floor.
// The first reply of each lineage that is passed here has an assignment.
func (r *Reconciler) ObserveHeartbeat(reply *wire.HeartbeatReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reply.Assignment != nil || reply.State.Index != r.events.state.Index || reply.Settings != r.events.settings ||
		reply.HasCodingWork {
		wait.Notify(r.wakeup)
	}
	r.events.state, r.events.settings, r.events.heartbeatInterval = reply.State, reply.Settings, reply.Interval
	r.events.maxNodeID, r.events.hasCodingWork = reply.MaxNodeID, reply.HasCodingWork
	if reply.Assignment != nil {
		r.events.assignment = reply.Assignment
	}
}

// GetSettings returns the settings from the last heartbeat.
func (r *Reconciler) GetSettings() model.Settings {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.events.settings
}

// ReportCorruption schedules the repair of a stored blob that failed a verification.
func (r *Reconciler) ReportCorruption(id model.BlobID) {
	partition := id.Partition(r.Store.GetIdentity().PartitionCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events.corruptPartitions[partition] = struct{}{}
	wait.Notify(r.wakeup)
}

// ReportLateWrite schedules the collection of a blob that became durable after the floor had
// passed its generation, and which the sweep of that generation may therefore have missed.
func (r *Reconciler) ReportLateWrite(id model.BlobID) {
	partition := id.Partition(r.Store.GetIdentity().PartitionCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if oldest, isKnown := r.events.lateWrites[partition]; !isKnown || id.GetGeneration() < oldest {
		r.events.lateWrites[partition] = id.GetGeneration()
	}
	wait.Notify(r.wakeup)
}

// GetProgress returns the state after the last step.
func (r *Reconciler) GetProgress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

// Run calls Step until ctx ends.
func (r *Reconciler) Run(ctx context.Context) {
	wait.RunSteps(ctx, r.wakeup, func() time.Duration { return r.Step(ctx) })
}

// Step does a bounded amount of each kind of work that is due. It returns the delay until more is
// due, unless something is observed or reported before.
func (r *Reconciler) Step(ctx context.Context) time.Duration {
	r.adoptEvents()
	if r.assignment == nil || r.Store.GetUsage().Failure != nil {
		return maxIdleDelay
	}
	r.planCollection()
	r.publishProgress()
	if !r.Clock().Before(r.retryAt) {
		failedJob, err := r.runDueJobs(ctx)
		r.recordOutcome(ctx, failedJob, err)
		r.publishProgress()
	}
	r.advanceRequestedAudit()
	now := r.Clock()
	if now.Before(r.retryAt) {
		return r.retryAt.Sub(now)
	}
	return max(0, pickEarlier(r.findNextDueTime(), now.Add(maxIdleDelay)).Sub(now))
}

// recordOutcome schedules the retry after an error, and logs the first error of a series.
func (r *Reconciler) recordOutcome(ctx context.Context, failedJob string, err error) {
	if err != nil && ctx.Err() == nil {
		if r.lastError == nil {
			r.Logger.Warn("reconciliation failed and will be retried", "job", failedJob, "error", err)
		}
		r.metrics.failedSteps.Inc()
		r.retryAt = r.Clock().Add(errorDelay + r.drawDelay(errorDelay))
	}
	r.lastError = err
}

func (r *Reconciler) adoptEvents() {
	r.mutex.Lock()
	if r.events.assignment == nil {
		r.mutex.Unlock()
		return
	}
	received := r.events
	received.corruptPartitions = maps.Clone(received.corruptPartitions)
	received.lateWrites = maps.Clone(received.lateWrites)
	clear(r.events.corruptPartitions)
	clear(r.events.lateWrites)
	r.mutex.Unlock()

	previous := r.assignment
	r.state, r.settings, r.assignment = received.state, received.settings, received.assignment
	r.observeCodingWork(received.hasCodingWork)
	if previous == nil {
		r.checkpoint = r.GetSavedCheckpoint()
	}
	isNewLineage := r.state.Lineage > r.checkpoint.Lineage
	if isNewLineage {
		r.checkpoint.FormerNumbering = r.checkpoint.GetFormerNumbering(r.state.Lineage)
		r.checkpoint.NumberingHistory = r.checkpoint.GetNumberingHistory(r.state.Lineage)
		// The restored index shares no history with the old one, so every blob is compared again.
		r.checkpoint.Lineage, r.checkpoint.HighestIndex, r.checkpoint.Witness = r.state.Lineage, 0, model.Witness{}
		r.checkpoint.SweptFloor, r.checkpoint.DeletionCursor = 0, r.state.Generation
		r.collection = collectionState{}
		r.checkpoint.NeedsSalvage = r.Store.GetUsage().Blobs > 0
		r.checkpoint.EarlierLineageEnd = r.findGenerationEnd()
	}
	r.checkpoint.Numbering = wire.NodeNumbering{
		OwnID: r.assignment.Node.ID, MaxID: received.maxNodeID,
		Lineage: r.state.Lineage, MaxRestoredID: r.settings.MaxRestoredNodeID,
	}
	if received.salvagedLineage == r.checkpoint.Lineage {
		r.checkpoint.NeedsSalvage = false
	}
	r.settings.CollectionEnabled = r.isDeletionAllowed(r.settings)
	r.checkpoint.recordState(r.state)
	if r.assignment != previous {
		node := &r.assignment.Node
		isNewIncarnation := previous == nil || previous.Node.ID != node.ID ||
			previous.Node.Incarnation != node.Incarnation
		if isNewLineage || isNewIncarnation {
			// A crash loses the part of the count that was confirmed but not saved.
			r.checkpoint.CopiedBytes = max(r.checkpoint.CopiedBytes, node.CopiedBytes)
			r.backfill = backfillState{peerRetryAt: map[model.NodeID]time.Time{}}
		}
		if isNewIncarnation || previous.Node.Health.ReturnCount < node.Health.ReturnCount {
			r.earliestDropAt = r.Clock().Add(detectionIntervalCount * received.heartbeatInterval)
		}
		r.areKeysErased = r.areKeysErased && !isNewLineage && previous.Node.Version == node.Version
		r.planSkippedComparisons()
		r.planBackfill()
		r.planSurplusTasks()
		r.collection.hasNewAssignment = true
	}
	maps.Copy(r.losses, received.corruptPartitions)
	r.planLateWrites(received.lateWrites)
}

func (r *Reconciler) publishProgress() {
	progress := Progress{
		Epoch: r.assignment.Header.Epoch,
		BacklogCount: len(r.backfill.queue) + len(r.backfill.confirmations) +
			len(r.losses) + len(r.collection.dropping) + r.backfill.unreadTaskCount,
		CopiedBytes: r.checkpoint.CopiedBytes, IsErasureSettled: r.isErasureSettled(),
		IsErased: r.isErasureSettled() && r.areKeysErased, Collection: r.describeCollection(),
	}
	progress.Blockers, progress.BlockedCount = r.listBlockers()
	r.metrics.sweptFloor.Set(float64(r.checkpoint.SweptFloor))
	r.metrics.backlog.Set(float64(progress.BacklogCount))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress = progress
}

func (r *Reconciler) getLossDueTime() time.Time {
	if len(r.losses) == 0 {
		return dueNever
	}
	return dueNow
}

// reportLosses revokes the confirmations of damaged partitions. They come back as backfills.
func (r *Reconciler) reportLosses(ctx context.Context) error {
	loss := &ring.Loss{Node: r.assignment.Node.ID, Partitions: slices.Sorted(maps.Keys(r.losses))}
	if _, err := r.Index.Commit(ctx, indexcmd.Command{MapChange: &ring.Change{Loss: loss}}); err != nil {
		return fmt.Errorf("report damage in %d partitions: %w", len(loss.Partitions), err)
	}
	r.Logger.Warn("found missing or corrupt blobs; their partitions will be repaired",
		"partition_count", len(loss.Partitions))
	clear(r.losses)
	return nil
}

// drawDelay returns a uniformly random duration from zero to limit.
func (r *Reconciler) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.Random.Int64N(int64(limit) + 1))
}
