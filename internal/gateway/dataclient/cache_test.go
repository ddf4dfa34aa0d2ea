package dataclient

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

// readThroughCache reads a pooled blob that consists of the byte value, and reports a hit.
func readThroughCache(t require.TestingT, cache *blobCache, value byte, size int) (isHit bool) {
	isHit = true
	data, err := cache.getBlob(model.BlobRef{ID: model.BlobID{value}}, true, func() (*buffer.Buffer, error) {
		isHit = false
		data := buffer.Get(size)
		for index := range data.Bytes {
			data.Bytes[index] = value
		}
		return data, nil
	})
	require.NoError(t, err)
	defer data.Release()
	require.Equal(t, []byte{value, value}, []byte{data.Bytes[0], data.Bytes[size-1]})
	return isHit
}

func TestCacheStaysWithinItsCapacityAndReturnsTheRightBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache := newBlobCache(rapid.Int64Range(1, 64<<10).Draw(t, "capacity"), promauto.With(nil))
		for _, value := range rapid.SliceOfN(rapid.ByteRange(1, 30), 50, 200).Draw(t, "reads") {
			readThroughCache(t, cache, value, 500*int(value))
			require.LessOrEqual(t, cache.size, cache.capacity)
		}
	})
}

func TestCacheKeepsAHotBlobDuringAScan(t *testing.T) {
	cache := newBlobCache(64<<10, promauto.With(nil))
	readThroughCache(t, cache, 0, 4096)
	for value := range byte(250) {
		if value%25 == 0 {
			assert.True(t, readThroughCache(t, cache, 0, 4096), "after %d cold blobs", value)
		}
		readThroughCache(t, cache, value+1, 4096)
	}
}

func TestConcurrentMissesShareOneFetchAndAFailureIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newBlobCache(1<<20, promauto.With(nil))
		for _, fetchErr := range []error{errors.New("no replica is readable"), nil} {
			fetchCount, release := 0, make(chan struct{})
			var readers sync.WaitGroup
			for range 20 {
				readers.Go(func() {
					data, err := cache.getBlob(model.BlobRef{}, true, func() (*buffer.Buffer, error) {
						fetchCount++
						<-release
						if fetchErr != nil {
							return nil, fetchErr
						}
						return buffer.Get(10), nil
					})
					assert.Equal(t, fetchErr, err)
					data.Release()
				})
			}
			synctest.Wait()
			close(release)
			readers.Wait()
			assert.Equal(t, 1, fetchCount)
		}
	})
}

func TestPanicInAFetchDoesNotBlockLaterReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newBlobCache(1<<20, promauto.With(nil))
		require.Panics(t, func() {
			_, _ = cache.getBlob(model.BlobRef{}, true, func() (*buffer.Buffer, error) { panic("injected") })
		})
		data, err := cache.getBlob(model.BlobRef{}, true, func() (*buffer.Buffer, error) { return buffer.Get(7), nil })
		require.NoError(t, err)
		require.Equal(t, 7, data.Len())
	})
}
