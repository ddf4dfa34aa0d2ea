package simulation

import (
	"maps"
	"math"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

type blobState uint8

const (
	blobStaged blobState = iota
	blobLive
	blobPendingDeletion
	blobPurged
)

// blobRecord describes a blob that has entered the index.
type blobRecord struct {
	id     model.BlobID
	state  blobState
	upload model.UploadID
	// stagedAt is the log index at which the blob entered the index.
	stagedAt model.LogIndex
	// releasedIn is the generation in which the blob was staged or released.
	releasedIn model.Generation
	// owner is nil unless the blob belongs to the recovery log.
	owner *indexcmd.AddRecoveryBlob
	// stripe is the last one that the blob has entered, and codedAt the log index at which it entered the first.
	stripe  *stripeRecord
	codedAt model.LogIndex
}

// stageBlob checks a blob that the index has just accepted.
func (o *oracle) stageBlob(id model.BlobID, upload model.UploadID, proof *indexcmd.PlacementProof) {
	state, placementMap := o.reference.GetState(), o.reference.GetMap()
	if o.blobs[id] != nil {
		reportViolation("I2: blob %s entered the index twice", id)
	}
	if id.GetGeneration()+model.GenerationsPerGrace < state.Generation {
		reportViolation("I4: blob %s entered the index in generation %d", id, state.Generation)
	}
	for _, owner := range placementMap.LocateBlob(id).Owners {
		if node := placementMap.GetNode(owner.Node); !slices.Contains(proof.Acks,
			model.Ack{Node: node.ID, Incarnation: node.Incarnation}) {
			reportViolation("I1: blob %s entered the index without an acknowledgement from incarnation %d of %s",
				id, node.Incarnation, node.Name)
		}
	}
	record := &blobRecord{id: id, upload: upload, stagedAt: state.Index, releasedIn: state.Generation}
	o.blobs[id], o.indexed = record, append(o.indexed, record)
	o.checkBlobCopies(placementMap, id)
}

func (o *oracle) linkBlobs(blobs []model.BlobRef, upload model.UploadID) {
	for _, blob := range blobs {
		record := o.blobs[blob.ID]
		if record == nil || record.state != blobStaged || record.upload != upload {
			reportViolation("I2: blob %s was linked but is not staged under upload %d", blob.ID, upload)
		}
		record.state = blobLive
	}
}

// observeRecoveryStep lets the index release only the blobs to which its newest segment does not lead.
func (o *oracle) observeRecoveryStep(step *indexcmd.RecoveryLogStep) {
	if added := step.AddBlob; added != nil {
		o.stageBlob(added.Blob.ID, 0, added.Placement)
		record := o.blobs[added.Blob.ID]
		record.state, record.owner, o.recoveryBlobs = blobLive, added, append(o.recoveryBlobs, record)
	} else if step.ReleaseGarbage != 0 {
		chain := o.reference.GetRecoveryChain()
		for _, record := range o.recoveryBlobs {
			isNeeded := record.owner.SegmentEnd > chain.Linked.Applied.Index ||
				record.owner.SegmentEnd >= chain.Newest.Last.Index
			if id := record.owner.Checkpoint; id != 0 {
				isNeeded = id == chain.Linked.ID || id == chain.Complete.ID || id == chain.Pending
			}
			if !isNeeded && record.state == blobLive {
				o.countPath(pathRecoveryBlobReleased)
				o.doomBlobs([]model.BlobRef{record.owner.Blob})
			}
		}
	}
}

type partID struct {
	upload model.UploadID
	number int
}

func (o *oracle) putPart(command *indexcmd.PutPart) {
	id, blob := partID{command.Upload.ID, command.Part.Number}, command.Part.Blobs[0]
	if replaced, isReplaced := o.parts[id]; isReplaced {
		o.doomBlobs([]model.BlobRef{replaced})
	}
	o.stageBlob(blob.ID, id.upload, command.Placement)
	o.parts[id] = blob
}

// completeUpload returns the object that the newest upload of each named part makes up.
func (o *oracle) completeUpload(command *indexcmd.CompleteUpload) model.Object {
	o.countPath(pathUploadCompleted)
	object := command.Object
	for _, part := range object.Parts {
		object.Blobs = append(object.Blobs, o.parts[partID{command.Upload.ID, part.Number}])
	}
	o.linkBlobs(object.Blobs, command.Upload.ID)
	return object
}

func (o *oracle) doomBlobs(blobs []model.BlobRef) {
	for _, blob := range blobs {
		o.blobs[blob.ID].state, o.blobs[blob.ID].releasedIn = blobPendingDeletion, o.reference.GetState().Generation
	}
}

// observePurge finds the blobs that have left the index, and checks that their grace period is over.
func (o *oracle) observePurge() {
	var queries []indexquery.Query
	for partition := range o.reference.GetMap().PartitionsAndSlots() {
		queries = append(queries, indexquery.Query{
			Partition: &indexquery.PartitionQuery{Partition: partition.ID, Limit: len(o.indexed) + 1},
		})
	}
	results, state, err := o.reference.Read(queries)
	requireSuccess(err, "list the blobs of the reference")
	listed := o.listCodedBlobs()
	for _, result := range results {
		for _, blob := range result.Partition.Blobs {
			listed[blob.ID] = true
		}
	}
	isPurged := func(record *blobRecord) bool {
		if listed[record.id] {
			return false
		}
		if record.state == blobLive || record.releasedIn+model.GenerationsPerGrace >= state.Generation {
			reportViolation("I5: blob %s was purged in generation %d, while live or within its grace period",
				record.id, state.Generation)
		}
		if record.state = blobPurged; record.stripe != nil {
			o.leaveStripe(record)
		}
		return true
	}
	o.coded, o.indexed = slices.DeleteFunc(o.coded, isPurged), slices.DeleteFunc(o.indexed, isPurged)
}

func (o *oracle) checkCopies() {
	placementMap := o.reference.GetMap()
	for _, record := range o.indexed {
		o.checkBlobCopies(placementMap, record.id)
	}
}

// checkBlobCopies requires N copies among the holders, counting those that a fault has destroyed
// (P1, P5), and a copy on each running owner that has confirmed (I3). Only the latter applies to a fragment.
func (o *oracle) checkBlobCopies(placementMap *ring.Map, id model.BlobID) {
	partition, copyCount := placementMap.LocateBlob(id), 0
	for _, holder := range partition.ListHolders() {
		node := placementMap.GetNode(holder)
		disk := o.disks[node.Disk]
		if disk.blobs[id] || disk.flipped[id] {
			copyCount++
			continue
		}
		if disk.lost[id] {
			copyCount++
		}
		owner, running := partition.FindOwner(holder), o.findDataNode(node.Address).running
		if owner != nil && owner.Confirmed == node.Incarnation &&
			running != nil && running.registration.StartID == node.StartID {
			reportViolation("I3: %s is a confirmed owner of partition %d but lacks blob %s",
				node.Name, partition.ID, id)
		}
	}
	if copyCount < o.getReplicaCount() && !o.hasLostReplicas && !id.IsFragment() {
		reportViolation("P5: the holders of partition %d have %d copies of blob %s; expected %d",
			partition.ID, copyCount, id, o.getReplicaCount())
	}
}

func (d *dataProcess) listBlobs() blobSet {
	listed := make(blobSet, len(d.node.disk.blobs))
	for _, partition := range d.store.ListPartitions() {
		for _, entry := range d.store.List(partition, model.BlobID{}, math.MaxInt32) {
			listed[entry.Ref.ID] = true
		}
	}
	return listed
}

// observeStart checks that every blob that the store listed before the crash has survived it (P1).
func (o *oracle) observeStart(d *dataProcess) {
	disk, listed := d.node.disk, d.listBlobs()
	o.disks[d.registration.Disk] = disk
	for _, id := range slices.SortedFunc(maps.Keys(disk.blobs), model.BlobID.Compare) {
		if !listed[id] && disk.isRolledBack {
			disk.lost[id] = true
		} else if !listed[id] && !disk.flipped[id] {
			reportViolation("P1: %s stored blob %s and lost it in a crash", d.host.name, id)
		}
	}
	disk.blobs, disk.isRolledBack = listed, false
}

// observeStore checks each deletion against the last genuine view that the node has read (I5, I10).
func (o *oracle) observeStore(d *dataProcess) {
	disk, listed := d.node.disk, d.listBlobs()
	var deleted []model.BlobID
	for id := range disk.blobs {
		if !listed[id] {
			deleted = append(deleted, id)
		}
	}
	disk.blobs = listed
	slices.SortFunc(deleted, model.BlobID.Compare)
	for _, id := range deleted {
		if o.isHistoryAbandoned {
			o.checkDeletionAfterDisaster(d, id)
			continue
		}
		view, record := o.log[max(1, o.countEntriesUpTo(d.viewIndex))-1], o.blobs[id]
		node := view.placementMap.FindNodeByDisk(d.registration.Disk)
		wasCommitted := record != nil && record.stagedAt <= d.viewIndex
		// If a retired node's blob is committed later, checkBlobCopies reports the missing copy.
		switch isRetired := node != nil && node.State == ring.NodeRetired; {
		case id.GetGeneration() >= view.floor && !isRetired && !wasCommitted:
			reportViolation("I5: %s deleted blob %s, which is neither committed nor below the floor %d",
				d.host.name, id, view.floor)
		case record == nil:
			o.countPath(pathOrphanDeleted)
		case record.state == blobPurged:
			o.countPath(pathPurgedDeleted)
		case record.stripe != nil && record.codedAt <= d.viewIndex:
			o.countPath(pathCodedReplicaDeleted)
		case node != nil && view.placementMap.LocateBlob(id).IsHolder(node.ID):
			reportViolation("I5: %s deleted the indexed blob %s of a partition that it holds", d.host.name, id)
		case record.stripe != nil: // The partition has no copy of it any more.
		default:
			o.countPath(pathMovedDeleted)
			// The node may have become an owner again since its view, so the remaining copies count.
			o.checkBlobCopies(o.reference.GetMap(), id)
		}
	}
	if slices.ContainsFunc(deleted, model.BlobID.IsFragment) {
		o.checkAllStripeCopies()
	}
}
