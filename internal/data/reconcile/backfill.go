package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/diskqueue"
)

const (
	// Each Confirm is an epoch that every gateway fetches, so confirmations wait for each other.
	maxConfirmationDelay = time.Second
	maxConfirmationCount = 8192
	// The delay before another attempt to copy a partition doubles between these bounds.
	minBackfillRetryDelay = 250 * time.Millisecond
	maxBackfillRetryDelay = 30 * time.Second
	// maxBusyRetryDelay replaces maxBackfillRetryDelay while every blob has a source.
	maxBusyRetryDelay = time.Second
	// minSearchDelay lets the nodes that a restored map lacks register before all nodes are searched.
	minSearchDelay = 5 * time.Second
)

// backfillTask brings one partition, of which the node is an unconfirmed owner, up to date.
type backfillTask struct {
	scan
	assigned ring.AssignedPartition
	// firstEpoch is that of the first view. Blobs that were committed after it have this node's
	// acknowledgement (I1), so the scan may pass over them.
	firstEpoch model.Epoch
	isDone     bool
	// pending is the work that the last page showed and the quota did not allow.
	pending stepQuota

	// firstFailure is the first blob that this attempt could not copy, and the start of the next.
	firstFailure *model.BlobID
	failures     attemptFailures
	blocker      string
	retryAt      time.Time
	backoff      wait.Backoff
	lacksSource  bool
	// missingCounts holds, for a blob, the number of attempts in which every holder reported it missing.
	missingCounts map[model.BlobID]int
}

type backfillState struct {
	// tasks has an entry for each DutyBackfill of the assignment, also after it is done.
	tasks map[model.PartitionID]*backfillTask
	// isConfirmed has an entry for each DutyConfirmed of the assignment.
	isConfirmed map[model.PartitionID]bool
	// queue holds the tasks that are not done, most urgent first.
	queue                []*backfillTask
	confirmations        []ring.Confirmation
	partialConfirmations []ring.PartialConfirmation
	verifications        []ring.Confirmation
	confirmAt            time.Time
	rateCap              diskqueue.RateCap
	// surplusTasks has an element for each of the assignment's Verifications, of which unreadTaskCount are not done.
	surplusTasks    []*surplusTask
	unreadTaskCount int
	// copyAt is the end of the delay after the last step.
	copyAt time.Time
	// peerRetryAt says until when a peer that failed is left out.
	peerRetryAt map[model.NodeID]time.Time
}

// planSkippedComparisons runs before planBackfill. The leader confirms an empty partition without a backfill,
// which would have found the orphans that a crash has left below SweptFloor.
func (r *Reconciler) planSkippedComparisons() {
	b, oldest := &r.backfill, map[model.PartitionID]model.Generation{}
	wasConfirmed := b.isConfirmed
	b.isConfirmed = make(map[model.PartitionID]bool, len(wasConfirmed))
	for _, assigned := range r.assignment.Partitions {
		if assigned.Duty != ring.DutyConfirmed {
			continue
		}
		id := assigned.Partition
		b.isConfirmed[id], r.verifications[id] = true, verification{isDone: true}
		isCompared := wasConfirmed[id] || (b.tasks[id] != nil && b.tasks[id].isDone)
		if !isCompared && r.hasBlobs(id, 0, r.checkpoint.SweptFloor) {
			oldest[id] = 0
		}
	}
	r.planLateWrites(oldest)
}

// planBackfill matches the tasks to a new assignment. A task starts again when Since changes.
func (r *Reconciler) planBackfill() {
	b := &r.backfill
	previous := b.tasks
	b.tasks, b.queue = map[model.PartitionID]*backfillTask{}, nil
	for _, assigned := range r.assignment.Partitions {
		if assigned.Duty != ring.DutyBackfill {
			continue
		}
		task := previous[assigned.Partition]
		if task == nil || task.assigned.Since != assigned.Since {
			task = &backfillTask{scan: r.newBackfillScan(assigned.Partition)}
		}
		task.assigned, b.tasks[assigned.Partition] = assigned, task
		if !task.isDone {
			b.queue = append(b.queue, task)
		}
	}
	b.sortQueue()
}

