package reconcile

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// attemptFailures classifies the blobs that one attempt of a backfill could not copy.
type attemptFailures struct {
	// lostIDs holds up to ring.MaxLostBlobCount lost blobs, and hasOthers is set by any other failure.
	lostIDs   []model.BlobID
	hasOthers bool
}

func (f *attemptFailures) addFailure(id model.BlobID, isLost bool) {
	if isLost && len(f.lostIDs) < ring.MaxLostBlobCount {
		f.lostIDs = append(f.lostIDs, id)
	} else {
		f.hasOthers = true
	}
}

// planPartialConfirmation follows the last page of an attempt. Each attempt starts at the first failure of the
// previous one, so its failures are all the blobs that the node lacks. After a restore, the map may lack holders.
func (r *Reconciler) planPartialConfirmation(v *view, task *backfillTask, record *ring.Partition) {
	failures := task.failures
	task.failures = attemptFailures{}
	if len(failures.lostIDs) == 0 || failures.hasOthers || !v.isDeletionAllowed ||
		record.HasPartialConfirmation(&r.assignment.Node) {
		return
	}
	r.backfill.partialConfirmations = append(r.backfill.partialConfirmations, ring.PartialConfirmation{
		Confirmation: ring.Confirmation{Partition: task.partition, Epoch: task.firstEpoch}, LostIDs: failures.lostIDs,
	})
}

// lacksConfirmedBlob reports whether a comparison contradicts the node's confirmation, partial or not.
func (r *Reconciler) lacksConfirmedBlob(result *comparison) bool {
	record, node := &result.page.Record, &r.assignment.Node
	if record.HasPartialConfirmation(node) {
		return slices.ContainsFunc(result.missing, func(ref model.BlobRef) bool {
			return !slices.Contains(record.ListLostBlobs(), ref.ID)
		})
	}
	return len(result.missing) > 0 && result.owner != nil && result.owner.Confirmed == node.Incarnation
}

// areStoredBlobsConfirmed reports whether all owners of a partition with lost blobs hold every other blob, and
// this disk has no record of a lost one.
func (r *Reconciler) areStoredBlobsConfirmed(page *indexquery.PartitionPage) bool {
	getHolder := func(id model.NodeID) *ring.Node {
		return page.Holders[slices.IndexFunc(page.Holders, func(holder *ring.Node) bool { return holder.ID == id })]
	}
	isStored := func(id model.BlobID) bool {
		_, err := r.Store.Stat(id)
		return model.CodeOf(err) != model.CodeBlobMissing
	}
	return page.Record.LostBlobs != nil && page.Record.AreRemainingBlobsConfirmed(getHolder) &&
		!slices.ContainsFunc(page.Record.ListLostBlobs(), isStored)
}
