package reconcile

import (
	"context"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// After a decrease of the replica count, the surplus owners of a partition stay until each owner has read its copies
// (ring.Verification). The reading shares the window, the cap and the pause of backfill, and yields to it.

// surplusTask is the reading of one partition. A restart begins it again.
type surplusTask struct {
	assigned ring.Confirmation
	// The blobs from from on and before end remain. Later ones were written or copied after the decrease.
	from, end model.BlobID
	isDone    bool
}

// planSurplusTasks matches the tasks to a new assignment.
func (r *Reconciler) planSurplusTasks() {
	b, previous := &r.backfill, map[ring.Confirmation]*surplusTask{}
	for _, task := range b.surplusTasks {
		previous[task.assigned] = task
	}
	b.surplusTasks, b.unreadTaskCount = nil, 0
	var end model.BlobID
	for _, assigned := range r.assignment.Verifications {
		task := previous[assigned]
		if task == nil {
			if end == (model.BlobID{}) {
				end = model.FirstBlobID(r.findGenerationEnd())
			}
			task = &surplusTask{assigned: assigned, end: end}
		}
		if b.surplusTasks = append(b.surplusTasks, task); !task.isDone {
			b.unreadTaskCount++
		}
	}
}

func (r *Reconciler) getSurplusDueTime() time.Time {
	if r.backfill.unreadTaskCount == 0 || r.settings.BackgroundPaused {
		return dueNever
	}
	return r.getCopyTime()
}

// verifyRemainingCopies reads one step's quota. It reports damage at once, so that the loss precedes the confirmation.
func (r *Reconciler) verifyRemainingCopies(ctx context.Context) (err error) {
	b, start := &r.backfill, r.Clock()
	available := stepQuota{bytes: r.getStepBytes()}
	var hasClients bool
	available.blobs, hasClients = r.window.beginStep()
	quotaBytes := available.bytes
	for _, task := range b.surplusTasks {
		if task.isDone {
			continue
		}
		if task.isDone, err = r.readCopies(task, &available); !task.isDone {
			break
		}
		b.scheduleConfirmation(r.Clock())
		b.verifications, b.unreadTaskCount = append(b.verifications, task.assigned), b.unreadTaskCount-1
	}
	b.rateCap.ChargeBytes(start, quotaBytes-available.bytes, r.settings.BackgroundBytesPerSecond)
	if end := r.Clock(); hasClients && available.blobs == 0 {
		b.copyAt = end.Add(min(end.Sub(start), maxStepDelay))
	}
	if err == nil && len(r.losses) > 0 {
		err = r.reportLosses(ctx)
	}
	return err
}

func (r *Reconciler) readCopies(task *surplusTask, available *stepQuota) (isDone bool, _ error) {
	for entry := range r.listStored(task.assigned.Partition, task.from, task.end) {
		if task.from = entry.Ref.ID; available.isEmpty() {
			return false, nil
		}
		available.bytes, available.blobs = available.bytes-int64(entry.Ref.Size), available.blobs-1
		switch err := r.Store.Verify(entry.Ref.ID); model.CodeOf(err) {
		case "", model.CodeBlobMissing: // A missing one was deleted after the listing.
		case model.CodeBlobCorrupt:
			r.losses[task.assigned.Partition] = struct{}{}
		default:
			return false, err
		}
	}
	return true, nil
}
