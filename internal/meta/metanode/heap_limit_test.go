package metanode

import (
	"testing"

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
