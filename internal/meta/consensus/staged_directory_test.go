package consensus

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An interrupted restore leaves the directory behind, and the next one polls its mutex.
func TestStagedDirectoryStaysUnlockedWithoutALeader(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForLeader()
	survivor := g.findFollower()
	for _, member := range g.members {
		if member != survivor {
			g.stop(member)
		}
	}
	n := survivor.Node
	require.NoError(t, n.config.FS.MkdirAll(n.storage.GetStagedDirectory(), 0o700))
	ctx, cancel := context.WithCancel(t.Context())
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	defer cancel()
	maintenance.Go(func() {
		for ctx.Err() == nil {
			_ = n.discardStaleSnapshot() // Only its use of the mutex matters.
		}
	})
	g.waitUntil("the mutex is free at 50 consecutive polls", func() bool {
		for range 50 {
			if time.Sleep(10 * time.Millisecond); !n.stagedMutex.TryLock() {
				return false
			}
			n.stagedMutex.Unlock()
		}
		return true
	})
}
