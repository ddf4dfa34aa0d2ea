package workerpool

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedTasksDelayNoOtherAndFewWorkersRemain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 10 * maxIdleWorkers
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		pool := New(ctx, &workers)
		for range 2 {
			var startedCount atomic.Int32
			release := make(chan struct{})
			for range taskCount {
				pool.Go(func() {
					startedCount.Add(1)
					<-release
				})
			}
			synctest.Wait()
			require.EqualValues(t, taskCount, startedCount.Load())
			require.Zero(t, pool.idleCount.Load(), "the idle workers took tasks")
			close(release)
			synctest.Wait()
			require.NotZero(t, pool.idleCount.Load())
			require.LessOrEqual(t, pool.idleCount.Load(), int32(maxIdleWorkers))
		}
		cancel()
		workers.Wait()
	})
}
