package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

var errCollectionDisabled = errors.New("collection is disabled")

// view is one linearizable read of the index that has passed checkView.
type view struct {
	state             indexquery.State
	isDeletionAllowed bool
	results           []indexquery.QueryResult
}

// checkView returns an error unless the node may act on a view with the given state (I10). The view
// must also be as new as the assignment, so that it includes the node's current incarnation.
func checkView(state indexquery.State, seen Checkpoint, assignmentEpoch model.Epoch) error {
	switch {
	case state.Cluster != seen.ClusterID:
		return model.Errorf(model.CodeWrongCluster, "the index belongs to cluster %016x and this disk to %016x",
			state.Cluster, seen.ClusterID)
	case state.Lineage != seen.Lineage:
		return model.Errorf(model.CodeWrongCluster, "the index has lineage %d and this node's assignment %d",
			state.Lineage, seen.Lineage)
	case state.Index < seen.HighestIndex || state.Epoch < assignmentEpoch:
		return model.Errorf(model.CodeUnavailable,
			"the index is at log index %d and epoch %d, but this node has seen log index %d and epoch %d",
			state.Index, state.Epoch, seen.HighestIndex, assignmentEpoch)
	}
	return nil
}

// checkResults returns an error unless every query has a complete answer. An absent page must
// never be taken for an empty one.
func checkResults(queries []indexquery.Query, results []indexquery.QueryResult) error {
	if len(results) != len(queries) {
		return fmt.Errorf("the index answered %d of %d queries", len(results), len(queries))
	}
	for index, result := range results {
		query := &queries[index]
		if result.Error != nil {
			return result.Error
		}
		lacksSettings := query.Settings && result.Settings == nil
		lacksDeletions := query.Deletions != nil && result.Deletions == nil
		lacksPartition := query.Partition != nil &&
			(result.Partition == nil || result.Partition.Record.ID != query.Partition.Partition)
		lacksStripes := len(result.Stripes) != len(query.Stripes) || (query.Coding != nil && result.Coding == nil)
		if lacksSettings || lacksDeletions || lacksPartition || lacksStripes {
			return fmt.Errorf("the answer to query %d of %d lacks the requested page", index, len(queries))
		}
	}
	return nil
}

// readView answers queries, and reads the collection setting from the same view.
func (r *Reconciler) readView(ctx context.Context, queries []indexquery.Query) (*view, error) {
	queries = append(slices.Clip(queries), indexquery.Query{Settings: true})
	results, state, err := r.Index.QueryAll(ctx, queries)
	if err == nil {
		err = errors.Join(checkView(state, r.checkpoint, r.assignment.Header.Epoch), checkResults(queries, results))
	}
	if err != nil {
		return nil, fmt.Errorf("read the index: %w", err)
	}
	r.checkpoint.recordState(state)
	r.mutex.Lock()
	r.viewState = state
	r.mutex.Unlock()
	last := len(results) - 1
	return &view{
		state: state, isDeletionAllowed: r.isDeletionAllowed(*results[last].Settings), results: results[:last],
	}, nil
}

func (r *Reconciler) isDeletionAllowed(settings model.Settings) bool {
	return settings.CollectionEnabled && !r.checkpoint.NeedsSalvage
}

// deleteBlobs takes blobs that are absent from v, and keeps those that can still be committed (I4).
func (r *Reconciler) deleteBlobs(v *view, ids []model.BlobID, reason string) error {
	return r.deleteBlobsBelow(v, ids, v.state.Floor, reason)
}

// deletePurgedBlobs takes blobs from the deletion log. One that has entered a stripe, or was lost, may be above the
// floor, and still never returns (I2).
func (r *Reconciler) deletePurgedBlobs(v *view, ids []model.BlobID) error {
	return r.deleteBlobsBelow(v, ids, unboundedGeneration, reasonPurged)
}

// deleteBlobsBelow and deleteRetiredBlobs alone delete. The caller has shown from v that each blob is
// absent from the index, or that the node is not a holder of it.
func (r *Reconciler) deleteBlobsBelow(v *view, ids []model.BlobID, end model.Generation, reason string) error {
	if !v.isDeletionAllowed || len(ids) == 0 {
		return nil
	}
	var stored []model.BlobID
	for _, id := range ids {
		if _, err := r.Store.Stat(id); err == nil && id.GetGeneration() < end {
			stored = append(stored, id)
		}
	}
	r.metrics.deletedBlobs.WithLabelValues(reason).Add(float64(len(stored)))
	return r.Store.Delete(stored...)
}
