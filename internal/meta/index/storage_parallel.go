package index

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWorkers is the size of a workerPool. It exceeds the core count of most machines, because
	// workers wait for the disk.
	maxWorkers = 32
	// readsPerWorker is the least number of reads from memory for which starting a goroutine pays.
	readsPerWorker = 32
	// minDiskReadDuration separates a row that came from the disk from one that came from memory.
	minDiskReadDuration = 80 * time.Microsecond
	// workersPerDiskRead is the number of workers that each read from the disk adds.
	workersPerDiskRead = 3
)

// workerPool bounds the workers of any number of queues. Each worker that waits for the disk holds
// a thread, an iterator and its blocks, so an overload of lookups must not multiply them.
type workerPool struct{ runningCount atomic.Int64 }

// workQueue shares the indexes below itemCount between its creator and the workers.
type workQueue struct {
	itemCount int
	// work is what each worker runs.
	work         func()
	pool         *workerPool
	claimedCount atomic.Int64
	workers      sync.WaitGroup
}

// claimItems yields indexes that no other call yields, until none is left.
func (q *workQueue) claimItems(yield func(int) bool) {
	for {
		item := int(q.claimedCount.Add(1)) - 1
		if item >= q.itemCount || !yield(item) {
			return
		}
	}
}

// addWorkers starts up to count workers, as far as the pool has room. It leaves one unclaimed item for the caller.
func (q *workQueue) addWorkers(count int) {
	for range min(count, q.itemCount-int(q.claimedCount.Load())-1) {
		if q.pool.runningCount.Add(1) > maxWorkers {
			q.pool.runningCount.Add(-1)
			return
		}
		q.workers.Go(func() {
			defer q.pool.runningCount.Add(-1)
			q.work()
		})
	}
}

// readInParallel calls read for each index below readCount, with v or a clone of it.
//
// A goroutine with its iterator costs about as much as a read from memory, so small batches start
// without workers. Every read that waited for the disk then adds some. A batch of 16 cold rows
// thus takes the time of three disk reads, and a warm one starts no goroutine.
func (v *view) readInParallel(pool *workerPool, readCount int, read func(*view, int)) {
	if readCount == 0 {
		return
	}
	queue := workQueue{itemCount: readCount, pool: pool}
	readItems := func(reader *view) {
		start := time.Now()
		for i := range queue.claimItems {
			read(reader, i)
			end := time.Now()
			if end.Sub(start) >= minDiskReadDuration {
				queue.addWorkers(workersPerDiskRead)
			}
			start = end
		}
	}
	var workerError atomic.Pointer[error]
	queue.work = func() {
		clone := v.clone()
		readItems(clone)
		if err := clone.close(); err != nil {
			workerError.CompareAndSwap(nil, new(err))
		}
	}
	queue.addWorkers(min(runtime.GOMAXPROCS(0), readCount/readsPerWorker) - 1)
	readItems(v)
	queue.workers.Wait()
	if err := workerError.Load(); err != nil {
		v.recordError(*err)
	}
}
