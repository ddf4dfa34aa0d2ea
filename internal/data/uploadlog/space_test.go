package uploadlog

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/fsync"
	"photostore/internal/data/segment"
)

// fullLog has four files of one record each, and no space for a fifth.
type fullLog struct {
	*Log
	stored    chan segment.Entry
	refused   chan struct{}
	fullCount int
	// borrowedBytes is the result of Options.CountBorrowedBytes.
	borrowedBytes atomic.Int64
}

func openFullLog(t *testing.T) *fullLog {
	files := vfs.NewMem()
	require.NoError(t, fsync.WriteFile(files, "/owner", nil))
	l := &fullLog{stored: make(chan segment.Entry, 10), refused: make(chan struct{}, 10)}
	l.Log, _ = Open(Options{
		FS: files, Directory: "/", MarkerName: "owner", SizeBytes: 450_000, Logger: slog.New(slog.DiscardHandler),
		OnFull: func() { l.fullCount++ }, CountBorrowedBytes: l.borrowedBytes.Load,
	})
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	require.False(t, l.IsNearlyFull())
	for range 4 {
		require.True(t, l.appendRecord(false))
	}
	require.Len(t, l.stored, 4)
	require.True(t, l.IsNearlyFull())
	return l
}

func (l *fullLog) appendRecord(isAbandoned bool) (isQueued bool) {
	defer synctest.Wait()
	data := make([]byte, 100_000)
	blob := segment.Blob{Data: data}
	blob.Ref.Size = uint32(len(data))
	_, table := segment.ComputeBlockChecksums(data)
	return l.TryAppend(Write{
		Blob: blob, Table: table, IsAbandoned: func() bool { return isAbandoned },
		OnStored: func(e segment.Entry) { l.stored <- e }, OnRefused: func() { l.refused <- struct{}{} },
	})
}

func (l *fullLog) releaseOldestRecord() {
	l.ReleaseRecord(<-l.stored)
	synctest.Wait()
}

func TestWritesWaitForSpaceWhileFilesAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openFullLog(t)
		for _, isAbandoned := range []bool{false, true, false, false} {
			require.True(t, l.appendRecord(isAbandoned))
		}
		for range 3 {
			require.True(t, l.GetStatus().IsFull)
			time.Sleep(defaultSpaceTimeout * 3 / 4)
			l.releaseOldestRecord()
			require.Len(t, l.stored, 4)
			require.LessOrEqual(t, l.GetStatus().UsedBytes, l.GetStatus().SizeBytes)
		}
		require.Len(t, l.refused, 1, "the abandoned write takes no space")
		require.False(t, l.GetStatus().IsFull)
		require.Equal(t, 1, l.fullCount)
	})
}

func TestLogUsesBorrowedSpaceAndReturnsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openFullLog(t)
		l.borrowedBytes.Store(110_000)
		require.True(t, l.appendRecord(false))
		require.Len(t, l.stored, 5)

		l.borrowedBytes.Store(0)
		require.True(t, l.appendRecord(false))
		l.releaseOldestRecord()
		require.Len(t, l.stored, 4, "the first removal only returns the borrowed space")
		l.releaseOldestRecord()
		require.Len(t, l.stored, 4)
		require.LessOrEqual(t, l.GetStatus().UsedBytes, l.GetStatus().SizeBytes)
	})
}

func TestLogThatFreesNoSpaceRefusesWritesUntilItDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openFullLog(t)
		require.True(t, l.appendRecord(false))
		time.Sleep(defaultSpaceTimeout + time.Millisecond)
		require.Len(t, l.refused, 1)
		require.False(t, l.appendRecord(false))
		require.False(t, l.IsNearlyFull(), "no write waits, so a late one must be hedged")

		l.releaseOldestRecord()
		require.True(t, l.appendRecord(false))
		require.True(t, l.appendRecord(false))
		require.Len(t, l.stored, 4)
		require.True(t, l.GetStatus().IsFull)
	})
}
