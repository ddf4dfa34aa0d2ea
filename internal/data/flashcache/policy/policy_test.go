package policy

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testPhotoCount = 5000

func TestPolicyKeepsUpWithTheBetterOfTwoLRUCaches(t *testing.T) {
	for _, w := range workloads {
		capacity := w.computeCapacity(testPhotoCount, 0.02)
		measureSavedShare := func(cache cacheModel) float64 { return newTrace(w, cache, testPhotoCount).runLoad(500) }
		expected := max(
			measureSavedShare(newLRUModel(capacity, math.MaxUint32)), measureSavedShare(newLRUModel(capacity, 256<<10)))
		require.Greater(t, measureSavedShare(newIndexModel(capacity)), expected-0.02, w.name)
	}
}

func TestExportOfTheLibraryDoesNotEmptyTheCache(t *testing.T) {
	for _, w := range workloads {
		capacity := w.computeCapacity(testPhotoCount, 0.02)
		expected := newTrace(w, newIndexModel(capacity), testPhotoCount).runLoad(50)
		exported := newTrace(w, newIndexModel(capacity), testPhotoCount)
		blobs := slices.Concat(exported.photos...)
		slices.SortFunc(blobs, func(a, b blob) int { return a.id.Compare(b.id) })
		for _, b := range blobs {
			exported.cache.readBlob(b)
		}
		savedShare := exported.runLoad(50)
		t.Logf("%s: %.3f of the disk time saved without the export, %.3f after it", w.name, expected, savedShare)
		require.Greater(t, savedShare, 0.9*expected, w.name)
	}
}

func TestPopularBlobOutlivesItsRegion(t *testing.T) {
	cache, random := newIndexModel(100e6), rand.New(rand.NewPCG(1, 2))
	popular := newBlob(random, 2e6)
	cache.insertBlob(popular)
	for range 500 {
		cache.insertBlob(newBlob(random, 2e6))
		require.True(t, cache.readBlob(popular))
	}
}

func TestUnreadBlobOfARareSizeIsEvicted(t *testing.T) {
	cache, random := newIndexModel(100e6), rand.New(rand.NewPCG(1, 2))
	rare := newBlob(random, 8e6)
	cache.insertBlob(rare)
	for range 2000 {
		cache.insertBlob(newBlob(random, 100e3))
	}
	_, isCached := cache.LookUpBlob(rare.id)
	require.False(t, isCached)
}

func TestSmallCacheLearnsThatOnlyLargeBlobsAreRead(t *testing.T) {
	onlyOriginals := workload{renditions: []rendition{{130e3, 0}, {2e6, 1}}, newestShare: 1}
	const capacity = 80e6
	savedShare := newTrace(onlyOriginals, newIndexModel(capacity), testPhotoCount).runLoad(500)
	require.Greater(t, savedShare, 0.8*onlyOriginals.computeIdealSaving(testPhotoCount, capacity))
}

func TestMemoryStaysWithinTheLimitForEachBlob(t *testing.T) {
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	for _, maxBlobCount := range []int{60_000, 80_000, 110_000} {
		heapBefore, random := measureHeap(), rand.New(rand.NewPCG(1, 2))
		cache := &indexModel{Index: NewIndex(Config{
			CapacityBytes: 1 << 40, MaxBlobCount: maxBlobCount, EstimateReadTime: estimateReadTime,
		})}
		for range 5 * maxBlobCount {
			cache.insertBlob(newBlob(random, 14e3))
		}
		bytesPerBlob := (measureHeap() - heapBefore) / maxBlobCount
		t.Logf("%d bytes for each of %d blobs", bytesPerBlob, maxBlobCount)
		require.LessOrEqual(t, bytesPerBlob, BytesPerBlob)
		require.LessOrEqual(t, cache.CountBlobs(), maxBlobCount)
		require.Greater(t, cache.CountBlobs(), maxBlobCount*99/100)
	}
}

func TestWriteBudgetRefusesLargeBlobsFirst(t *testing.T) {
	const bytesPerDay = 24e9
	budget, now, writtenBytes := NewWriteBudget(bytesPerDay), time.Unix(0, 0), 0.0
	for range 24 * 3600 {
		now = now.Add(time.Second)
		if budget.ReserveBytes(now, 2e6) {
			writtenBytes += 2e6
		}
		require.True(t, budget.ReserveBytes(now, 14e3))
		writtenBytes += 14e3
	}
	require.InDelta(t, bytesPerDay, writtenBytes, bytesPerDay/24)
}