func (r *Reconciler) newBackfillScan(partition model.PartitionID) scan {
	from := r.checkpoint.SweptFloor
	if !r.hasBlobs(partition, 0, from) {
		from = 0
	}
	return r.newScan(partition, from, unboundedGeneration, true)
}

// getPriority ranks the task, most urgent first. A task that has met a blob without a source comes
// last, so that a lost partition cannot use up the quota of the partitions that can be repaired.
func (t *backfillTask) getPriority() int {
	switch {
	case t.lacksSource:
		return 2
	case t.assigned.IsRepair:
		return 0
	}
	return 1
}

func (b *backfillState) sortQueue() {
	slices.SortStableFunc(b.queue, func(first, second *backfillTask) int {
		return cmp.Or(cmp.Compare(first.getPriority(), second.getPriority()),
			cmp.Compare(first.assigned.Since, second.assigned.Since))
	})
}

func (r *Reconciler) getBackfillDueTime() time.Time {
	dueTime := dueNever
	for _, task := range r.backfill.queue {
		switch {
		case task.pending.isEmpty():
			dueTime = pickEarlier(dueTime, task.retryAt)
		case !r.settings.BackgroundPaused:
			dueTime = pickEarlier(dueTime, r.getCopyTime())
		}
	}
	return dueTime
}

// getCopyTime returns when the next step may copy blobs.
func (r *Reconciler) getCopyTime() time.Time {
	readyAt := r.backfill.rateCap.GetReadyTime(r.settings.BackgroundBytesPerSecond)
	if readyAt.After(r.backfill.copyAt) {
		return readyAt
	}
	return r.backfill.copyAt
}

// selectBackfills returns the most urgent tasks that fit one read of the index. Tasks that are not
// known to need bytes run without a quota, so that a restarted node confirms even during a pause.
func (r *Reconciler) selectBackfills(available stepQuota) (tasks []*backfillTask, scans []*scan) {
	now, rowCount := r.Clock(), 0
	for _, task := range r.backfill.queue {
		if len(tasks) == maxScansPerRead || rowCount >= maxRowsPerRead {
			break
		}
		awaitsDeletions := task.isProbing && r.hasUnreadDeletions()
		awaitsQuota := !task.pending.isEmpty() && available.isEmpty()
		if now.Before(task.retryAt) || awaitsDeletions || awaitsQuota {
			continue
		}
		available.bytes, available.blobs = available.bytes-task.pending.bytes, available.blobs-task.pending.blobs
		tasks, scans, rowCount = append(tasks, task), append(scans, &task.scan), rowCount+task.pageSize
	}
	return tasks, scans
}

// backfillPartitions advances the most urgent tasks by one page each, as far as the quota allows.
func (r *Reconciler) backfillPartitions(ctx context.Context) error {
	b := &r.backfill
	start := r.Clock()
	var available stepQuota
	var hasClients bool
	if !r.settings.BackgroundPaused && !start.Before(r.getCopyTime()) {
		available.bytes = r.getStepBytes()
		available.blobs, hasClients = r.window.beginStep()
	}
	tasks, scans := r.selectBackfills(available)
	if len(tasks) == 0 {
		return nil
	}
	v, comparisons, err := r.compareScans(ctx, scans)
	if err != nil {
		return err
	}
	var pulls []*pull
	var compared []int
	var verifiedBytes int64
	for index, task := range tasks {
		result := &comparisons[index]
		task.firstEpoch = cmp.Or(task.firstEpoch, v.state.Epoch)
		if result.owner == nil {
			task.isDone = true
			continue
		}
		if len(result.missing) > 0 && result.owner.Confirmed != 0 && r.Store.GetUsage().Full {
			// The leader takes a restarted owner to be complete, and replaces a full one only after a loss.
			r.losses[task.partition] = struct{}{}
		}
		availableBytes := available.bytes
		isVerified, err := r.verifyRecoveredBlobs(task, result.owner, &available)
		verifiedBytes += availableBytes - available.bytes
		if err != nil {
			return err
		}
		if isVerified {
			pulls, compared = append(pulls, r.planPulls(task, result, &available)...), append(compared, index)
		}
	}
	if verifiedBytes > 0 {
		b.rateCap.ChargeBytes(start, verifiedBytes, r.settings.BackgroundBytesPerSecond)
	}
	if len(pulls) > 0 {
		copiedBytes := r.copyBlobs(ctx, pulls)
		r.encoding.hasTurn = true
		b.rateCap.ChargeBytes(start, copiedBytes, r.settings.BackgroundBytesPerSecond)
		if end := r.Clock(); hasClients && available.blobs == 0 {
			// Small blobs cost mostly CPU time, of which this leaves half to the clients.
			b.copyAt = end.Add(min(end.Sub(start), maxStepDelay))
		}
	}
	for _, p := range pulls {
		r.recordPull(p)
	}
	for _, index := range compared {
		if task := tasks[index]; task.pending.isEmpty() {
			if comparisons[index].next == nil {
				r.planPartialConfirmation(v, task, &comparisons[index].page.Record)
			}
			r.advanceBackfill(task, comparisons[index].next)
		}
	}
	b.queue = slices.DeleteFunc(b.queue, func(task *backfillTask) bool { return task.isDone })
	if slices.ContainsFunc(tasks, func(task *backfillTask) bool { return task.lacksSource }) {
		b.sortQueue()
	}
	return nil
}

