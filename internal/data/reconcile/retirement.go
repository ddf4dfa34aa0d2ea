package reconcile

import (
	"context"
	"errors"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// KeyEraser removes data keys from the disk.
type KeyEraser interface {
	// EraseKeys stops acknowledging blobs under the stored keys, then calls selectKeys and erases its result.
	EraseKeys(selectKeys func() ([]model.DataKey, error)) error
}

// erasureCursor is the position of a retired node's pass over its partitions.
type erasureCursor struct {
	partition model.PartitionID
	// retryAt is the start of the next pass, which follows one that has kept blobs.
	retryAt time.Time
	backoff wait.Backoff
}

// IsRetired reports whether the last heartbeat has shown this node as retired.
func (r *Reconciler) IsRetired() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.events.assignment != nil && r.events.assignment.Node.State == ring.NodeRetired
}

func (r *Reconciler) isErasureSettled() bool {
	return r.assignment.Node.State == ring.NodeRetired && (r.areKeysErased || !r.settings.CollectionEnabled)
}

func (r *Reconciler) getRetirementDueTime() time.Time {
	if r.Keys == nil || r.assignment.Node.State != ring.NodeRetired || r.isErasureSettled() {
		return dueNever
	}
	return r.erasure.retryAt
}

// eraseRetiredDisk deletes one page of blobs. When none is left, it erases their bytes and then the data keys.
func (r *Reconciler) eraseRetiredDisk(ctx context.Context) error {
	if r.Store.GetUsage().Blobs > 0 {
		return r.deleteRetiredBlobs(ctx)
	}
	err := r.Store.WaitUntilErased(ctx)
	if err == nil {
		err = r.Keys.EraseKeys(func() ([]model.DataKey, error) { return r.confirmRetirement(ctx) })
	}
	if r.areKeysErased = err == nil; r.areKeysErased {
		r.Logger.Info("erased the blobs and data keys of the retired disk")
	}
	return err
}

// listNextBlobs returns one page of the stored blobs from the cursor on, with a query for each of their partitions.
func (r *Reconciler) listNextBlobs() (queries []indexquery.Query, ids [][]model.BlobID) {
	rowCount := 0
	for _, partition := range r.Store.ListPartitions() {
		if partition < r.erasure.partition {
			continue
		}
		var partitionIDs []model.BlobID
		for _, stored := range r.Store.List(partition, model.BlobID{}, maxRowsPerRead-rowCount) {
			partitionIDs = append(partitionIDs, stored.Ref.ID)
		}
		queries = append(queries, indexquery.Query{Partition: &indexquery.PartitionQuery{Partition: partition}})
		ids, rowCount = append(ids, partitionIDs), rowCount+len(partitionIDs)
		if rowCount == maxRowsPerRead || len(queries) == maxScansPerRead {
			break
		}
	}
	return queries, ids
}

// deleteRetiredBlobs needs no floor (I5), because the blobs were stored before its view. It passes over the
// partitions for which canDrop is false, and returns to them after a delay.
func (r *Reconciler) deleteRetiredBlobs(ctx context.Context) error {
	queries, ids := r.listNextBlobs()
	if len(queries) == 0 {
		r.erasure.partition = 0
		r.erasure.retryAt = r.Clock().Add(r.erasure.backoff.Advance(minDropRetryDelay, maxDropRetryDelay))
		return nil
	}
	v, err := r.readRetiredView(ctx, queries)
	if err != nil {
		return err
	}
	var droppedIDs []model.BlobID
	for index, result := range v.results {
		r.erasure.partition = result.Partition.Record.ID
		if r.canDrop(result.Partition) {
			droppedIDs = append(droppedIDs, ids[index]...)
		} else {
			r.erasure.partition++
		}
	}
	r.metrics.deletedBlobs.WithLabelValues(reasonMoved).Add(float64(len(droppedIDs)))
	return r.Store.Delete(droppedIDs...)
}

// confirmRetirement returns the index's data keys from a view in which the node is retired. No acknowledgement
// from before that view can be committed any more (I1), so I11 still holds.
func (r *Reconciler) confirmRetirement(ctx context.Context) ([]model.DataKey, error) {
	v, err := r.readRetiredView(ctx, []indexquery.Query{{DataKeys: true}})
	if err != nil {
		return nil, err
	}
	return v.results[0].DataKeys, nil
}

// readRetiredView answers queries, if the same view shows the node as retired and allows deletion.
func (r *Reconciler) readRetiredView(ctx context.Context, queries []indexquery.Query) (*view, error) {
	v, err := r.readView(ctx, append([]indexquery.Query{{MapSince: &r.assignment.Header.Epoch}}, queries...))
	if err != nil {
		return nil, err
	}
	if !v.isDeletionAllowed {
		return nil, errCollectionDisabled
	}
	isActiveAgain := func(node *ring.Node) bool {
		return node.Disk == r.assignment.Node.Disk && node.State != ring.NodeRetired
	}
	if changes := v.results[0].Map; changes == nil || slices.ContainsFunc(changes.Nodes, isActiveAgain) {
		return nil, errors.New("the index does not show this node as retired")
	}
	v.results = v.results[1:]
	return v, nil
}
