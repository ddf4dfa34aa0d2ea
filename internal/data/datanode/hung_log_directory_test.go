package datanode

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/hungfs"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
)

// openLogs makes the steps of Run that use the log directory, and returns the failure of either log.
func openLogs(t *testing.T, fileSystem vfs.FS, directory string) (closeLogs func(), failure, _ error) {
	config := &Config{FS: fileSystem, Directory: "/data", Log: LogConfig{Directory: directory}}
	n := &node{logger: slog.New(slog.DiscardHandler), queue: diskqueue.New()}
	var err error
	n.store, err = blobstore.Open(blobstore.Options{FS: fileSystem, Directory: config.Directory})
	require.NoError(t, err)
	closeTail, err := n.openTail(config)
	if err != nil {
		return func() { require.NoError(t, n.store.Close()) }, nil, err
	}
	n.openUploadLog(config)
	if failure = n.tail.file.Load().GetStatus().Failure; failure == nil && directory != "" {
		failure = n.store.GetUploadLogStatus().Failure
	}
	return func() {
		require.NoError(t, n.store.Close())
		require.NoError(t, closeTail())
	}, failure, nil
}

// startWithHungSSD starts a node whose SSD hangs from its request number hungRequest on. It reports whether the start
// has reached that request.
func startWithHungSSD(t *testing.T, directory string, hungRequest int32) (isReached bool) {
	files := vfs.NewMem()
	closeLogs, _, err := openLogs(t, files, "/ssd")
	require.NoError(t, err)
	closeLogs()

	var requestCount atomic.Int32
	gate := make(chan struct{})
	closeLogs, failure, err := openLogs(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/ssd") && requestCount.Add(1) >= hungRequest {
			<-gate
		}
		return nil
	})), directory)
	switch isReached = failure != nil || err != nil; {
	case directory == "":
		isReached = requestCount.Load() >= hungRequest
		if err != nil {
			require.ErrorIs(t, err, hungfs.ErrHung, "a move that was interrupted stops the start")
		}
	case isReached:
		require.NoError(t, err)
		require.ErrorContains(t, failure, hungfs.ErrHung.Error())
	}
	close(gate)
	synctest.Wait()
	closeLogs()

	closeLogs, failure, err = openLogs(t, files, directory)
	require.NoError(t, err)
	require.NoError(t, failure, "the next start uses the SSD again")
	closeLogs()
	return isReached
}

func TestStartEndsWhicheverRequestToTheSSDHangs(t *testing.T) {
	for _, directory := range []string{"/ssd", ""} {
		hungRequest := int32(0)
		for isReached := true; isReached; {
			hungRequest++
			synctest.Test(t, func(t *testing.T) { isReached = startWithHungSSD(t, directory, hungRequest) })
		}
		require.Greater(t, hungRequest, int32(10))
	}
}
