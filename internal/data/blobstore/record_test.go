package blobstore

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestDescriptorsSurviveCompactionScanAndIndexFile(t *testing.T) {
	t.Parallel()
	fs, generator := vfs.NewCrashableMem(), newBlobGenerator(1)
	store := openStore(t, Options{FS: fs})
	var blobs []Blob
	for _, size := range []int{1, 500, 509, 510, 5000, model.MaxDescriptorSize} {
		blob := generator.generateBlob(100_000)
		blob.Key, blob.Descriptor = strings.Repeat("k", 1017), bytes.Repeat([]byte{byte(size)}, size)
		require.NoError(t, putBlob(store, blob))
		blobs = append(blobs, blob)
	}
	blobs = append(blobs, deleteAllButEvery(t, store, putBlobs(t, store, generator, 50, 50_000), 50)...)
	require.Positive(t, runUntilDone(t, store.reclaimStep))
	requireStored(t, store, blobs...)
	requireStored(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}), blobs...)
	require.NoError(t, store.Close())
	requireStored(t, openStore(t, Options{FS: fs}), blobs...)
}

func TestDirectoryKeepsVersion1UntilTheFirstDescriptor(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem()}), newBlobGenerator(2)
	for index, descriptor := range []string{"", "descriptor"} {
		blob := generator.generateBlob(10)
		blob.Descriptor = []byte(descriptor)
		require.NoError(t, putBlob(store, blob))
		stored, err := store.directory.readIdentity()
		require.NoError(t, err)
		require.Equal(t, index+1, stored.Version)
	}
}
