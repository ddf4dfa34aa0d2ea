package reconcile

import (
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/data/blobstore"
)

// checkpointInterval bounds the rate of the fsyncs that record progress. It is also the age that the
// saved witness can have in a crash: a rollback of the index by less is not detected by this disk.
const checkpointInterval = time.Second

// Checkpoint is how far a disk has followed the index. The store keeps it in its identity file.
type Checkpoint struct {
	blobstore.Identity
	Lineage model.Lineage `cbor:"3,keyasint"`
	// HighestIndex is the highest log index of Lineage that the node has recorded.
	HighestIndex model.LogIndex `cbor:"4,keyasint"`
	// Witness is the newest committed log position that the node has recorded (invariant I8).
	Witness model.Witness `cbor:"6,keyasint,omitzero"`
	// The orphans of the generations below SweptFloor are deleted, and so are the blobs that left
	// the index in the generations below DeletionCursor.
	SweptFloor     model.Generation `cbor:"7,keyasint,omitempty"`
	DeletionCursor model.Generation `cbor:"8,keyasint,omitempty"`
	// CopiedBytes is what backfill has copied to this disk in total.
	CopiedBytes int64 `cbor:"9,keyasint,omitempty"`
	// NeedsSalvage is set from the start of a new lineage until salvage has searched this disk, which
	// may hold the only copies of uploads that the index lacks. The node deletes nothing meanwhile.
	NeedsSalvage bool `cbor:"55,keyasint,omitempty"`
	// EarlierLineageEnd exceeds the generation of every blob that was stored before Lineage began.
	EarlierLineageEnd model.Generation `cbor:"56,keyasint,omitempty"`
}

// GetSavedCheckpoint returns the checkpoint that the disk holds.
func (r *Reconciler) GetSavedCheckpoint() Checkpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.savedCheckpoint
}

// JoinCluster binds a new disk to the cluster, durably and before its first blob (I10). It does
// nothing for any other disk. Call it before the first ObserveHeartbeat.
func (r *Reconciler) JoinCluster(state indexquery.State, partitionCount int) error {
	joined := r.GetSavedCheckpoint()
	if joined.ClusterID != 0 {
		return nil
	}
	joined.ClusterID, joined.PartitionCount = state.Cluster, partitionCount
	joined.Lineage, joined.HighestIndex, joined.Witness = state.Lineage, state.Index, state.Witness
	return r.storeCheckpoint(joined)
}

// ReportSalvage records that this disk holds no unsalvaged upload that the index of lineage lacks.
func (r *Reconciler) ReportSalvage(lineage model.Lineage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events.salvagedLineage = max(r.events.salvagedLineage, lineage)
	wait.Notify(r.wakeup)
}

func (r *Reconciler) getCheckpointDueTime() time.Time {
	if r.checkpoint == r.GetSavedCheckpoint() {
		return dueNever
	}
	return r.checkpointAt
}

// SaveCheckpoint makes the deletions so far durable, and then the progress that rests on them.
func (r *Reconciler) SaveCheckpoint() error {
	// The newest witness covers the newest blobs (I10).
	r.mutex.Lock()
	r.recordState(r.events.state)
	r.mutex.Unlock()
	if r.assignment == nil || r.checkpoint == r.GetSavedCheckpoint() {
		return nil
	}
	r.checkpointAt = r.Clock().Add(checkpointInterval)
	if err := r.Store.Sync(); err != nil {
		return err
	}
	return r.storeCheckpoint(r.checkpoint)
}

func (r *Reconciler) storeCheckpoint(checkpoint Checkpoint) error {
	if err := r.Store.SaveIdentity(checkpoint); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.savedCheckpoint = checkpoint
	return nil
}

// recordState remembers how far the index has come, for invariants I8 and I10.
func (r *Reconciler) recordState(state indexquery.State) {
	if state.Cluster == r.checkpoint.ClusterID && state.Lineage == r.checkpoint.Lineage {
		r.checkpoint.HighestIndex = max(r.checkpoint.HighestIndex, state.Index)
		r.checkpoint.Witness = r.checkpoint.Witness.Merge(state.Witness)
	}
}
