package telemetry

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCountersLoseNoAddition(t *testing.T) {
	const counterCount, goroutineCount, additionCount = countersPerLine + 1, 2 * maxShardCount, 100
	counters := NewCounters(counterCount)
	var adders sync.WaitGroup
	for range goroutineCount {
		adders.Go(func() {
			for range additionCount {
				for index := range counterCount {
					counters.GetShard()[index].Add(uint64(index))
				}
			}
			runtime.GC() // The processors get other shards.
		})
	}
	adders.Wait()
	for index := range counterCount {
		assert.EqualValues(t, index*goroutineCount*additionCount, counters.Sum(index))
	}
}
