package reconcile

import (
	"context"
	"errors"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// KeyEraser removes data keys from the disk.
type KeyEraser interface {
	// EraseKeys stops acknowledging blobs under the stored keys, then calls selectKeys and erases its result.
	EraseKeys(selectKeys func() ([]model.DataKey, error)) error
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
	return dueNow
}

// eraseRetiredDisk deletes one page of blobs. When none is left, it erases their bytes and then the data keys.
func (r *Reconciler) eraseRetiredDisk(ctx context.Context) error {
	if ids := r.listFirstBlobs(); len(ids) > 0 {
		return r.deleteRetiredBlobs(ctx, ids)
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

func (r *Reconciler) listFirstBlobs() (ids []model.BlobID) {
	for _, partition := range r.Store.ListPartitions() {
		for _, stored := range r.Store.List(partition, model.BlobID{}, maxRowsPerRead-len(ids)) {
			ids = append(ids, stored.Ref.ID)
		}
		if len(ids) == maxRowsPerRead {
			break
		}
	}
	return ids
}

// deleteRetiredBlobs needs no floor (I5), because ids were stored before its view.
func (r *Reconciler) deleteRetiredBlobs(ctx context.Context, ids []model.BlobID) error {
	if _, err := r.confirmRetirement(ctx); err != nil {
		return err
	}
	r.metrics.deletedBlobs.WithLabelValues(reasonMoved).Add(float64(len(ids)))
	return r.Store.Delete(ids...)
}

// confirmRetirement returns the index's data keys, if the same view shows the node as retired and allows
// deletion. No acknowledgement from before that view can be committed any more (I1), so I11 still holds.
func (r *Reconciler) confirmRetirement(ctx context.Context) ([]model.DataKey, error) {
	mapQuery := indexquery.Query{MapSince: &r.assignment.Header.Epoch}
	v, err := r.readView(ctx, []indexquery.Query{mapQuery})
	// Format 1 has no data keys, and a member of release 0.1.0 refuses the query for them.
	if err == nil && v.state.Format >= model.Format2 {
		v, err = r.readView(ctx, []indexquery.Query{mapQuery, {DataKeys: true}})
	}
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
	return v.results[len(v.results)-1].DataKeys, nil
}
