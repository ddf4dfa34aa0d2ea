package index

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// Prefetch loads the rows that proposals will replace into the row cache. It may run concurrently
// with Apply. A storage error is left for Apply to meet and report.
func (x *Index) Prefetch(proposals []model.Proposal) {
	targets := joinTargets(x.decodeBatches(proposals))
	_ = x.readView(func(v *view) { v.readTargets(targets) })
}

// commandTarget is the key that a command changes, and the version that it selects.
type commandTarget struct {
	key     indexcmd.ObjectKey
	version model.VersionID
}

func listTargets(batch *apply.DecodedBatch) []commandTarget {
	targets := make([]commandTarget, 0, len(batch.Commands))
	for i := range batch.Commands {
		command := &batch.Commands[i]
		switch key, hasKey := command.GetObjectKey(); {
		case command.DeleteObject != nil:
			targets = append(targets, commandTarget{command.DeleteObject.Target, command.DeleteObject.Version})
		case hasKey:
			targets = append(targets, commandTarget{key, model.LatestVersion})
		case command.Maintenance != nil && command.Maintenance.ExpireVersion != nil:
			expiry := command.Maintenance.ExpireVersion
			targets = append(targets, commandTarget{expiry.Target, expiry.Version})
		}
	}
	return targets
}

func joinTargets(batches []*sharedBatch) (targets []commandTarget) {
	for _, batch := range batches {
		targets = append(targets, batch.targets...)
	}
	return targets
}

// readTargets returns the row of rows.TableCurrent, or nil, for each target. It also reads each older
// version that is selected, which leaves its block in the cache.
func (v *view) readTargets(targets []commandTarget) []*rows.Version {
	currentRows := make([]*rows.Version, len(targets))
	var misses []int
	for i, target := range targets {
		row, isCached := v.findCachedCurrent(target.key)
		currentRows[i] = row
		if !isCached || target.version != model.LatestVersion {
			misses = append(misses, i)
		}
	}
	v.readInParallel(newWorkerSlots(), len(misses), func(reader *view, missIndex int) {
		i := misses[missIndex]
		key, version := targets[i].key, targets[i].version
		currentRows[i] = reader.readCachedCurrent(key)
		if bucket := v.BucketsByID[key.Bucket]; bucket != nil && version != model.LatestVersion {
			reader.FindVersion(bucket, key.Key, currentRows[i], version)
		}
	})
	return currentRows
}

// readReplacedRows returns the row of rows.TableCurrent, or nil, for each key that the batches change.
func (v *view) readReplacedRows(batches []*sharedBatch) map[indexcmd.ObjectKey]*rows.Version {
	targets := joinTargets(batches)
	storedRows := make(map[indexcmd.ObjectKey]*rows.Version, len(targets))
	for i, row := range v.readTargets(targets) {
		storedRows[targets[i].key] = row
	}
	return storedRows
}

// findAbsentBlobs looks for each new blob of the batches that the blob filter may contain.
func (v *view) findAbsentBlobs(batches []*sharedBatch, caches *apply.Caches) map[model.BlobID]bool {
	var blobs []model.BlobID
	for _, batch := range batches {
		for i := range batch.decoded.Commands {
			put := batch.decoded.Commands[i].PutObject
			if put != nil && put.Placement != nil && len(put.Object.Blobs) > 0 {
				if id := put.Object.Blobs[len(put.Object.Blobs)-1].ID; caches.MayContainBlob(id) {
					blobs = append(blobs, id)
				}
			}
		}
	}
	isAbsent := make([]bool, len(blobs))
	v.readInParallel(newWorkerSlots(), len(blobs), func(reader *view, i int) {
		isAbsent[i] = reader.Get(rows.EncodeBlobKey(reader.LocateBlob(blobs[i]), blobs[i])) == nil
	})
	absentBlobs := make(map[model.BlobID]bool, len(blobs))
	for i, id := range blobs {
		absentBlobs[id] = isAbsent[i]
	}
	return absentBlobs
}

// prefetchRows reads, in parallel, the rows that the commands are certain to need: the version
// that each one replaces, and the row that would show its blob to be a duplicate. Applying is
// serial, and would otherwise wait for the disk once for each.
func (x *Index) prefetchRows(t *apply.Transaction, batches []*sharedBatch) {
	if x.config.Tuning.DisablesPrefetch {
		return
	}
	opened := x.openView()
	t.CurrentRows, t.AbsentBlobs = opened.readReplacedRows(batches), opened.findAbsentBlobs(batches, x.applyCaches)
	t.RecordError(opened.close())
}
