package reconcile

import (
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// checkpointInterval bounds the rate of the fsyncs that record progress. It is also the age that the
// saved witness can have in a crash: a rollback of the index by less is not detected by this disk.
const checkpointInterval = time.Second

const (
	// busyCheckpointInterval replaces checkpointInterval for the progress of collection on a busy disk.
	busyCheckpointInterval = 10 * time.Second
	// identityInterval bounds the progress that the loss of the progress file undoes.
	identityInterval = time.Minute
)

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
	// Numbering belongs to Lineage, and FormerNumbering to the index whose loss has last set NeedsSalvage.
	Numbering       wire.NodeNumbering `cbor:"57,keyasint,omitzero"`
	FormerNumbering wire.NodeNumbering `cbor:"58,keyasint,omitzero"`
	// NumberingHistory has the last Numbering of each lineage before Lineage.
	NumberingHistory wire.NumberingHistory `cbor:"412,keyasint,omitzero"`
}

// GetNumberingHistory returns what NumberingHistory is, or will be, in lineage.
func (c Checkpoint) GetNumberingHistory(lineage model.Lineage) wire.NumberingHistory {
	if c.Lineage < lineage {
		c.NumberingHistory.AddNumbering(c.Numbering)
	}
	return c.NumberingHistory
}

// GetFormerNumbering returns what FormerNumbering is, or will be, in lineage.
func (c Checkpoint) GetFormerNumbering(lineage model.Lineage) wire.NodeNumbering {
	if c.Lineage < lineage && !c.NeedsSalvage {
		return c.Numbering
	}
	return c.FormerNumbering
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
	joined.Numbering.Lineage = state.Lineage
	return r.storeCheckpoint(joined)
}

// inferNeedsSalvage completes a loaded checkpoint whose lineage began under release 0.1.0 or 0.2.0, which stored
// neither NeedsSalvage, EarlierLineageEnd nor Numbering. SweptFloor is zero until the disk has collected in its
// lineage. The index cannot decide this, because the restore may have been finished while the disk was down.
func (r *Reconciler) inferNeedsSalvage() {
	saved := &r.savedCheckpoint
	if saved.Numbering.Lineage < saved.Lineage && saved.EarlierLineageEnd == 0 && saved.SweptFloor == 0 &&
		r.Store.GetUsage().Blobs > 0 {
		saved.NeedsSalvage, saved.EarlierLineageEnd = true, r.findGenerationEnd()
	}
}

// ReportSalvage records that this disk holds no unsalvaged upload that the index of lineage lacks.
func (r *Reconciler) ReportSalvage(lineage model.Lineage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events.salvagedLineage = max(r.events.salvagedLineage, lineage)
	wait.Notify(r.wakeup)
}

// NeedsSalvage reports whether the disk may hold uploads that a restore has taken from the index. A failed disk
// saves no checkpoint, so its answer follows the last heartbeat and lasts only as long as the process.
func (r *Reconciler) NeedsSalvage() bool {
	usage := r.Store.GetUsage()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	saved, lineage := &r.savedCheckpoint, r.events.state.Lineage
	if usage.Failure == nil || r.events.assignment == nil {
		return saved.NeedsSalvage
	}
	isUnsearched := saved.NeedsSalvage || (saved.Lineage < lineage && usage.Blobs > 0)
	return isUnsearched && r.events.salvagedLineage != lineage
}

// WillNeedSalvage is NeedsSalvage for a lineage that the disk may not have saved yet.
func (r *Reconciler) WillNeedSalvage(lineage model.Lineage) bool {
	r.mutex.Lock()
	isUnsearched := r.savedCheckpoint.Lineage < lineage && r.events.salvagedLineage != lineage
	r.mutex.Unlock()
	return (isUnsearched && r.Store.GetUsage().Blobs > 0) || r.NeedsSalvage()
}

// getLineageDueTime puts a new lineage before the jobs that commit. While the index names no log nodes, a commit waits
// for StoreWitness, which needs the saved lineage.
func (r *Reconciler) getLineageDueTime() time.Time {
	if r.checkpoint.Lineage > r.GetSavedCheckpoint().Lineage {
		return dueNow
	}
	return dueNever
}

