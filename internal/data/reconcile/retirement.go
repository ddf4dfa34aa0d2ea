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

// maxAwaitedGrace is the longest grace period for whose end a retirement waits. With a longer one, the
// blobs that are too new to be deleted (I5) outlast the data keys, without which they are unreadable.
const maxAwaitedGrace = time.Minute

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
	awaitsFloor := r.settings.GCGrace <= maxAwaitedGrace && r.Store.GetUsage().Blobs > 0
	if awaitsFloor || len(r.collection.dropping) > 0 {
		return dueNever
	}
	return dueNow
}

// eraseRetiredDisk erases the blobs that collection has deleted, and then the data keys.
func (r *Reconciler) eraseRetiredDisk(ctx context.Context) error {
	err := r.Store.WaitUntilErased(ctx)
	if err == nil {
		err = r.Keys.EraseKeys(func() ([]model.DataKey, error) { return r.listErasableKeys(ctx) })
	}
	if r.areKeysErased = err == nil; r.areKeysErased {
		r.Logger.Info("erased the data keys of the retired disk", "remaining_blobs", r.Store.GetUsage().Blobs)
	}
	return err
}

// listErasableKeys returns the index's data keys, if the same view shows the node as retired and allows
// deletion. No acknowledgement from before that view can be committed any more (I1), so I11 still holds.
func (r *Reconciler) listErasableKeys(ctx context.Context) ([]model.DataKey, error) {
	v, err := r.readView(ctx, []indexquery.Query{{MapSince: &r.assignment.Header.Epoch}, {DataKeys: true}})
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
	return v.results[1].DataKeys, nil
}