// planPulls returns the page's missing blobs that fit available, and leaves the task at the first
// that does not. The next step lists it again, since it may have been purged by then.
func (r *Reconciler) planPulls(task *backfillTask, result *comparison, available *stepQuota) []*pull {
	var pulls []*pull
	sources, equalCount := listSources(result.page, r.assignment.Node.ID)
	task.pending = stepQuota{}
	lostCopyCount, readCount := 0, int64(1)
	if task.assigned.IsRepair {
		lostCopyCount = max(1, len(result.page.Record.Owners)-equalCount)
		// The repair of a fragment reads as many others as its code has data.
		readCount = max(1, int64(result.page.Record.Code.DataCount))
	}
	sources, equalCount = preferLocalSources(&result.page.Record, sources, equalCount, r.Zone)
	for _, ref := range result.missing {
		if !available.isEmpty() {
			available.bytes, available.blobs = available.bytes-readCount*int64(ref.Size), available.blobs-1
			reader := result.page.Record.SelectPreferredReader(ref.ID, func(ring.Owner) bool { return true })
			pulls = append(pulls, &pull{
				task: task, ref: ref, sources: sources, equalCount: equalCount, lostCopyCount: lostCopyCount,
				isPreferredReader: reader == r.assignment.Node.ID && !ref.ID.IsFragment(),
			})
			continue
		}
		if task.pending.blobs == 0 {
			task.from, task.pageSize = ref.ID, min(max(task.pageSize/2, 2*len(pulls), minPageSize), maxPageSize)
		}
		task.pending.bytes += max(1, readCount*int64(ref.Size))
		task.pending.blobs++
	}
	return pulls
}

// recordPull notes in the pull's task whether the blob keeps the partition from being confirmed.
func (r *Reconciler) recordPull(p *pull) {
	task, id := p.task, p.ref.ID
	if p.isStored {
		return
	}
	if p.hasBusySource || model.CodeOf(p.err) == model.CodeOverloaded {
		// The blob has a source, whatever the others have answered. The next attempt asks it again.
		task.firstFailure = cmp.Or(task.firstFailure, &id)
		task.failures.addFailure(id, false)
		return
	}
	task.failures.addFailure(id, p.err == nil && task.missingCounts[id] > 0)
	if p.err == nil {
		r.recordMissingBlob(task, id)
		p.err = errMissingEverywhere
	}
	task.lacksSource = true
	if task.firstFailure == nil || task.blocker == "" {
		task.firstFailure, task.blocker = cmp.Or(task.firstFailure, &id), fmt.Sprintf("cannot copy blob %s: %v", id,
			p.err)
	}
}

