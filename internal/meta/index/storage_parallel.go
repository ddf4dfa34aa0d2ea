package index

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// minPoolSize is the least size of a workerPool. It exceeds the core count of a small machine, because
	// workers wait for the disk.
	minPoolSize = 24
	// minItemsPerWorker is the number of reads from the disk that pay for a worker's thread and iterator.
	minItemsPerWorker = 2
	// readsPerWorker is the least number of reads from memory for which starting a goroutine pays.
	readsPerWorker = 32
	// minDiskReadDuration separates a row that came from the disk from one that came from memory.
	minDiskReadDuration = 80 * time.Microsecond
	// workersPerDiskRead is the number of workers that each read from the disk adds.
	workersPerDiskRead = 3
)

// workerPool bounds the goroutines that work on any number of queues, their creators included. Each one
// that waits for the disk holds a thread, an iterator and its blocks, so an overload of lookups must not
// multiply them. The creators then wait in order, and no queue gets a worker.
type workerPool = semaphore.Weighted

func getPoolSize() int { return max(minPoolSize, runtime.GOMAXPROCS(0)*3/2) }

func newWorkerPool() *workerPool { return semaphore.NewWeighted(int64(getPoolSize())) }

// workQueue shares the indexes below itemCount between its creator and the workers.
type workQueue struct {
	itemCount int
	// work is what each worker runs.
	work                      func()
	pool                      *workerPool
	claimedCount, workerCount atomic.Int64
	workers                   sync.WaitGroup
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

// run shares the items between runOwnShare and workerCount workers, and waits for all.
func (q *workQueue) run(workerCount int, runOwnShare func()) {
	_ = q.pool.Acquire(context.Background(), 1) // Only the context can make it fail.
	q.addWorkers(workerCount)
	runOwnShare()
	q.pool.Release(1)
	q.workers.Wait()
}

// addWorkers starts up to count workers, as far as the pool has room. It leaves one unclaimed item for the caller.
func (q *workQueue) addWorkers(count int) {
	for range min(count, q.itemCount-int(q.claimedCount.Load())-1) {
		isWorthwhile := int(q.workerCount.Load()+1)*minItemsPerWorker < q.itemCount
		if !isWorthwhile || !q.pool.TryAcquire(1) {
			return
		}
		q.workerCount.Add(1)
		q.workers.Go(func() {
			defer q.pool.Release(1)
			q.work()
		})
	}
}

// readInParallel calls read for each index below readCount, with v or a clone of it.
//
// A goroutine with its iterator costs about as much as a read from memory, so small batches start
// without workers. Every read that waited for the disk then adds some. A batch of 16 cold rows
// thus takes the time of about four disk reads, and a warm one starts no goroutine.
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
	queue.run(min(runtime.GOMAXPROCS(0), readCount/readsPerWorker)-1, func() { readItems(v) })
	if err := workerError.Load(); err != nil {
		v.recordError(*err)
	}
}
