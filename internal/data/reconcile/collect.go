package reconcile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const (
	// sweepSlotCount is the number of bursts in which a sweep is spread over half a generation.
	// Every node sees the floor move at the same moment, and they must not all ask at once.
	sweepSlotCount = 16
	// auditInterval is the period of the digest comparison of all partitions. It finds what the
	// incremental mechanisms have missed.
	auditInterval = 6 * time.Hour
	// The delay before another attempt to drop a partition doubles between these bounds.
	minDropRetryDelay = 250 * time.Millisecond
	maxDropRetryDelay = 4 * time.Second
)

type collectionKind uint8

const (
	// collectSweep looks for orphans in the generations that have just passed the floor.
	collectSweep collectionKind = iota
	// collectDrop deletes a partition that has moved to other nodes.
	collectDrop
	// collectAudit compares any other range.
	collectAudit
)

// collectionTask is a scan that deletes garbage and detects losses, and copies nothing.
type collectionTask struct {
	scan
	kind  collectionKind
	dueAt time.Time
	// backoff spaces the attempts of a deferred drop.
	backoff    wait.Backoff
	isDeferred bool
}

type collectionState struct {
	// tasks are ordered by dueAt. A partition has at most one sweep and one drop.
	tasks []*collectionTask
	// When the sweepCount remaining sweeps are done, SweptFloor becomes sweepFloor.
	sweepCount int
	sweepFloor model.Generation
	auditCount int
	auditAt    time.Time
	// spreadWindow is the one from which the due times of the sweeps, audits and deletions were drawn.
	spreadWindow time.Duration
	// dropping holds the partitions that have a collectDrop task.
	dropping         map[model.PartitionID]struct{}
	hasNewAssignment bool
	hiddenRecords    hiddenRecordCheck
	orphanSearch     orphanSearch

	// deletionsDueAt is zero unless a read of the deletion log is scheduled. deletionsAfter is the
	// position within the generation DeletionCursor.
	deletionsDueAt time.Time
	deletionsAfter *model.BlobID
	// readCount counts the views that collectGarbage and applyDeletionLog have acted on.
	readCount uint64
}

func (r *Reconciler) describeCollection() wire.CollectionProgress {
	c := &r.collection
	isNewDrop := func(task *collectionTask) bool { return task.kind == collectDrop && !task.isDeferred }
	return wire.CollectionProgress{
		SweptFloor: r.checkpoint.SweptFloor, DeletionCursor: r.checkpoint.DeletionCursor, ReadCount: c.readCount,
		IsEnabled: r.settings.CollectionEnabled,
		HasUnscannedPartitions: c.auditCount > 0 || !r.Clock().Before(c.auditAt) ||
			(len(c.dropping) > 0 && slices.ContainsFunc(c.tasks, isNewDrop)),
	}
}

// planCollection turns a new floor, a new assignment and the passing of time into tasks.
func (r *Reconciler) planCollection() {
	c := &r.collection
	c.followSpreadWindow(r.Clock(), r.getSpreadWindow())
	if !r.settings.CollectionEnabled {
		// A comparison leaves its garbage on the disk meanwhile, also in generations that were already
		// swept. An audit finds it as soon as collection is on.
		c.auditAt = r.Clock()
		return
	}
	if r.Store.GetUsage().Blobs == 0 {
		// Whatever is stored from now on is in a later view of the index, or is a late write.
		r.checkpoint.SweptFloor = max(r.checkpoint.SweptFloor, r.state.Floor)
		r.checkpoint.DeletionCursor, c.deletionsAfter = max(r.checkpoint.DeletionCursor, r.state.Generation), nil
	}
	if c.auditAt.IsZero() {
		c.auditAt = r.Clock().Add(auditInterval/2 + r.drawDelay(auditInterval))
	}
	if c.deletionsDueAt.IsZero() && r.checkpoint.DeletionCursor < r.state.Generation {
		c.deletionsDueAt = r.Clock().Add(r.drawDelay(r.getSpreadWindow()))
	}
	taskCount := len(c.tasks)
	if c.hasNewAssignment {
		c.hasNewAssignment = false
		r.planDrops()
	}
	if r.isSweepDue() {
		r.planSweep()
	}
	if c.auditCount == 0 && !r.Clock().Before(c.auditAt) {
		r.planAudit(r.getSpreadWindow())
	}
	if len(c.tasks) > taskCount {
		c.sortTasks()
	}
}

