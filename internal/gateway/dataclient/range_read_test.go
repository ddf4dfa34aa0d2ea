package dataclient

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// countingKeySource has one key.
type countingKeySource struct {
	key       model.DataKey
	callCount int
}

func (s *countingKeySource) GetKey(context.Context, model.DataKeyID) (*model.DataKey, error) {
	s.callCount++
	return &s.key, nil
}

// The fake nodes check no CRC, so only the tags can reveal the damage.
func TestSealedRangesAreVerifiedByTheirTagsAndCachedOpen(t *testing.T) {
	cluster, keys := startFakeCluster(t, 3), &countingKeySource{key: model.GenerateDataKey()}
	client := New(Config{Maps: cluster, Transport: cluster.transport, Keys: keys})
	content := strings.Repeat("0123456789", 20_000)
	blob, blobSeal, sealed := writeSealedText(t, cluster, client, &keys.key, content)
	requireRange := func(client *Client, offset, length int) {
		extent, err := client.ReadBlob(t.Context(), blob, blobSeal, offset, length, false)
		require.NoError(t, err)
		defer extent.Release()
		require.Equal(t, content[offset:][:length], string(extent.Bytes))
	}

	damaged := slices.Clone(sealed)
	damaged[70_000] ^= 1
	for intactID := range cluster.nodes {
		for _, node := range cluster.nodes {
			node.blobs.Store(blob.ID, damaged)
		}
		requireRange(client, 5, 100)
		_, err := client.ReadBlob(t.Context(), blob, blobSeal, model.BlockContentSize-1, 2, false)
		require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
		cluster.nodes[intactID].blobs.Store(blob.ID, sealed)
		requireRange(client, model.BlockContentSize-1, 2)
	}

	caching := New(Config{Maps: cluster, Transport: cluster.transport, Keys: keys, CacheBytes: 1 << 20})
	requireRange(caching, 0, len(content))
	keys.callCount = 0
	requireRange(caching, 70_000, 100)
	require.Zero(t, keys.callCount, "a cached blob is not opened again")
}

func TestBadTagOutsideTLSIsFollowedByAVerifiedRead(t *testing.T) {
	cluster, keys := startFakeCluster(t, 3), &countingKeySource{key: model.GenerateDataKey()}
	client := New(Config{Maps: cluster, Transport: cluster.transport, Keys: keys})
	content := strings.Repeat("0123456789", 20_000)
	blob, blobSeal, _ := writeSealedText(t, cluster, client, &keys.key, content)
	countVerifiedReads := func() (count int64) {
		extent, err := client.ReadBlob(t.Context(), blob, blobSeal, 0, len(content), false)
		require.NoError(t, err)
		defer extent.Release()
		require.Equal(t, content, string(extent.Bytes))
		for _, node := range cluster.nodes {
			count += node.verifiedReadCount.Swap(0)
		}
		return count
	}
	require.Zero(t, countVerifiedReads())
	for _, node := range cluster.nodes {
		node.hasFaultyLink.Store(true)
	}
	require.Positive(t, countVerifiedReads())
}

func TestUnsealedBlobNeverLeavesTLS(t *testing.T) {
	cluster := startFakeCluster(t, 3)
	for _, node := range cluster.nodes {
		node.hasFaultyLink.Store(true)
	}
	client, content := cluster.newClient(0), strings.Repeat("0123456789", 20_000)
	requireText(t, client, cluster.writeText(t, client, content), 10, content[10:])
}

func writeSealedText(
	t *testing.T, cluster *fakeCluster, client *Client, key *model.DataKey, content string,
) (_ model.BlobRef, _ model.Seal, sealed []byte) {
	cipher := seal.GenerateCipher(key, len(content))
	sealed = cipher.Seal(append(make([]byte, 0, model.ComputeSealedSize(len(content))), content...))
	return cluster.writeText(t, client, string(sealed)), cipher.GetSeal(), sealed
}

func TestExtentHoldsNoMoreThanItsBound(t *testing.T) {
	cluster, keys := startFakeCluster(t, 3), &countingKeySource{key: model.GenerateDataKey()}
	content := strings.Repeat("0123456789", 200_000)
	blob, blobSeal, _ := writeSealedText(t, cluster, cluster.newClient(0), &keys.key, content)
	for _, cacheBytes := range []int64{0, 8 << 20} {
		client := New(Config{Maps: cluster, Transport: cluster.transport, Keys: keys, CacheBytes: cacheBytes})
		for _, length := range []int{len(content), 2, maxCopiedRangeSize, maxCopiedRangeSize + 1} {
			offset := min(model.BlockContentSize-1, len(content)-length)
			extent, err := client.ReadBlob(t.Context(), blob, blobSeal, offset, length, false)
			require.NoError(t, err)
			require.True(t, content[offset:][:length] == string(extent.Bytes))
			// A pooled buffer is up to a quarter larger than its request.
			require.LessOrEqual(t, cap(extent.buffer.Bytes), ComputeExtentBound(length, len(content))*5/4)
			extent.Release()
		}
	}
}
