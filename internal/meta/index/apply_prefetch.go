package index

import (
	"maps"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// bytesPerDecoder is the least input for which starting a goroutine pays.
const bytesPerDecoder = 16 << 10

func decodeBatches(proposals []model.Proposal) []*decodedBatch {
	batches := make([]*decodedBatch, len(proposals))
	byteCount := 0
	for _, proposal := range proposals {
		byteCount += len(proposal.Data)
	}
	queue := workQueue{itemCount: len(proposals)}
	queue.work = func() {
		for i := range queue.claimItems {
			batches[i] = new(decodedBatch)
			batches[i].err = codec.Unmarshal(proposals[i].Data, &batches[i].Batch)
		}
	}
	queue.addWorkers(min(runtime.GOMAXPROCS(0), byteCount/bytesPerDecoder) - 1)
	queue.work()
	queue.workers.Wait()
	return batches
}

// Prefetch loads the rows that proposals will replace into the row cache. It may run concurrently
// with Apply. A storage error is left for Apply to meet and report.
func (x *Index) Prefetch(proposals []model.Proposal) {
	keys := listObjectKeys(decodeBatches(proposals))
	_ = x.useDatabase(func() error {
		return x.prefetchInParallel(len(keys), func(v *view, i int) { v.readCachedCurrent(keys[i]) })
	})
}

// listObjectKeys returns each key that the batches change once, in no particular order.
func listObjectKeys(batches []*decodedBatch) []indexcmd.ObjectKey {
	keys := map[indexcmd.ObjectKey]struct{}{}
	for _, batch := range batches {
		for i := range batch.Commands {
			if key, ok := batch.Commands[i].GetObjectKey(); ok {
				keys[key] = struct{}{}
			}
		}
	}
	return slices.Collect(maps.Keys(keys))
}

// prefetchInParallel is readInParallel on the newest view, for rows that are likely absent. The caller
// holds databaseLock.
func (x *Index) prefetchInParallel(readCount int, read func(*view, int)) error {
	if readCount == 0 {
		return nil
	}
	opened := x.openView(&pebble.IterOptions{UseL6Filters: x.usesLastLevelFilters.Load()})
	opened.readInParallel(readCount, read)
	return opened.close()
}

// prefetchRows reads, in parallel, the rows that the commands are certain to need: the version
// that each one replaces, and the row that would show its blob to be a duplicate. Applying is
// serial, and would otherwise wait for the disk once for each.
func (x *Index) prefetchRows(t *transaction, batches []*decodedBatch) {
	keys := listObjectKeys(batches)
	var blobs []model.BlobID
	for _, batch := range batches {
		for i := range batch.Commands {
			if put := batch.Commands[i].PutObject; put != nil && put.Placement != nil && len(put.Object.Blobs) > 0 {
				if id := put.Object.Blobs[len(put.Object.Blobs)-1].ID; t.newBlobs.mayContain(id) {
					blobs = append(blobs, id)
				}
			}
		}
	}
	versions, isIndexed := make([]*versionRow, len(keys)), make([]bool, len(blobs))
	t.recordError(x.prefetchInParallel(len(keys)+len(blobs), func(v *view, i int) {
		if i < len(keys) {
			versions[i] = v.readCachedCurrent(keys[i])
		} else {
			id := blobs[i-len(keys)]
			isIndexed[i-len(keys)] = v.get(encodeBlobKey(v.locateBlob(id), id)) != nil
		}
	}))
	t.currentRows = make(map[indexcmd.ObjectKey]*versionRow, len(keys))
	for i, key := range keys {
		t.currentRows[key] = versions[i]
	}
	t.absentBlobs = make(map[model.BlobID]bool, len(blobs))
	for i, id := range blobs {
		t.absentBlobs[id] = !isIndexed[i]
	}
}