// followSpreadWindow shortens the remaining delays in proportion when the grace period is lowered.
func (c *collectionState) followSpreadWindow(now time.Time, window time.Duration) {
	former := c.spreadWindow
	if c.spreadWindow = window; window >= former {
		return
	}
	shortenDelay := func(dueAt *time.Time) {
		if delay := dueAt.Sub(now); delay > 0 {
			*dueAt = now.Add(time.Duration(float64(delay) * float64(window) / float64(former)))
		}
	}
	shortenDelay(&c.deletionsDueAt)
	for _, task := range c.tasks {
		shortenDelay(&task.dueAt)
	}
}

func (c *collectionState) sortTasks() {
	slices.SortStableFunc(c.tasks, func(a, b *collectionTask) int { return a.dueAt.Compare(b.dueAt) })
}

// getSpreadWindow returns half the duration of a generation.
func (r *Reconciler) getSpreadWindow() time.Duration {
	return r.settings.GCGrace / model.GenerationsPerGrace / 2
}

func (r *Reconciler) hasBlobs(partition model.PartitionID, from, until model.Generation) bool {
	first := r.Store.List(partition, model.FirstBlobID(from), 1)
	return len(first) > 0 && first[0].Ref.ID.GetGeneration() < until
}

func (r *Reconciler) isAssigned(partition model.PartitionID) bool {
	_, isFound := slices.BinarySearchFunc(r.assignment.Partitions, partition,
		func(assigned ring.AssignedPartition, id model.PartitionID) int {
			return cmp.Compare(assigned.Partition, id)
		})
	return isFound
}

// planDrops covers the blobs that are indexed or below the floor now. Later sweeps find the others.
func (r *Reconciler) planDrops() {
	c := &r.collection
	if c.dropping == nil {
		c.dropping = map[model.PartitionID]struct{}{}
	}
	for _, partition := range r.Store.ListPartitions() {
		_, isPlanned := c.dropping[partition]
		if !isPlanned && !r.isAssigned(partition) {
			c.dropping[partition] = struct{}{}
			recentBlobs := r.newScan(partition, r.state.Floor, unboundedGeneration, false)
			c.tasks = append(c.tasks, &collectionTask{scan: recentBlobs, kind: collectDrop})
		}
	}
}

func (r *Reconciler) planSweep() {
	from, until := r.checkpoint.SweptFloor, r.state.Floor
	partitions := slices.DeleteFunc(r.Store.ListPartitions(), func(partition model.PartitionID) bool {
		return !r.hasBlobs(partition, from, until)
	})
	r.collection.sweepCount, r.collection.sweepFloor = len(partitions), until
	if len(partitions) == 0 {
		r.checkpoint.SweptFloor = until
	}
	r.spreadTasks(partitions, collectSweep, r.getSpreadWindow(), func(partition model.PartitionID) scan {
		return r.newScan(partition, from, until, false)
	})
}

func (r *Reconciler) planAudit(window time.Duration) {
	partitions := r.Store.ListPartitions()
	for _, assigned := range r.assignment.Partitions {
		partitions = append(partitions, assigned.Partition)
	}
	slices.Sort(partitions)
	partitions = slices.Compact(partitions)
	bound := r.checkpoint.SweptFloor
	r.collection.auditCount, r.collection.auditAt = len(partitions), r.Clock().Add(auditInterval)
	r.spreadTasks(partitions, collectAudit, window, func(partition model.PartitionID) scan {
		return r.newScan(partition, bound, bound, true)
	})
}

func (r *Reconciler) spreadTasks(
	partitions []model.PartitionID, kind collectionKind, window time.Duration, newScan func(model.PartitionID) scan,
) {
	slotDuration := window / sweepSlotCount
	start := r.Clock().Add(r.drawDelay(slotDuration))
	for index, partition := range partitions {
		dueAt := start.Add(slotDuration * time.Duration(index*sweepSlotCount/len(partitions)))
		r.collection.tasks = append(r.collection.tasks, &collectionTask{
			scan: newScan(partition), kind: kind, dueAt: dueAt,
		})
	}
}

func (r *Reconciler) planLateWrites(oldest map[model.PartitionID]model.Generation) {
	for _, partition := range slices.Sorted(maps.Keys(oldest)) {
		from := oldest[partition]
		task := &collectionTask{scan: r.newScan(partition, from, max(from+1, r.state.Floor), false), kind: collectAudit}
		r.collection.tasks = slices.Insert(r.collection.tasks, 0, task)
		r.collection.auditCount++
	}
}

