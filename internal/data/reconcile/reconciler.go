// Package reconcile makes a data node's disk agree with the index: it copies the blobs that the
// node lacks, confirms partitions, and deletes what invariants I5 and I10 allow. It also paces the
// scrub and the compaction.
//
// The work is done in bounded, synchronous steps that start no goroutine and take their time and
// randomness from the configuration, so a simulator can drive them.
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
	// checkpointInterval bounds the rate of the fsyncs that record progress.
	checkpointInterval = 10 * time.Second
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
	// Store has joined the cluster before the first assignment is observed.
	Store  *blobstore.Store
	Index  Index
	Peers  Peers
	Budget *Budget
	Clock  func() time.Time
	Random *rand.Rand
	Logger *slog.Logger
	// Metrics may be nil.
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
}

// inbox holds what other goroutines have told the reconciler since its last step.
type inbox struct {
	state      indexquery.State
	settings   model.Settings
	assignment *ring.Assignment
	// corruptPartitions and lateWrites are bounded by the partition count. lateWrites holds the
	// oldest generation in each partition.
	corruptPartitions map[model.PartitionID]struct{}
	lateWrites        map[model.PartitionID]model.Generation
}

// Reconciler is the reconcile loop of one data node.
//
// Every deletion and every copy happens in the step that read the view of the index that justifies
// it, and steps never overlap. That is why copying and deleting cannot race (I5), and why a blob
// that is purged during its copy is still found in the deletion log afterwards.
//
// Step and SaveCheckpoint belong to one goroutine. The other methods may be called from any.
type Reconciler struct {
	Config
	metrics *metrics
	wakeup  chan struct{}

	// mutex guards inbox and progress.
	mutex    sync.Mutex
	inbox    inbox
	progress Progress

	// state, settings and assignment come from heartbeats. They schedule work and justify none.
	state      indexquery.State
	settings   model.Settings
	assignment *ring.Assignment
	// checkpoint is the store's identity with the progress that has not been saved yet.
	checkpoint   blobstore.Identity
	checkpointAt time.Time
	// losses are the partitions whose confirmation has to be revoked.
	losses     map[model.PartitionID]struct{}
	backfill   backfillState
	collection collectionState
	// retryAt delays all work after an error.
	retryAt   time.Time
	lastError error
}

// New returns a reconciler that does nothing until it has observed an assignment.
func New(config Config) *Reconciler {
	return &Reconciler{
		Config:  config,
		metrics: newMetrics(config.Metrics),
		wakeup:  make(chan struct{}, 1),
		inbox: inbox{
			corruptPartitions: map[model.PartitionID]struct{}{},
			lateWrites:        map[model.PartitionID]model.Generation{},
		},
		progress: Progress{CopiedBytes: config.Store.Identity().CopiedBytes},
		losses:   map[model.PartitionID]struct{}{},
	}
}

// ObserveHeartbeat records a reply. The node must already refuse writes below the reply's floor.
// The first reply of each lineage that is passed here has an assignment.
func (r *Reconciler) ObserveHeartbeat(reply *wire.HeartbeatReply) {
	r.Budget.SetLimits(reply.Settings)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reply.Assignment != nil || reply.State.Index != r.inbox.state.Index || reply.Settings != r.inbox.settings {
		wait.Notify(r.wakeup)
	}
	r.inbox.state, r.inbox.settings = reply.State, reply.Settings
	if reply.Assignment != nil {
		r.inbox.assignment = reply.Assignment
	}
}

