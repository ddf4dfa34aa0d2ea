package objects

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

func (c *testCluster) collectBlobs(object *model.Object) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, blob := range object.Blobs {
		delete(c.blobs, blob.ID)
	}
}

// buildManifestWithSmallBlobs returns version with other blobs of the same data, as a multipart upload has them.
func buildManifestWithSmallBlobs(t *testing.T, store *Store, version *model.Object, data []byte) *model.Object {
	manifest := *version
	manifest.Blobs, manifest.Seals = nil, nil
	for part := range slices.Chunk(data, 5<<20) {
		stored, err := store.Put(t.Context(), PutRequest{
			Requester: metaclient.NoRequester, Bucket: store.index.(*testCluster).bucket, Key: "part",
			Payload: Payload{Reader: bytes.NewReader(part), Size: int64(len(part))},
		})
		require.NoError(t, err)
		manifest.Blobs = append(manifest.Blobs, stored.Blobs...)
		manifest.Seals = append(manifest.Seals, stored.Seals...)
	}
	return &manifest
}

func TestReaderContinuesInTheNewBlobsOfItsVersion(t *testing.T) {
	const offset = 100
	data := generateBytes(5 * model.MaxContentSize)
	expected := data[offset : len(data)-offset]
	for _, isMultipart := range []bool{false, true} {
		store, cluster := newTestStore(t)
		version := putBytes(t, store, data)
		if isMultipart {
			version = buildManifestWithSmallBlobs(t, store, version, data)
		}
		reader, err := store.OpenReader(t.Context(), version, offset, int64(len(expected)))
		require.NoError(t, err)
		reader.FollowRewrites("photos")
		if !isMultipart {
			require.NoError(t, store.ReplaceBlobs(t.Context(), cluster.bucket, version, bytes.NewReader(data)))
		}
		cluster.collectBlobs(version)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.NoError(t, reader.Close())
		require.Zero(t, store.memory.GetUtilization())
	}
}

func TestReaderNeverContinuesInAnotherVersion(t *testing.T) {
	data := generateBytes(5 * model.MaxContentSize)
	store, cluster := newTestStore(t)
	version := putBytes(t, store, data)
	reader, err := store.OpenReader(t.Context(), version, 0, version.Size)
	require.NoError(t, err)
	defer reader.Close()
	reader.FollowRewrites("photos")
	putBytes(t, store, data)
	cluster.collectBlobs(version)
	_, err = io.ReadAll(reader)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
}