// getPlanningDueTime returns when planCollection has a sweep or an audit to plan.
func (r *Reconciler) getPlanningDueTime() time.Time {
	switch {
	case !r.settings.CollectionEnabled:
		return dueNever
	case r.isSweepDue():
		return dueNow
	case r.collection.auditCount == 0:
		return r.collection.auditAt
	}
	return dueNever
}

func (r *Reconciler) isSweepDue() bool {
	return r.collection.sweepCount == 0 && r.checkpoint.SweptFloor < r.state.Floor
}

func (r *Reconciler) getCollectionDueTime() time.Time {
	if !r.settings.CollectionEnabled || len(r.collection.tasks) == 0 {
		return dueNever
	}
	return r.collection.tasks[0].dueAt
}

// collectGarbage advances the tasks that are due by one page each.
func (r *Reconciler) collectGarbage(ctx context.Context) error {
	c := &r.collection
	var scans []*scan
	now, rowCount := r.Clock(), 0
	for _, task := range c.tasks {
		if now.Before(task.dueAt) || len(scans) == maxScansPerRead || rowCount >= maxRowsPerRead {
			break
		}
		scans, rowCount = append(scans, &task.scan), rowCount+task.pageSize
	}
	if len(scans) == 0 {
		return nil
	}
	v, comparisons, err := r.compareScans(ctx, scans)
	if err != nil {
		return err
	}
	if !v.isDeletionAllowed {
		return errCollectionDisabled
	}
	c.readCount++
	var unfinished, deferred []*collectionTask
	for index, result := range comparisons {
		task := c.tasks[index]
		if r.lacksConfirmedBlob(&result) {
			r.losses[task.partition] = struct{}{}
		}
		if task.kind == collectDrop && result.isDropDeferred && r.hasBlobs(task.partition, 0, unboundedGeneration) {
			task.dueAt, task.isDeferred = now.Add(task.backoff.Advance(minDropRetryDelay, maxDropRetryDelay)), true
			deferred = append(deferred, task)
			continue
		}
		if result.next == nil {
			r.finishCollection(task)
			continue
		}
		task.advance(*result.next)
		unfinished = append(unfinished, task)
	}
	c.tasks = slices.Replace(c.tasks, 0, len(comparisons), unfinished...)
	if len(deferred) > 0 {
		c.tasks = append(c.tasks, deferred...)
		c.sortTasks()
	}
	return nil
}

func (r *Reconciler) finishCollection(task *collectionTask) {
	c := &r.collection
	switch task.kind {
	case collectSweep:
		c.sweepCount--
		if c.sweepCount == 0 {
			r.checkpoint.SweptFloor = max(r.checkpoint.SweptFloor, c.sweepFloor)
		}
	case collectDrop:
		delete(c.dropping, task.partition)
	case collectAudit:
		c.auditCount--
	}
}

// getDeletionLogDueTime ignores the jitter while a backfill waits, because its digests match only
// after the purged blobs are gone.
func (r *Reconciler) getDeletionLogDueTime() time.Time {
	switch {
	case !r.hasUnreadDeletions():
		return dueNever
	case len(r.backfill.queue) > 0:
		return dueNow
	}
	return r.collection.deletionsDueAt
}

func (r *Reconciler) hasUnreadDeletions() bool {
	return r.settings.CollectionEnabled && r.checkpoint.DeletionCursor < r.state.Generation
}

// applyDeletionLog deletes one page of the blobs that left the index in a past generation.
func (r *Reconciler) applyDeletionLog(ctx context.Context) error {
	c := &r.collection
	query := &indexquery.DeletionsQuery{
		Generation: r.checkpoint.DeletionCursor, Partitions: r.Store.ListPartitions(),
		After: c.deletionsAfter, Limit: maxRowsPerRead,
	}
	v, err := r.readView(ctx, []indexquery.Query{{Deletions: query}})
	if err != nil {
		return err
	}
	if !v.isDeletionAllowed {
		return errCollectionDisabled
	}
	page := v.results[0].Deletions
	if err := r.deletePurgedBlobs(v, page.Blobs); err != nil {
		return err
	}
	c.readCount++
	switch {
	case page.IsExpired:
		r.Logger.Info("the deletion log has expired; comparing all digests", "generation", query.Generation)
		r.checkpoint.DeletionCursor, c.auditAt = r.state.Generation, r.Clock()
	case page.IsTruncated && len(page.Blobs) > 0:
		c.deletionsAfter = &page.Blobs[len(page.Blobs)-1]
		return nil
	default:
		r.checkpoint.DeletionCursor++
	}
	c.deletionsAfter = nil
	if !r.hasUnreadDeletions() {
		c.deletionsDueAt = time.Time{}
	}
	return nil
}
