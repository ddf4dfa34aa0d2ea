package blobstore

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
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
		plan := diskqueue.CommitPlan{MaxBackgroundBytes: maxBatchBytes}
		batch := queue.popBatch(&plan, 0, &requestList{})
		require.Len(t, batch.requests, 1)
		if batch.requests[0].IsBackground {
			backgroundCount++
		}
	}
	require.Equal(t, 3, backgroundCount)
}

func TestBatchKeepsTheBlobsOfARunTogether(t *testing.T) {
	t.Parallel()
	var queue commitQueue
	for _, run := range []byte{1, 2, 1, 2} {
		blob := Blob{Ref: model.BlobRef{ID: model.BlobID{7: run}}, Data: make([]byte, minDirectBytes)}
		require.NoError(t, queue.push(writeRequest{blob: blob}))
	}
	var runs []uint32
	for _, request := range queue.popBatch(&diskqueue.CommitPlan{}, 0, &requestList{}).requests {
		runs = append(runs, request.blob.Ref.ID.GetRun())
	}
	require.Equal(t, []uint32{1, 1, 2, 2}, runs)
}

func TestEarlyCopyCountsOnlyAfterTheFsyncOfItsCommit(t *testing.T) {
	t.Parallel()
	for _, syncErr := range []error{nil, syscall.EIO} {
		fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, segment.RecordSuffix) {
				return syncErr
			}
			return nil
		}))
		store := openStore(t, Options{FS: fs, Directory: t.TempDir(), ManualCommit: true})
		blob, results := newBlobGenerator(1).generateBlob(minDirectBytes), make(chan error, 1)
		store.PutWithOptions(blob, WriteOptions{IsBackground: true}, func(err error) { results <- err })
		// The commit would be due in an hour, but the closed queue ends the wait.
		store.queue.close()
		commit, plan := store.waitUntilCommitIsDue(time.Now().Add(time.Hour))
		require.Len(t, commit.written.requests, 1)
		require.Empty(t, results)
		require.Zero(t, store.GetUsage().Blobs)

		store.finishCommit(commit, plan, 0)
		if syncErr == nil {
			require.NoError(t, <-results)
			requireStored(t, store, blob)
		} else {
			require.Error(t, <-results)
			require.Zero(t, store.GetUsage().Blobs)
		}
	}
}

func TestEarlyWriteOfASlotIsAcknowledgedOnlyAfterTheFsync(t *testing.T) {
	t.Parallel()
	for _, syncErr := range []error{nil, syscall.EIO} {
		disk := &faultyDevice{base: vfs.Default}
		options := Options{FS: disk.wrap(), Directory: t.TempDir(), ManualCommit: true, Queue: diskqueue.New()}
		store, generator, results := openStore(t, options), newBlobGenerator(1), make(chan error, 2)
		blobs := []Blob{generator.generateBlob(minDirectBytes), generator.generateBlob(100)}
		slotEnd, commit := time.Now().Add(time.Hour), store.beginCommit()
		store.PutWithOptions(blobs[0], WriteOptions{SlotEnd: slotEnd}, func(err error) { results <- err })
		store.writeClientsEarly(commit)
		require.Len(t, commit.written.requests, 1)
		require.False(t, commit.hasBackgroundWrites())
		require.Empty(t, results)
		require.Zero(t, store.GetUsage().Blobs)

		later := WriteOptions{SlotEnd: slotEnd.Add(time.Hour)}
		store.PutWithOptions(blobs[1], later, func(err error) { results <- err })
		require.Equal(t, slotEnd, store.queue.slotEnd, "the early write keeps its slot")
		disk.failRequests(errorfs.OpFileSyncData, syncErr)
		store.queue.endEarlyWrites()
		store.finishCommit(commit, diskqueue.CommitPlan{}, 0)
		store.CommitQueuedWrites()
		for range blobs {
			require.Equal(t, syncErr == nil, <-results == nil)
		}
		if syncErr == nil {
			requireStored(t, store, blobs...)
		}
	}
}

func TestCommitOfASlotLeavesTheWritesOfTheNextSlot(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir(), ManualCommit: true, Queue: diskqueue.New()})
	generator, results := newBlobGenerator(1), make(chan error, 4)
	now := time.Now()
	nextEnd := now.Add(time.Hour)
	var blobs []Blob
	// The second write has overtaken the last one of the first slot, and so joins its commit.
	for _, slotEnd := range []time.Time{now, nextEnd, now, nextEnd} {
		blobs = append(blobs, generator.generateBlob(minDirectBytes))
		store.PutWithOptions(blobs[len(blobs)-1], WriteOptions{SlotEnd: slotEnd}, func(err error) { results <- err })
	}
	store.finishCommit(store.beginCommit(), diskqueue.CommitPlan{EndsSlot: true, MaxDuration: time.Hour}, 0)
	require.Len(t, results, 3)
	require.Equal(t, nextEnd, store.queue.slotEnd)
	store.CommitQueuedWrites()
	for range blobs {
		require.NoError(t, <-results)
	}
	requireStored(t, store, blobs...)
}

func TestBatchesShareOneFsyncAndAFailedOneSparesTheEarlierOnes(t *testing.T) {
	t.Parallel()
	var store *Store
	var blobs []Blob
	var codes []model.Code
	generator, syncCount := newBlobGenerator(1), 0
	queueBlob := func() {
		blobs = append(blobs, moveBlobData(store, generator.generateBlob(minDirectBytes), 1))
		store.PutAsync(blobs[len(blobs)-1], func(err error) {
			require.Equal(t, 1, syncCount)
			codes = append(codes, model.CodeOf(err))
		})
	}
	// A blob arrives during each write, and the third write fails.
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.HasSuffix(op.Path, segment.RecordSuffix):
		case op.Kind == errorfs.OpFileSyncData:
			syncCount++
		case op.Kind == errorfs.OpFileWriteAt && len(blobs) == 3:
			return syscall.ENOSPC
		case op.Kind == errorfs.OpFileWriteAt:
			queueBlob()
		}
		return nil
	}))
	options := Options{FS: fs, Directory: t.TempDir(), ManualCommit: true}
	store = openStore(t, options)
	queueBlob()
	store.finishCommit(store.beginCommit(), diskqueue.CommitPlan{MaxDuration: time.Hour}, 0)
	if store.writer.directFile == nil {
		t.Skip("the file system has no direct I/O")
	}
	require.Equal(t, []model.Code{"", "", model.CodeDiskFull}, codes)
	requireStored(t, store, blobs[:2]...)
	require.NoError(t, store.Close())
	options.FS = vfs.Default
	requireStored(t, openStore(t, options), blobs[:2]...)
}
