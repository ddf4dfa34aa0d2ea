// Package workerpool runs tasks on reused goroutines. A new goroutine has a small stack, which the
// runtime copies each time it doubles, and a call through a codec or a database doubles it several times.
package workerpool

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the goroutines that wait for a task.
const maxIdleWorkers = 8

// Pool does not limit the number of running tasks. It is safe for concurrent use.
type Pool struct {
	ctx       context.Context
	workers   *sync.WaitGroup
	tasks     chan func()
	idleCount atomic.Int32
}

// New returns a pool whose goroutines belong to workers. The idle ones end with ctx.
func New(ctx context.Context, workers *sync.WaitGroup) *Pool {
	return &Pool{ctx: ctx, workers: workers, tasks: make(chan func())}
}

// Go is sync.WaitGroup.Go on an idle goroutine, or else on a new one. It does not block.
func (p *Pool) Go(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.workers.Go(func() {
			for ; task != nil; task = p.awaitTask() {
				task()
				task = nil // An idle worker must not keep the task's memory.
			}
		})
	}
}

// awaitTask returns nil if the worker must end.
func (p *Pool) awaitTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.ctx.Done():
		return nil
	}
}
