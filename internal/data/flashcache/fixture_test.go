package flashcache

import (
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

type testBlob struct {
	ref  model.BlobRef
	data []byte
}

// fixture is a cache in a temporary directory, with a map as the disk's catalog and a fake clock.
type fixture struct {
	*Cache
	t       *testing.T
	random  *rand.ChaCha8
	catalog sync.Map
	// interceptOpen runs before each open of a file, and may block or fail it.
	interceptOpen atomic.Pointer[func(path string, flags int) error]
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, 1)) })
}

func newFixture(t *testing.T, disk model.DiskID) *fixture {
	f := &fixture{t: t, random: rand.NewChaCha8([32]byte{byte(disk)})}
	f.Cache = Start(Config{
		Directory: filepath.Join(t.TempDir(), "flash"), SizeBytes: 4 << 20, MemoryBytes: 64 << 20,
		WriteLimit: DefaultWriteLimit, Disk: disk, Logger: slog.New(slog.DiscardHandler),
		EstimateReadTime: func(int) time.Duration { return 7 * time.Millisecond },
		StatBlob: func(id model.BlobID) (model.BlobRef, error) {
			if ref, found := f.catalog.Load(id); found {
				return ref.(model.BlobRef), nil
			}
			return model.BlobRef{}, fs.ErrNotExist
		},
		openFile: func(path string, flags int, mode fs.FileMode) (*os.File, error) {
			if intercept := f.interceptOpen.Load(); intercept != nil {
				if err := (*intercept)(path, flags); err != nil {
					return nil, err
				}
			}
			return os.OpenFile(path, flags, mode)
		},
	})
	t.Cleanup(func() { f.Close() })
	synctest.Wait()
	return f
}

// restartCache calls whileStopped with the configuration of the next start.
func (f *fixture) restartCache(whileStopped func(*Config)) {
	f.Close()
	config := f.config
	whileStopped(&config)
	f.Cache = Start(config)
	synctest.Wait()
}

func (f *fixture) storeBlob(size int) testBlob {
	blob := testBlob{data: make([]byte, size)}
	_, _ = f.random.Read(blob.data)
	_, _ = f.random.Read(blob.ref.ID[:])
	blob.ref.Size, blob.ref.CRC = uint32(size), model.ComputeCRC(blob.data)
	f.catalog.Store(blob.ref.ID, blob.ref)
	return blob
}

func (f *fixture) putBlobs(count, size int) []testBlob {
	blobs := make([]testBlob, count)
	for index := range blobs {
		blobs[index] = f.storeBlob(size)
		f.OfferNewBlob(blobs[index].ref, buffer.Wrap(blobs[index].data))
		synctest.Wait()
	}
	return blobs
}

func (f *fixture) deleteBlobs(blobs []testBlob) {
	for _, blob := range blobs {
		f.catalog.Delete(blob.ref.ID)
		f.RemoveBlob(blob.ref.ID)
	}
}

// readRange reports a hit, and requires its bytes to be right.
func (f *fixture) readRange(blob testBlob, offset, length uint32) bool {
	results := make(chan *buffer.Buffer, 1)
	if !f.TryRead(Read{blob.ref, offset, length, func(data *buffer.Buffer) { results <- data }}) {
		return false
	}
	data := <-results
	defer data.Release()
	if data != nil {
		require.Equal(f.t, blob.data[offset:offset+length], data.Bytes)
	}
	synctest.Wait()
	return data != nil
}

func (f *fixture) countHits(blobs []testBlob) (hitCount int) {
	for _, blob := range blobs {
		if f.readRange(blob, 0, blob.ref.Size) {
			hitCount++
		}
	}
	return hitCount
}

func (f *fixture) listFiles(suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(f.config.Directory, "*"+suffix))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) rewriteFiles(suffix string, change func(content []byte) []byte) {
	for _, path := range f.listFiles(suffix) {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NoError(f.t, os.WriteFile(path, change(content), 0o600))
	}
}

// readAllFiles returns the concatenated content of the directory.
func (f *fixture) readAllFiles() (all []byte) {
	for _, path := range f.listFiles("") {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		all = append(all, content...)
	}
	return all
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}
