package index

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/stack"
)

const (
	// minWorkerSlotCount exceeds the core count of a small machine, because workers wait for the disk.
	minWorkerSlotCount = 24
	// readsPerWorker is the number of reads that share the cost of a goroutine and its iterator.
	readsPerWorker = 4
	// rowsPerChunk is the same for work in memory, which takes about a microsecond for each row.
	rowsPerChunk = 128
)

func getWorkerSlotCount() int { return max(minWorkerSlotCount, runtime.GOMAXPROCS(0)*3/2) }

// newWorkerSlots returns a semaphore for runWorkers. A worker that waits for the disk holds a thread, an
// iterator and its blocks, so an overload of lookups must not multiply them.
func newWorkerSlots() *semaphore.Weighted { return semaphore.NewWeighted(int64(getWorkerSlotCount())) }

// runWorkers shares the indexes below itemCount among up to workerCount concurrent calls of work. The
// first call runs on the caller's goroutine and waits for one of slots. The others start only if a slot is free.
func runWorkers(slots *semaphore.Weighted, workerCount, itemCount int, work func(indexes iter.Seq[int]) error) error {
	var claimedCount atomic.Int64
	runWorker := func() error {
		defer slots.Release(1)
		return work(func(yield func(int) bool) {
			for {
				if index := int(claimedCount.Add(1)) - 1; index >= itemCount || !yield(index) {
					return
				}
			}
		})
	}
	_ = slots.Acquire(context.Background(), 1) // Only the context can make it fail.
	var workers errgroup.Group
	for startedCount := 1; startedCount < workerCount && slots.TryAcquire(1); startedCount++ {
		workers.Go(func() error {
			stack.Grow()
			return runWorker()
		})
	}
	return errors.Join(runWorker(), workers.Wait())
}

// runInChunks calls work for consecutive ranges of the indexes below rowCount, concurrently if there are many.
func runInChunks(rowCount int, work func(start, end int)) {
	chunkCount := rowCount / rowsPerChunk
	if chunkCount < 2 {
		work(0, rowCount)
		return
	}
	workerCount := min(chunkCount, runtime.GOMAXPROCS(0)/2)
	// No worker returns an error.
	_ = runWorkers(newWorkerSlots(), workerCount, chunkCount, func(chunks iter.Seq[int]) error {
		for chunk := range chunks {
			work(chunk*rowCount/chunkCount, (chunk+1)*rowCount/chunkCount)
		}
		return nil
	})
}

// readInParallel calls read for each index below readCount, with a clone of v.
func (v *view) readInParallel(slots *semaphore.Weighted, readCount int, read func(*view, int)) {
	if readCount == 0 {
		return
	}
	workerCount := (readCount + readsPerWorker - 1) / readsPerWorker
	v.RecordError(runWorkers(slots, workerCount, readCount, func(indexes iter.Seq[int]) error {
		clone := v.clone()
		for i := range indexes {
			read(clone, i)
		}
		return clone.close()
	}))
}
