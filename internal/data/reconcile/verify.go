package reconcile

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// A node that gains a partition may have held it before, and erased it. Only the deletion files say so: if one
// is lost or damaged, the next start lists the erased records as intact. A node therefore reads the records of
// earlier processes before it confirms a partition that it has not held since its last confirmation.

// verification is the progress of that reading in one partition. It lasts as long as the process.
type verification struct {
	from   model.BlobID
	isDone bool
}

// verifyRecoveredBlobs reads as many of the task's records as available allows. If isVerified is false, the
// comparison of this step is out of date, and the task starts again.
func (r *Reconciler) verifyRecoveredBlobs(
	task *backfillTask, owner *ring.Owner, available *stepQuota,
) (isVerified bool, _ error) {
	progress := r.verifications[task.partition]
	if progress.isDone || (owner.Confirmed != 0 && !r.wasErasedAfterBackup(task.partition)) {
		return true, nil
	}
	defer func() { r.verifications[task.partition] = progress }()
	isVerified, task.pending = true, stepQuota{}
	for entry := range r.listStored(task.partition, progress.from, model.FirstBlobID(unboundedGeneration)) {
		if !entry.IsRecovered || entry.Corrupt {
			continue
		}
		if isVerified {
			isVerified, task.scan = false, r.newBackfillScan(task.partition)
		}
		progress.from = entry.Ref.ID
		if available.isEmpty() {
			task.pending = stepQuota{bytes: max(1, int64(entry.Ref.Size)), blobs: 1}
			return false, nil
		}
		available.bytes, available.blobs = available.bytes-int64(entry.Ref.Size), available.blobs-1
		// Verify flags a record that is erased or damaged, so that the next comparison finds it missing.
		if err := r.Store.Verify(entry.Ref.ID); model.CodeOf(err) == model.CodeUnavailable {
			return false, err
		}
	}
	progress.isDone = true
	return isVerified, nil
}

// wasErasedAfterBackup covers a restored map, which shows the owners of the backup's time as restarted ones. A node
// erases a moved partition as a whole, so its first record stands for all. Collection is off from a restore until
// every partition is confirmed, so an ordinary restart reads nothing.
func (r *Reconciler) wasErasedAfterBackup(partition model.PartitionID) bool {
	if r.settings.CollectionEnabled {
		return false
	}
	for entry := range r.listStored(partition, model.BlobID{}, model.FirstBlobID(unboundedGeneration)) {
		if entry.IsRecovered {
			return r.Store.Verify(entry.Ref.ID) != nil
		}
	}
	return false
}
