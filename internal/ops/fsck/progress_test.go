package fsck

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/wire"
)

// interruptingIndex calls interrupt at the query that exhausts remainingCount.
type interruptingIndex struct {
	Index
	remainingCount atomic.Int64
	interrupt      func()
}

func (i *interruptingIndex) QueryAll(
	ctx context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	if i.remainingCount.Add(-1) == 0 {
		i.interrupt()
	}
	return i.Index.QueryAll(ctx, queries)
}

func startFaultyCluster(t *testing.T) *fakeCluster {
	c := startFakeCluster(t)
	for number := range 8 {
		c.addObject(fmt.Sprint("intact-", number), 1)
		c.removeCopies(c.addObject(fmt.Sprint("lost-", number), 2)[0], 1, 2, 3)
		c.copies[3][c.addObject(fmt.Sprint("corrupt-", number), 1)[0]] = wire.CopyCorrupt
		c.addCopies(oldGeneration, 1, 4)
		c.addCopies(testGeneration, 2)
	}
	return c
}

func TestInterruptedParallelAuditGivesTheReportOfASerialOne(t *testing.T) {
	c := startFaultyCluster(t)
	expected := requireCounts(t, c, 100,
		counts{objects: 24, dangling: 8, underReplicated: 8, orphans: 16, corrupt: 8, pending: 8})
	c.splitInterval = 3
	options := Options{MaxFindings: 100, WorkerCount: 4, ProgressFile: filepath.Join(t.TempDir(), "progress")}
	// The last attempts are allowed more queries than a whole audit needs.
	for queryCount := int64(1); ; queryCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		index := &interruptingIndex{Index: c, interrupt: cancel}
		index.remainingCount.Store(queryCount)
		report, err := Run(ctx, index, options)
		cancel()
		if err == nil {
			require.Equal(t, expected, report)
			require.NoFileExists(t, options.ProgressFile)
			return
		}
		require.ErrorIs(t, err, context.Canceled)
	}
}

func TestResumedAuditSkipsTheCheckedObjects(t *testing.T) {
	c, path := startFaultyCluster(t), filepath.Join(t.TempDir(), "progress")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Run(ctx, c, Options{ProgressFile: path, OnProgress: func(int64, int64) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)

	_, err = Run(t.Context(), c, Options{ProgressFile: path, Deep: true})
	require.ErrorContains(t, err, "delete the file to start over")
	c.failManifests = true
	report, err := Run(t.Context(), c, Options{ProgressFile: path, MaxRate: 1000})
	require.NoError(t, err)
	require.EqualValues(t, 24, report.Objects)
}

func TestAuditKeepsAFileThatIsNoProgressFile(t *testing.T) {
	c, path := startFakeCluster(t), filepath.Join(t.TempDir(), "progress")
	for _, content := range []string{"", "text", "{}", `{"Version":1}`, `{"Version":2}`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Run(t.Context(), c, Options{ProgressFile: path})
		require.ErrorContains(t, err, "is not a progress file")
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(stored))
	}
}
