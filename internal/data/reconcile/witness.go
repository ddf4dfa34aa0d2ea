package reconcile

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// StoreWitness returns when the disk holds the witness of state, or a newer one (invariant I8).
func (r *Reconciler) StoreWitness(state indexquery.State) error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	saved := r.GetSavedCheckpoint()
	if saved.ClusterID != state.Cluster || saved.Lineage != state.Lineage {
		return model.Errorf(model.CodeUnavailable, "the disk has not joined lineage %d yet", state.Lineage)
	}
	checkpoint := saved
	if checkpoint.recordState(state); checkpoint.Witness == saved.Witness {
		return nil
	}
	return r.writeCheckpoint(checkpoint)
}
