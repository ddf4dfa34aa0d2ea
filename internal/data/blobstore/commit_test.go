package blobstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

type canceledCaller struct{}

func (canceledCaller) IsCanceled() bool { return true }

func TestWritesWithoutACallerAreDropped(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem(), ManualCommit: true}), newBlobGenerator(1)
	var codes [3]model.Code
	for index, options := range []WriteOptions{
		{Caller: canceledCaller{}}, {Deadline: time.Now().Add(time.Hour)}, {Deadline: time.Now().Add(-time.Second)},
	} {
		store.PutWithOptions(generator.generateBlob(10), options, func(err error) { codes[index] = model.CodeOf(err) })
	}
	store.CommitQueuedWrites()
	require.Equal(t, [3]model.Code{model.CodeOverloaded, "", model.CodeOverloaded}, codes)
	require.EqualValues(t, 1, store.GetUsage().Blobs)
}

func TestClientWritesPrecedeBackgroundWritesAndDoNotStarveThem(t *testing.T) {
	t.Parallel()
	queue, blob := commitQueue{}, Blob{Data: make([]byte, maxBatchBytes*2/3)}
	for index := range 100 {
		require.NoError(t, queue.push(writeRequest{blob: blob, WriteOptions: WriteOptions{IsBackground: index < 50}}))
	}
	backgroundCount := 0
	for range 24 {
		batch, _ := queue.popBatch(maxBatchBytes)
		require.Len(t, batch.requests, 1)
		if batch.requests[0].IsBackground {
			backgroundCount++
		}
	}
	require.Equal(t, 3, backgroundCount)
}
