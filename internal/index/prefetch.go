package index

import (
	"runtime"
	"sync"
	"sync/atomic"

	"photostore/internal/codec"
	"photostore/internal/model"
	"photostore/internal/wire"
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

// prefetchRows reads, in parallel, the rows that the commands are certain to need: the version
// that each one replaces, and the row that would show its blob to be a duplicate. Applying is
// serial, and would otherwise wait for the disk once for each.
func (x *Index) prefetchRows(t *transaction, batches []*decodedBatch) {
	var keys []wire.ObjectKey
	var blobs []model.BlobID
	for _, batch := range batches {
		for i := range batch.Commands {
			if key, ok := batch.Commands[i].GetObjectKey(); ok {
				keys = append(keys, key)
			}
			if put := batch.Commands[i].PutObject; put != nil && put.Placement != nil && len(put.Object.Blobs) > 0 {
				if id := put.Object.Blobs[len(put.Object.Blobs)-1].ID; t.newBlobs.mayContain(id) {
					blobs = append(blobs, id)
				}
			}
		}
	}
	versions, isIndexed := make([]*versionRow, len(keys)), make([]bool, len(blobs))
	readCount := len(keys) + len(blobs)
	var errorLock sync.Mutex
	runWorkers(min(maxPrefetchWorkers, readCount/readsPerWorker), readCount, func(claimItem func() (int, bool)) {
		rows := x.openView()
		for i, ok := claimItem(); ok; i, ok = claimItem() {
			if i < len(keys) {
				versions[i] = rows.readCachedCurrent(keys[i])
			} else {
				id := blobs[i-len(keys)]
				isIndexed[i-len(keys)] = rows.get(encodeBlobKey(t.locateBlob(id), id)) != nil
			}
		}
		err := rows.close()
		errorLock.Lock()
		defer errorLock.Unlock()
		t.recordError(err)
	})
	t.currentRows = make(map[wire.ObjectKey]*versionRow, len(keys))
	for i, key := range keys {
		t.currentRows[key] = versions[i]
	}
	t.absentBlobs = make(map[model.BlobID]bool, len(blobs))
	for i, id := range blobs {
		t.absentBlobs[id] = !isIndexed[i]
	}
}