func (r *Reconciler) getCheckpointDueTime() time.Time {
	switch saved := r.GetSavedCheckpoint(); {
	case r.checkpoint.withoutWitness() == saved.withoutWitness():
		return dueNever
	case r.checkpoint.withoutProgress() == saved.withoutProgress() && r.isCheckpointDeferred:
		return r.checkpointAt.Add(busyCheckpointInterval - checkpointInterval)
	}
	return r.checkpointAt
}

// SaveCheckpoint makes the deletions so far durable, and then the progress that rests on them.
func (r *Reconciler) SaveCheckpoint() error {
	r.checkpoint = r.addNewestWitness(r.checkpoint)
	if r.assignment == nil || r.checkpoint == r.GetSavedCheckpoint() {
		return nil
	}
	r.checkpointAt, r.isCheckpointDeferred = r.Clock().Add(checkpointInterval), r.Store.ShouldDeferReclaim()
	// A backfill changes CopiedBytes every second, and must not wait for an erasure each time.
	saved := r.GetSavedCheckpoint()
	saved.CopiedBytes = r.checkpoint.CopiedBytes
	if saved.withoutWitness() != r.checkpoint.withoutWitness() {
		if err := r.Store.Sync(); err != nil {
			return err
		}
	}
	return r.storeCheckpoint(r.checkpoint)
}

func (c Checkpoint) withoutWitness() Checkpoint {
	c.HighestIndex, c.Witness = 0, model.Witness{}
	return c
}

// withoutProgress clears the fields that change often, and that a full disk must still be able to save.
func (c Checkpoint) withoutProgress() Checkpoint {
	c.SweptFloor, c.DeletionCursor, c.CopiedBytes, c.Numbering = 0, 0, 0, wire.NodeNumbering{}
	return c.withoutWitness()
}

// SaveWitness stores the newest log position that the node has seen, if that is due, and returns the
// delay until its next call. It runs on a goroutine of its own, because a step can take many seconds.
func (r *Reconciler) SaveWitness() time.Duration {
	const pollInterval = checkpointInterval / 10
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	if delay := r.savedAt.Add(checkpointInterval).Sub(r.Clock()); delay > 0 {
		return delay
	}
	if saved := r.GetSavedCheckpoint(); r.addNewestWitness(saved) != saved {
		_ = r.writeCheckpoint(saved) // The store reports a full or failed disk.
	}
	return pollInterval
}

// addNewestWitness returns checkpoint with the log positions of the last heartbeat, view and save (I10).
func (r *Reconciler) addNewestWitness(checkpoint Checkpoint) Checkpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	saved := &r.savedCheckpoint
	checkpoint.recordState(r.events.state)
	checkpoint.recordState(r.viewState)
	checkpoint.recordState(indexquery.State{
		Cluster: saved.ClusterID, Lineage: saved.Lineage, Index: saved.HighestIndex, Witness: saved.Witness,
	})
	return checkpoint
}

func (r *Reconciler) storeCheckpoint(checkpoint Checkpoint) error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	return r.writeCheckpoint(checkpoint)
}

// writeCheckpoint stores checkpoint with the newest witness. The caller holds saveMutex.
func (r *Reconciler) writeCheckpoint(checkpoint Checkpoint) error {
	checkpoint, r.savedAt = r.addNewestWitness(checkpoint), r.Clock()
	r.mutex.Lock()
	isProgress := r.savedAt.Sub(r.identitySavedAt) < identityInterval &&
		checkpoint.withoutProgress() == r.savedCheckpoint.withoutProgress()
	r.mutex.Unlock()
	save := r.Store.SaveProgress
	if !isProgress {
		save, r.identitySavedAt = r.Store.SaveIdentity, r.savedAt
	}
	if err := save(checkpoint); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.savedCheckpoint = checkpoint
	return nil
}

// recordState remembers how far the index has come, for invariants I8 and I10.
func (c *Checkpoint) recordState(state indexquery.State) {
	if state.Cluster == c.ClusterID && state.Lineage == c.Lineage {
		c.HighestIndex = max(c.HighestIndex, state.Index)
		// A restore may begin another group in the same lineage, whose log continues the former one.
		if state.Witness.Index > c.Witness.Index {
			c.Witness = state.Witness
		}
	}
}