// ReportCorruption schedules the repair of a stored blob that failed a verification.
func (r *Reconciler) ReportCorruption(id model.BlobID) {
	partition := id.Partition(r.Store.Identity().PartitionCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inbox.corruptPartitions[partition] = struct{}{}
	wait.Notify(r.wakeup)
}

// ReportLateWrite schedules the collection of a blob that became durable after the floor had
// passed its generation, and which the sweep of that generation may therefore have missed.
func (r *Reconciler) ReportLateWrite(id model.BlobID) {
	partition := id.Partition(r.Store.Identity().PartitionCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if oldest, isKnown := r.inbox.lateWrites[partition]; !isKnown || id.Generation() < oldest {
		r.inbox.lateWrites[partition] = id.Generation()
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
	runSteps(ctx, r.wakeup, func() time.Duration { return r.Step(ctx) })
}

// Step does a bounded amount of each kind of work that is due. It returns the delay until more is
// due, unless something is observed or reported before.
func (r *Reconciler) Step(ctx context.Context) time.Duration {
	r.readInbox()
	if r.assignment == nil || r.Store.Usage().Failure != nil {
		return maxIdleDelay
	}
	r.planCollection()
	r.publishProgress()
	if !r.Clock().Before(r.retryAt) {
		r.recordOutcome(ctx, r.runDueWork(ctx))
		r.publishProgress()
	}
	now := r.Clock()
	if now.Before(r.retryAt) {
		return r.retryAt.Sub(now)
	}
	next := alarm{now.Add(maxIdleDelay)}
	if len(r.losses) > 0 {
		next.include(now)
	}
	if r.checkpoint != r.Store.Identity() {
		next.include(r.checkpointAt)
	}
	r.scheduleCollection(&next)
	r.scheduleBackfill(&next)
	return max(0, next.at.Sub(now))
}

func (r *Reconciler) runDueWork(ctx context.Context) error {
	for _, work := range []func(context.Context) error{r.reportLosses, r.applyDeletionLog, r.collectGarbage, r.backfillPartitions, r.confirmPartitions} {
		if err := work(ctx); err != nil {
			return err
		}
	}
	if r.Clock().Before(r.checkpointAt) {
		return nil
	}
	return r.SaveCheckpoint()
}

// recordOutcome schedules the retry after an error, and logs the first error of a series.
func (r *Reconciler) recordOutcome(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		if r.lastError == nil {
			r.Logger.Warn("reconciliation failed and will be retried", "error", err)
		}
		r.metrics.failedSteps.Inc()
		r.retryAt = r.Clock().Add(errorDelay + r.drawDelay(errorDelay))
	}
	r.lastError = err
}

// SaveCheckpoint makes the deletions so far durable, and then the progress that rests on them.
func (r *Reconciler) SaveCheckpoint() error {
	// The newest witness covers the newest blobs (I10).
	r.mutex.Lock()
	r.recordState(r.inbox.state)
	r.mutex.Unlock()
	if r.assignment == nil || r.checkpoint == r.Store.Identity() {
		return nil
	}
	r.checkpointAt = r.Clock().Add(checkpointInterval)
	if err := r.Store.Sync(); err != nil {
		return err
	}
	return r.Store.SaveIdentity(r.checkpoint)
}

func (r *Reconciler) readInbox() {
	r.mutex.Lock()
	if r.inbox.assignment == nil {
		r.mutex.Unlock()
		return
	}
	received := r.inbox
	received.corruptPartitions, received.lateWrites = maps.Clone(received.corruptPartitions), maps.Clone(received.lateWrites)
	clear(r.inbox.corruptPartitions)
	clear(r.inbox.lateWrites)
	r.mutex.Unlock()

	previous := r.assignment
	r.state, r.settings, r.assignment = received.state, received.settings, received.assignment
	if previous == nil {
		r.checkpoint = r.Store.Identity()
	}
	isNewLineage := r.state.Lineage > r.checkpoint.Lineage
	if isNewLineage {
		// The restored index shares no history with the old one, so every blob is compared again.
		r.checkpoint.Lineage, r.checkpoint.HighestIndex = r.state.Lineage, 0
		r.checkpoint.SweptFloor, r.checkpoint.DeletionCursor = 0, r.state.Generation
		r.collection = collectionState{}
	}
	r.recordState(r.state)
	if r.assignment != previous {
		if previous == nil || isNewLineage || previous.Node.ID != r.assignment.Node.ID || previous.Node.Incarnation != r.assignment.Node.Incarnation {
			// A crash loses the part of the count that was confirmed but not saved.
			r.checkpoint.CopiedBytes = max(r.checkpoint.CopiedBytes, r.assignment.Node.CopiedBytes)
			r.backfill = backfillState{peerRetryAt: map[model.NodeID]time.Time{}}
		}
		r.planBackfill()
		r.collection.hasNewAssignment = true
	}
	maps.Copy(r.losses, received.corruptPartitions)
	r.planLateWrites(received.lateWrites)
}

// recordState remembers how far the index has come, for invariants I8 and I10.
func (r *Reconciler) recordState(state indexquery.State) {
	if state.Cluster == r.checkpoint.ClusterID && state.Lineage == r.checkpoint.Lineage {
		r.checkpoint.HighestIndex = max(r.checkpoint.HighestIndex, state.Index)
		r.checkpoint.Witness = r.checkpoint.Witness.Merge(state.Witness)
	}
}

func (r *Reconciler) publishProgress() {
	progress := Progress{
		Epoch:        r.assignment.Header.Epoch,
		BacklogCount: len(r.backfill.queue) + len(r.backfill.confirmations) + len(r.losses) + len(r.collection.dropping),
		CopiedBytes:  r.checkpoint.CopiedBytes,
	}
	progress.Blockers, progress.BlockedCount = r.listBlockers()
	r.metrics.backlog.Set(float64(progress.BacklogCount))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress = progress
}

// reportLosses revokes the confirmations of damaged partitions. They come back as backfills.
func (r *Reconciler) reportLosses(ctx context.Context) error {
	if len(r.losses) == 0 {
		return nil
	}
	loss := &ring.Loss{Node: r.assignment.Node.ID, Partitions: slices.Sorted(maps.Keys(r.losses))}
	if _, err := r.Index.Commit(ctx, indexcmd.Command{MapChange: &ring.Change{Loss: loss}}); err != nil {
		return fmt.Errorf("report damage in %d partitions: %w", len(loss.Partitions), err)
	}
	r.Logger.Warn("found missing or corrupt blobs; their partitions will be repaired", "partition_count", len(loss.Partitions))
	clear(r.losses)
	return nil
}

// drawDelay returns a uniformly random duration from zero to limit.
func (r *Reconciler) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.Random.Int64N(int64(limit) + 1))
}