// recordMissingBlob reports a blob as lost at the second attempt that finds it in the index and on no
// holder; after the first, it may just have been purged. A lost blob keeps its partition unconfirmed
// until a disk returns with it or its object is deleted, so the partition never counts as safe.
func (r *Reconciler) recordMissingBlob(task *backfillTask, id model.BlobID) {
	if task.missingCounts == nil {
		task.missingCounts = map[model.BlobID]int{}
	}
	task.missingCounts[id]++
	if task.missingCounts[id] == 2 {
		// A restored index names the blobs of every object that was deleted after the backup.
		if !r.settings.NeedsSalvage(r.state.Lineage) {
			r.Logger.Error("blob is lost: every holder reports it missing; fsck names its object",
				"blob", id, "partition", task.partition)
		}
		r.metrics.lostBlobs.Inc()
	}
}

// advanceBackfill moves a task to its next page, its next attempt or its confirmation.
func (r *Reconciler) advanceBackfill(task *backfillTask, next *model.BlobID) {
	b := &r.backfill
	switch {
	case next != nil:
		task.advance(*next)
	case task.firstFailure != nil:
		minDelay, maxDelay := minBackfillRetryDelay, maxBackfillRetryDelay
		// Collection is off after a restore, whose map does not know where blobs have moved since.
		// At any time, an old disk that has returned may have a blob that no holder supplies.
		task.includesOtherNodes = !r.settings.CollectionEnabled || task.lacksSource
		if !r.settings.CollectionEnabled {
			minDelay = minSearchDelay
		} else if !task.lacksSource {
			maxDelay = maxBusyRetryDelay
		}
		task.retryAt = r.Clock().Add(task.backoff.Advance(minDelay, maxDelay))
		task.from, task.firstFailure = *task.firstFailure, nil
	default:
		b.scheduleConfirmation(r.Clock())
		task.isDone, task.missingCounts = true, nil
		b.confirmations = append(b.confirmations, ring.Confirmation{Partition: task.partition, Epoch: task.firstEpoch})
	}
}

// scheduleConfirmation precedes an addition to confirmations or verifications.
func (b *backfillState) scheduleConfirmation(now time.Time) {
	if len(b.confirmations)+len(b.verifications) == 0 {
		b.confirmAt = now.Add(maxConfirmationDelay)
	}
}

func (r *Reconciler) getConfirmationDueTime() time.Time {
	switch b := &r.backfill; {
	case len(b.partialConfirmations) > 0:
		return dueNow
	case len(b.confirmations)+len(b.verifications) == 0:
		return dueNever
	case len(b.queue)+b.unreadTaskCount == 0 || len(b.confirmations)+len(b.verifications) >= maxConfirmationCount:
		return dueNow
	default:
		return b.confirmAt
	}
}

// confirmPartitions commits the confirmations. Every blob that the store lists is durable, so no
// fsync is needed.
func (r *Reconciler) confirmPartitions(ctx context.Context) error {
	b := &r.backfill
	node := &r.assignment.Node
	confirm := &ring.Confirm{
		Node:        node.ID,
		Incarnation: node.Incarnation,
		Partitions:  slices.Clip(b.confirmations),
		CopiedBytes: r.checkpoint.CopiedBytes,

		PartialConfirmations: slices.Clip(b.partialConfirmations),
		Verifications:        slices.Clip(b.verifications),
	}
	if _, err := r.Index.Commit(ctx, indexcmd.Command{MapChange: &ring.Change{Confirm: confirm}}); err != nil {
		return fmt.Errorf("confirm %d partitions: %w", len(b.confirmations), err)
	}
	r.metrics.confirmedPartitions.Add(float64(len(b.confirmations)))
	b.confirmations, b.partialConfirmations, b.verifications = nil, nil, nil
	return nil
}

// listBlockers returns the first wire.MaxBlockerCount blockers, and the number of all.
func (r *Reconciler) listBlockers() (blockers []statusapi.Blocker, blockedCount int) {
	for _, task := range r.backfill.queue {
		reason := task.blocker
		if r.settings.BackgroundPaused && !task.pending.isEmpty() {
			reason = "background traffic is paused"
		} else if r.lastError != nil {
			reason = r.lastError.Error()
		}
		if reason == "" {
			continue
		}
		blockedCount++
		if len(blockers) < wire.MaxBlockerCount {
			blockers = append(blockers, statusapi.Blocker{Partition: task.partition, Reason: reason})
		}
	}
	return blockers, blockedCount
}
