package logchain

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// A sweep checks every blob. It follows the previous one after minSweepInterval and sweepDelayPerBlob for each.
	minSweepInterval  = time.Minute
	sweepDelayPerBlob = 5 * time.Millisecond
	// recheckInterval applies to a blob with at most one copy, in which its repair may find a corruption.
	recheckInterval = 2 * time.Second
	// checkDelayPerBlob spaces the checks while the placement map keeps changing.
	checkDelayPerBlob = 100 * time.Microsecond
	// maxListedLossCount keeps indexcmd.RecoveryLogStep.LostBlobs within 17 kB.
	maxListedLossCount = 1000
)

// blobState is what the holders of a blob have answered. The zero value needs no attention.
type blobState int

const (
	blobReplicated blobState = iota
	blobLastCopy
	// blobUnreadable has no valid copy on a running node. A silent one may have it, as after every power loss.
	blobUnreadable
	blobLost
)

// blobAudit has the blobs of the segments and checkpoints that are not blobReplicated. It is immutable.
type blobAudit map[model.BlobID]blobState

// findWorstState ignores the blobs that were released since the audit, and so are not in blobs.
func (a blobAudit) findWorstState(blobs []model.BlobRef) (worst blobState) {
	for index := 0; len(a) > 0 && index < len(blobs); index++ {
		worst = max(worst, a[blobs[index].ID])
	}
	return worst
}

// assessBlobs returns blobUnreadable until the first audit has ended.
func (k *Keeper) assessBlobs() blobState {
	blobs, err := k.Index.ListRecoveryBlobs()
	if audit := k.blobs.Load(); audit != nil && err == nil {
		return audit.findWorstState(blobs)
	}
	return blobUnreadable
}

// listLostBlobs returns at most maxListedLossCount unreleased blobs that the last audit has as blobLost.
func (k *Keeper) listLostBlobs() (ids []model.BlobID) {
	blobs, _ := k.Index.ListRecoveryBlobs() // Without them, the lost ones only wait for the grace period.
	audit := k.blobs.Load()
	for _, blob := range blobs {
		if audit != nil && (*audit)[blob.ID] == blobLost && len(ids) < maxListedLossCount {
			ids = append(ids, blob.ID)
		}
	}
	return ids
}

// blobAuditor updates Keeper.blobs. The holders answer from their catalogs, which have the corruptions that a read, a
// repair or the scrub has found. Between sweeps it asks only for the blobs that may lack copies.
type blobAuditor struct {
	*Keeper
	audit                       blobAudit
	checkedEpoch                model.Epoch
	sweepAt, checkAt, recheckAt time.Time
}

func (a *blobAuditor) runStep(ctx context.Context) error {
	placementMap, now := a.Index.GetMap(), time.Now()
	isSweep, isNewMap := !now.Before(a.sweepAt), placementMap.GetEpoch() != a.checkedEpoch
	if now.Before(a.checkAt) || (!isSweep && !isNewMap && (len(a.audit) == 0 || now.Before(a.recheckAt))) {
		return nil
	}
	blobs, err := a.Index.ListRecoveryBlobs()
	if err != nil {
		return err
	}
	blobCount, isDegraded := time.Duration(len(blobs)), map[*ring.Partition]bool{}
	blobs = slices.DeleteFunc(slices.Clone(blobs), func(blob model.BlobRef) bool {
		partition := placementMap.LocateBlob(blob.ID)
		if _, isKnown := isDegraded[partition]; !isKnown && isNewMap {
			isDegraded[partition] = placementMap.MeasureRedundancy(partition).CopyCount < placementMap.GetReplicaCount()
		}
		return !isSweep && !isDegraded[partition] && a.audit[blob.ID] == blobReplicated
	})
	ctx, cancel := context.WithTimeout(ctx, auditTimeout+time.Duration(len(blobs))*checkDelayPerBlob)
	defer cancel()
	a.audit = computeBlobAudit(ctx, placementMap, blobs, (&Reader{Transport: a.Client.GetTransport()}).findCopies)
	a.blobs.Store(new(a.audit))

	now = time.Now()
	a.checkedEpoch, a.recheckAt = placementMap.GetEpoch(), now.Add(recheckInterval)
	if a.checkAt = now.Add(time.Duration(len(blobs)) * checkDelayPerBlob); isSweep {
		a.sweepAt = now.Add(minSweepInterval + blobCount*sweepDelayPerBlob)
	}
	return nil
}

// computeBlobAudit asks the holders of blobs that are up. findCopies is Reader.findCopies.
func computeBlobAudit(
	ctx context.Context, placementMap *ring.Map, blobs []model.BlobRef,
	findCopies func(context.Context, Disk, []model.BlobRef) ([]int, error),
) blobAudit {
	var disks []Disk
	blobsByDisk := map[model.DiskID][]model.BlobRef{}
	for _, blob := range blobs {
		for _, id := range placementMap.LocateBlob(blob.ID).ListHolders() {
			if holder := placementMap.GetNode(id); !holder.Health.IsDown && holder.State != ring.NodeReplaced {
				if blobsByDisk[holder.Disk] == nil {
					disks = append(disks, Disk{holder.Disk, holder.Address})
				}
				blobsByDisk[holder.Disk] = append(blobsByDisk[holder.Disk], blob)
			}
		}
	}
	copyCounts, hasAnswered := map[model.BlobID]int{}, map[model.DiskID]bool{}
	for disk, positions := range askDisks(ctx, disks, func(ctx context.Context, disk Disk) ([]int, error) {
		return findCopies(ctx, disk, blobsByDisk[disk.ID])
	}) {
		hasAnswered[disk.ID] = true
		for _, position := range positions {
			copyCounts[blobsByDisk[disk.ID][position].ID]++
		}
	}
	audit := blobAudit{}
	for _, blob := range blobs {
		if count := copyCounts[blob.ID]; count == 0 {
			audit[blob.ID] = classifyMissingBlob(placementMap, placementMap.LocateBlob(blob.ID), hasAnswered)
		} else if count == 1 && placementMap.GetReplicaCount() > 1 {
			audit[blob.ID] = blobLastCopy
		}
	}
	return audit
}

// classifyMissingBlob lets the confirmation of a holder count until the map has it as down. It may only be busy.
func classifyMissingBlob(
	placementMap *ring.Map, partition *ring.Partition, hasAnswered map[model.DiskID]bool,
) blobState {
	var excluded []model.NodeID
	state := blobLost
	for _, id := range partition.ListHolders() {
		holder := placementMap.GetNode(id)
		if hasAnswered[holder.Disk] || holder.Health.IsDead || holder.State == ring.NodeReplaced {
			excluded = append(excluded, id)
		} else {
			state = blobUnreadable
		}
	}
	if state == blobUnreadable && placementMap.MeasureRedundancy(partition, excluded...).CopyCount > 0 {
		return blobLastCopy
	}
	return state
}
