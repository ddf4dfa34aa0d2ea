//go:build !cgo

package index

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"photostore/internal/meta/index/rows"
)

// This test measures the heap, so it does not run in parallel.
func TestStartKeepsNoReplayedMemTable(t *testing.T) {
	const loggedBytes = 48 << 20
	directory := t.TempDir()
	index, err := Open(Config{Directory: directory})
	require.NoError(t, err)
	// Memtables double in size, so the first half fills the small ones.
	for range 2 {
		require.NoError(t, index.database.Flush())
		for number := range uint64(loggedBytes >> 15) {
			key := rows.TableFilterChunk.EncodeNumber(number)
			require.NoError(t, index.database.Set(key, make([]byte, 1<<15), pebble.NoSync))
		}
	}
	require.NoError(t, index.Close())
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		// The second collection empties the pools.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes := measureHeap()
	index, err = Open(Config{Directory: directory, CacheBytes: 32 << 20})
	require.NoError(t, err)
	require.Less(t, measureHeap()-initialBytes, index.config.CacheBytes)
	require.NoError(t, index.Close())
}
