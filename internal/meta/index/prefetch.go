package index

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// maxPrefetchedTargetCount bounds the reads for which an execution may have to wait, unless one batch has more.
const maxPrefetchedTargetCount = 1024

// ordinaryTargetWork is the work of a target that leaves apply.MaxWorkPerBatch to the large manifests of a prefetch.
const ordinaryTargetWork = 16

// skippedRow stands for a row that a prefetch has left to the execution. Nothing modifies it.
var skippedRow = new(rows.Version)

// replacedRows has the result of readTargets for the targets of a batch.
type replacedRows struct {
	currentRows []*rows.Version
	// They are from a view at viewIndex, of the database that tracker belongs to.
	viewIndex model.LogIndex
	tracker   *tableTracker
}

// Prefetch reads the rows that proposals will replace, for their execution. It may run concurrently
// with that. A storage error is left for the execution to meet and report.
func (x *Index) Prefetch(proposals []model.Proposal) {
	for len(proposals) > 0 && proposals[0].Index <= x.batchCache.getExecutedIndex() {
		proposals = proposals[1:]
	}
	x.prefetchInChunks(x.decodeBatches(proposals))
}

func (x *Index) prefetchInChunks(batches []*sharedBatch) {
	for len(batches) > 0 {
		batchCount := 0
		for targetCount := 0; batchCount < len(batches) && targetCount < maxPrefetchedTargetCount; batchCount++ {
			targetCount += len(batches[batchCount].targets)
		}
		_ = x.readView(func(v *view) { v.prefetchBatches(batches[:batchCount], x.tableTracker) })
		batches = batches[batchCount:]
	}
}

