package datanode

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
)

// stallSegments gives the node a disk on which one kind of operation on segments can hang.
func (c *testCluster) stallSegments(kind errorfs.OpKind) (stall func() (resume func()), stalledCount *atomic.Int32) {
	var gate sync.RWMutex
	stalledCount = new(atomic.Int32)
	c.config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, ".segment") {
			stalledCount.Add(1)
			defer stalledCount.Add(-1)
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}))
	return func() func() {
		gate.Lock()
		resume := sync.OnceFunc(gate.Unlock)
		c.t.Cleanup(resume)
		return resume
	}, stalledCount
}

func (c *testCluster) evictSegments() {
	paths, _ := filepath.Glob(filepath.Join(c.config.Directory, "*.segment")) // The pattern is valid.
	for _, path := range paths {
		if file, err := vfs.Default.Open(path); err == nil {
			uncached.EvictPages(file, 0, 1<<30)
			_ = file.Close()
		}
	}
}

func TestHangingReadBlocksNoOtherRequestOfItsConnection(t *testing.T) {
	c, data := newTestCluster(t), []byte("data")
	stall, stalledCount := c.stallSegments(errorfs.OpFileReadAt)
	c.startNode("")
	put := c.newPutRequest(data)
	_, err := c.putBlob(put, data)
	require.NoError(t, err)
	for range 1000 {
		_, err := c.getBlob(put, 0, 4)
		require.NoError(t, err)
	}

	resume, readResult := stall(), make(chan error, 1)
	var isResumed atomic.Bool
	go func() {
		// Only a read that misses the page cache reaches the disk, and an eviction is only advice.
		var err error
		for err == nil && !isResumed.Load() {
			c.evictSegments()
			_, err = c.getBlob(put, 0, 4)
		}
		readResult <- err
	}()
	c.waitUntil(func() bool { return stalledCount.Load() > 0 })
	_, err = c.putBlob(c.newPutRequest(data), data)
	require.NoError(t, err)
	isResumed.Store(true)
	resume()
	require.NoError(t, <-readResult)
}

func TestWritesBeyondTheMemoryBudgetAreRefused(t *testing.T) {
	const putCount = 12
	c, data := newTestCluster(t), make([]byte, model.MaxBlobSize)
	c.config.MemoryBytes = MinMemoryBytes
	stall, _ := c.stallSegments(errorfs.OpFileSyncData)
	c.startNode("")
	resume, results := stall(), make(chan error, putCount)
	for range putCount {
		go func() {
			_, err := c.putBlob(c.newPutRequest(data), data)
			results <- err
		}()
	}
	acceptedCount := (MinMemoryBytes - programBytes) / writeShareDivisor / (len(data) + writeOverheadBytes)
	for range putCount - acceptedCount {
		require.Equal(t, model.CodeOverloaded, model.CodeOf(<-results))
	}
	resume()
	for range acceptedCount {
		require.NoError(t, <-results)
	}
	c.waitUntil(func() bool {
		_, err := c.putBlob(c.newPutRequest(data), data)
		return err == nil
	})
}
