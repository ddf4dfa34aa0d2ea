package blobstore

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestDiskWithoutFreeInodesIsFullAndNamesTheCause(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	isExhausted, generator := false, newBlobGenerator(1)
	store := openStore(t, Options{
		FS: vfs.NewMem(), ManualCommit: true, Logger: slog.New(slog.NewTextHandler(&log, nil)),
		isOutOfInodes: func(vfs.File) bool { return isExhausted },
	})
	isExhausted = true
	require.NoError(t, store.CheckDisk())
	require.True(t, store.GetUsage().Full)
	err := putBlob(store, generator.generateBlob(100))
	requireCode(t, model.CodeDiskFull, err)
	require.ErrorContains(t, err, "no free inodes")
	require.Contains(t, log.String(), "no free inodes")

	isExhausted = false
	require.NoError(t, store.CheckDisk())
	require.NoError(t, putBlob(store, generator.generateBlob(100)))
}
