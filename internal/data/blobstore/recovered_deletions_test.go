package blobstore

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// failDeletionSyncs returns fs with EIO for every fsync of a deletion file.
func failDeletionSyncs(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, segment.DeletionSuffix) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestSyncCoversTheUnsyncedDeletionsOfThePreviousProcess(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	store := openStore(t, Options{FS: failDeletionSyncs(disk)})
	id := putBlobs(t, store, newBlobGenerator(1), 2, 100)[0].Ref.ID
	store.sealSegment(store.catalog.ActiveSegment)
	require.NoError(t, store.Delete(id))
	require.Error(t, store.Close())

	store = openStore(t, Options{FS: disk})
	require.NoError(t, store.Delete(id))
	require.NoError(t, store.Sync())

	store = openStore(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	requireCode(t, model.CodeBlobMissing, store.Verify(id))
}

func TestCompactionDeallocatesNoRecordBeforeItsRecoveredDeletionIsDurable(t *testing.T) {
	t.Parallel()
	options := Options{FS: failDeletionSyncs(vfs.Default), Directory: t.TempDir()}
	store := openStore(t, options)
	blobs := putBlobs(t, store, newBlobGenerator(1), 20, 30_000)
	store.sealSegment(store.catalog.ActiveSegment)
	deleteBlobs(t, store, blobs[:10])
	require.Error(t, store.Close())

	options.CapacityBytes = 1
	store = openStore(t, options)
	require.True(t, store.GetUsage().Full)
	_, err := store.CompactStep()
	require.NoError(t, err)
	_, compactionErr := store.CompactStep()
	content, err := store.directory.readFile(segment.Number(1).FormatFileName(segment.RecordSuffix), nil)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, blobs[5].Data), "a power loss would leave an entry for a hole")
	requireCode(t, model.CodeUnavailable, compactionErr)
}
