package index

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// maxPrefetchWorkers exceeds the core count of most machines, because workers wait for the disk.
	maxPrefetchWorkers = 32
	// readsPerWorker and bytesPerDecoder are the least work for which starting a goroutine pays.
	readsPerWorker  = 32
	bytesPerDecoder = 16 << 10
)

// runWorkers calls work on workerCount goroutines, the caller's among them, and waits for all.
// Together the calls of claimItem return each index below itemCount once.
func runWorkers(workerCount, itemCount int, work func(claimItem func() (int, bool))) {
	var claimedCount atomic.Int64
	claimItem := func() (int, bool) {
		item := int(claimedCount.Add(1)) - 1
		return item, item < itemCount
	}
	var group sync.WaitGroup
	for range min(workerCount, itemCount) - 1 {
		group.Go(func() { work(claimItem) })
	}
	work(claimItem)
	group.Wait()
}

func decodeBatches(proposals []model.Proposal) []*decodedBatch {
	batches := make([]*decodedBatch, len(proposals))
	byteCount := 0
	for _, proposal := range proposals {
		byteCount += len(proposal.Data)
	}
	runWorkers(min(runtime.GOMAXPROCS(0), byteCount/bytesPerDecoder), len(proposals), func(claimItem func() (int, bool)) {
		for i, ok := claimItem(); ok; i, ok = claimItem() {
			batches[i] = new(decodedBatch)
			batches[i].err = codec.Unmarshal(proposals[i].Data, &batches[i].Batch)
		}
	})
	return batches
}

// Prefetch loads the rows that proposals will replace into the row cache. It may run concurrently
// with Apply. A storage error is left for Apply to meet and report.
func (x *Index) Prefetch(proposals []model.Proposal) {
	keys := listObjectKeys(decodeBatches(proposals))
	_ = x.useDatabase(func() error {
		return x.readInParallel(len(keys), func(v *view, i int) { v.readCachedCurrent(keys[i]) })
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

// readInParallel calls read for each index below readCount. The caller holds databaseLock.
func (x *Index) readInParallel(readCount int, read func(*view, int)) error {
	var firstError atomic.Pointer[error]
	runWorkers(min(maxPrefetchWorkers, readCount/readsPerWorker), readCount, func(claimItem func() (int, bool)) {
		opened := x.openView()
		for i, ok := claimItem(); ok; i, ok = claimItem() {
			read(opened, i)
		}
		if err := opened.close(); err != nil {
			firstError.CompareAndSwap(nil, new(err))
		}
	})
	if err := firstError.Load(); err != nil {
		return *err
	}
	return nil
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
	t.recordError(x.readInParallel(len(keys)+len(blobs), func(v *view, i int) {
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
