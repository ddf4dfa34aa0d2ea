package blobstore

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestReusedStagingBufferHoldsTheLargestRecordAndLeaksNoBytes(t *testing.T) {
	store, generator := openStore(t, Options{Directory: t.TempDir()}), newBlobGenerator(0)
	largest := generator.generateBlob(model.MaxBlobSize)
	largest.Descriptor = bytes.Repeat([]byte{1}, model.MaxDescriptorSize)
	require.NoError(t, putBlob(store, largest))
	smaller := putBlobs(t, store, generator, 1, minDirectBytes)[0]
	requireStored(t, store, largest, smaller)

	last, _ := store.catalog.findEntry(smaller.Ref.ID)
	content, err := os.ReadFile(store.directory.getPath(last.segment.formatFileName(segmentSuffix)))
	require.NoError(t, err)
	require.Empty(t, bytes.Trim(content[last.getEndOffset():], "\x00"), "the padding has bytes of an earlier write")
}
