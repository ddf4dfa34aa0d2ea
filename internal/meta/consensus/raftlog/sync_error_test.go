package raftlog

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Close ends the write-ahead log as a switch to the next one does, where the returned error would be lost.
func TestFailedSyncAtEndOfWriteAheadLogIsLogged(t *testing.T) {
	var isFailing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isFailing.Load() && isSync && strings.HasSuffix(operation.Path, ".log") {
			return syscall.EIO
		}
		return nil
	}))
	var output strings.Builder
	log, _, err := Open(disk, "log", slog.New(slog.NewTextHandler(&output, nil)))
	require.NoError(t, err)
	isFailing.Store(true)
	require.ErrorIs(t, log.Close(), syscall.EIO)
	require.Contains(t, output.String(), syscall.EIO.Error())
}
