package metanode

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeapLimitExceedsAFullCache(t *testing.T) {
	for _, cacheBytes := range []int64{0, 256 << 20, 2 << 30, 32 << 30} {
		budget, err := newMemoryBudget(&Config{MemoryBytes: DefaultMemoryBytes, CacheBytes: cacheBytes})
		require.NoError(t, err)
		// A member with a full cache was measured at up to 1.7 times its size.
		require.Greater(t, budget.getHeapLimit(), budget.cacheBytes*17/10)
	}
}

func TestSmallBudgetLeavesRoomForGarbage(t *testing.T) {
	// A member under load was measured with 1.36 times its cache and 130 MiB, apart from garbage.
	const otherLiveBytes, minGarbageBytes = 130 << 20, 160 << 20
	for memoryBytes := int64(MinMemoryBytes); memoryBytes <= DefaultMemoryBytes; memoryBytes += 64 << 20 {
		budget, err := newMemoryBudget(&Config{MemoryBytes: memoryBytes})
		require.NoError(t, err)
		require.Greater(t, budget.getHeapLimit()-budget.cacheBytes*136/100-otherLiveBytes, int64(minGarbageBytes))
		require.LessOrEqual(t, budget.getHeapLimit(), memoryBytes-memoryBytes/runtimeShareDivisor)
	}
}

func TestHeapLimitLeavesRoomForPebbleOutsideTheHeap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, err := newMemoryBudget(&Config{MemoryBytes: DefaultMemoryBytes})
		require.NoError(t, err)
		var offHeapBytes, heapLimit atomic.Int64
		go budget.followOffHeapBytes(t.Context(), offHeapBytes.Load, heapLimit.Swap)
		for _, byteCount := range []int64{budget.cacheBytes * 4 / 5, budget.cacheBytes / 4} {
			offHeapBytes.Store(byteCount)
			time.Sleep(time.Second)
			require.Less(t, heapLimit.Load()+byteCount*4/3, int64(DefaultMemoryBytes))
			require.Greater(t, heapLimit.Load(), budget.cacheBytes-byteCount+fixedHeapBytes)
		}
	})
}
