package index

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// Readers of several recent views fill and read a cache of two sets, while a writer changes rows.
func TestRowCacheAnswersForTheReadersView(t *testing.T) {
	t.Parallel()
	const keyCount, viewCount = 40, 3000
	random := rand.New(rand.NewPCG(1, 2))
	cache := newRowCache(2 * cacheSetBytes)
	views := make([][keyCount][]byte, viewCount)
	hitCount := 0
	for index := 1; index < viewCount; index++ {
		written, size := random.IntN(keyCount), []int{0, 100, 100, random.IntN(2 * maxCacheEntryBytes)}[random.IntN(4)]
		views[index] = views[index-1]
		views[index][written] = bytes.Repeat([]byte{byte(index)}, size)
		cache.write([]byte{byte(written)}, views[index][written], model.LogIndex(index))
		for range 10 {
			key, viewIndex := random.IntN(keyCount), max(0, index-random.IntN(4))
			expected := views[viewIndex][key]
			if value, isCached := cache.get([]byte{byte(key)}, model.LogIndex(viewIndex), nil); isCached {
				require.Equal(t, string(expected), string(value))
				hitCount++
			} else {
				cache.fill([]byte{byte(key)}, expected, model.LogIndex(viewIndex))
			}
		}
	}
	require.Greater(t, hitCount, viewCount)
}

func TestWrittenRowsAreCachedAndKeepTheHotRows(t *testing.T) {
	t.Parallel()
	const hotCount, writtenCount = 5, 200
	cache, value := newRowCache(cacheSetBytes), make([]byte, 100)
	for key := range byte(hotCount) {
		cache.fill([]byte{0, key}, value, 0)
	}
	for key := range byte(writtenCount) {
		cache.write([]byte{1, key}, value, 1)
	}
	_, isCached := cache.get([]byte{1, writtenCount - 1}, 1, nil)
	require.True(t, isCached, "the newest written row")
	for key := range byte(hotCount) {
		_, isCached := cache.get([]byte{0, key}, 1, nil)
		require.True(t, isCached, "hot row %d", key)
	}
}

func TestRowsThatAreReadOnceDoNotEvictAHotRow(t *testing.T) {
	t.Parallel()
	cache, value := newRowCache(cacheSetBytes), make([]byte, 100)
	cache.fill([]byte("hot"), value, 1)
	for number := range 100 {
		cache.fill([]byte(formatKey(number)), value, 1)
	}
	_, isCached := cache.get([]byte("hot"), 1, nil)
	require.True(t, isCached)
}