// prefetchBatches skips the batches whose rows have been read, or are being read.
func (v *view) prefetchBatches(batches []*sharedBatch, tracker *tableTracker) {
	var claimed []*sharedBatch
	for _, batch := range batches {
		if !batch.isClaimed.Swap(true) {
			claimed = append(claimed, batch)
		}
	}
	currentRows := v.readTargets(joinTargets(claimed))
	for _, batch := range claimed {
		if targetCount := len(batch.targets); v.Err() == nil {
			batch.prefetched <- replacedRows{currentRows[:targetCount], v.Position.Index, tracker}
			currentRows = currentRows[targetCount:]
		}
		close(batch.prefetched)
	}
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
// version that is selected, which leaves its block in the cache. Once it has decoded more large manifests than one
// batch may use, the remaining targets get skippedRow, since their commands will mostly be refused.
func (v *view) readTargets(targets []commandTarget) []*rows.Version {
	currentRows := make([]*rows.Version, len(targets))
	var mutex sync.Mutex
	var misses []int
	runInChunks(len(targets), func(start, end int) {
		reader := v.clone()
		var chunkMisses []int
		for i := start; i < end; i++ {
			var isCached bool
			currentRows[i], isCached = reader.findCachedCurrent(targets[i].key, true)
			if !isCached || targets[i].version != model.LatestVersion {
				chunkMisses = append(chunkMisses, i)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		misses = append(misses, chunkMisses...)
		v.RecordError(reader.close())
	})
	var work atomic.Int64
	v.readInParallel(newWorkerSlots(), len(misses), func(reader *view, missIndex int) {
		i := misses[missIndex]
		if work.Load() > int64(apply.MaxWorkPerBatch+ordinaryTargetWork*len(targets)) {
			currentRows[i] = skippedRow
			return
		}
		key, version := targets[i].key, targets[i].version
		currentRows[i] = reader.readCachedCurrent(key)
		work.Add(int64(apply.MeasureVersion(currentRows[i])))
		if bucket := v.BucketsByID[key.Bucket]; bucket != nil && version != model.LatestVersion {
			if selected := reader.FindVersion(bucket, key.Key, currentRows[i], version); selected != currentRows[i] {
				work.Add(int64(apply.MeasureVersion(selected)))
			}
		}
	})
	return currentRows
}

// readReplacedRows returns the row of rows.TableCurrent, or nil, for each key that the batches change. It takes a
// prefetched row unless the key may have been written since. It omits the keys that were skipped.
func (v *view) readReplacedRows(batches []*sharedBatch, tracker *tableTracker) map[indexcmd.ObjectKey]*rows.Version {
	targetCount := 0
	for _, batch := range batches {
		targetCount += len(batch.targets)
	}
	storedRows := make(map[indexcmd.ObjectKey]*rows.Version, targetCount)
	var unread []commandTarget
	for _, batch := range batches {
		if !batch.isClaimed.Swap(true) {
			close(batch.prefetched)
		}
		prefetched := <-batch.prefetched
		// The prefetch may have had a newer view. Its additional writes are those of the predecessors.
		if prefetched.tracker != tracker || !v.pinned.tables.hasKeysSince(prefetched.viewIndex) {
			unread = append(unread, batch.targets...)
			continue
		}
		for i, target := range batch.targets {
			v.buffer = rows.TableCurrent.AppendObjectKey(v.buffer[:0], target.key)
			if v.pinned.tables.isFlushed(v.buffer) {
				storedRows[target.key] = prefetched.currentRows[i]
			} else {
				unread = append(unread, target)
			}
		}
	}
	for i, row := range v.readTargets(unread) {
		storedRows[unread[i].key] = row
	}
	maps.DeleteFunc(storedRows, func(_ indexcmd.ObjectKey, row *rows.Version) bool { return row == skippedRow })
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

// findUnchangedScopes looks for the signed changes that could refuse each late command of the batches. A backlog or a
// client's wrong clock makes every command late, and no Bloom filter covers these reads.
func (v *view) findUnchangedScopes(batches []*sharedBatch, t *apply.Transaction) map[rows.PeriodScope]uint32 {
	earliestDates := map[rows.PeriodScope]uint32{}
	previous, current := t.GetAttemptPeriods()
	for _, batch := range batches {
		for i := range batch.decoded.Commands {
			attempt := batch.decoded.Commands[i].Attempt
			if attempt == nil || attempt.Lateness == nil {
				continue
			}
			for _, scope := range attempt.Lateness.Scopes {
				for period := previous; period <= current; period++ {
					key := rows.PeriodScope{Period: period, Scope: scope}
					if date, isListed := earliestDates[key]; !isListed || attempt.SignedAt < date {
						earliestDates[key] = attempt.SignedAt
					}
				}
			}
		}
	}
	scopes := slices.Collect(maps.Keys(earliestDates))
	isChanged := make([]bool, len(scopes))
	v.readInParallel(newWorkerSlots(), len(scopes), func(reader *view, i int) {
		isChanged[i] = reader.HasSignedChange(scopes[i], earliestDates[scopes[i]])
	})
	for i, scope := range scopes {
		if isChanged[i] {
			delete(earliestDates, scope)
		}
	}
	return earliestDates
}

// prefetchRows reads, in parallel, the rows that the commands are certain to need: the version that each one replaces,
// the row that would show its blob to be a duplicate, and those that would supersede a late one. Applying is
// serial, and would otherwise wait for the disk once for each.
func (x *Index) prefetchRows(t *apply.Transaction, batches []*sharedBatch, predecessors []*writeSet) {
	if x.config.Tuning.DisablesPrefetch {
		return
	}
	opened := x.openView()
	t.CurrentRows = opened.readReplacedRows(batches, x.tableTracker)
	t.AbsentBlobs = opened.findAbsentBlobs(batches, x.applyCaches)
	t.UnchangedScopes = opened.findUnchangedScopes(batches, t)
	t.RecordError(opened.close())
	for _, predecessor := range predecessors {
		updatePrefetchedRows(t, predecessor)
	}
}

// updatePrefetchedRows repeats the writes of a predecessor, which the view may lack. No transaction deletes a range of
// the first two tables, and such a deletion in the third leaves each unchanged scope empty.
func updatePrefetchedRows(t *apply.Transaction, predecessor *writeSet) {
	for write := range predecessor.scanTable(rows.TableCurrent) {
		bucket, name := model.BucketID(rows.DecodeNumber(write.key)), write.key[rows.NumberKeySize:]
		// A conversion inside the index expression allocates nothing.
		if _, isNeeded := t.CurrentRows[indexcmd.ObjectKey{Bucket: bucket, Key: string(name)}]; !isNeeded {
			continue
		}
		target := rows.DecodeObjectKey(write.key)
		if t.CurrentRows[target] = nil; write.kind == pebble.InternalKeyKindSet {
			t.CurrentRows[target] = t.DecodeVersion(target.Key, write.value, rows.TableCurrent)
		}
	}
	for write := range predecessor.scanTable(rows.TableBlob) {
		delete(t.AbsentBlobs, rows.DecodeBlobID(write.key))
	}
	for write := range predecessor.scanTable(rows.TableSignedChange) {
		if write.kind == pebble.InternalKeyKindSet {
			delete(t.UnchangedScopes, rows.DecodePeriodScope(write.key))
		}
	}
}
