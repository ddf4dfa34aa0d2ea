package upgrade

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestErasureCheckFindsATagRemovedBeforeFormat4(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_3_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_3_0 to the binary of release 0.3.0")
	}
	t.Parallel()
	cluster, key := startOldCluster(t, oldBinary), new("photo")
	var client *s3.Client
	for _, name := range []string{"rewritten", "unchanged", "untagged"} {
		client = cluster.CreateBucket(name).Client
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &name, Key: key, Body: strings.NewReader("content"), Tagging: new("sealed=1"),
			Metadata: map[string]string{"owner": "secret"},
		})
		require.NoError(t, err)
	}
	_, err := client.DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: new("untagged"), Key: key})
	require.NoError(t, err)
	_, err = client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: new("rewritten"), Key: key, CopySource: new("rewritten/photo"), MetadataDirective: "REPLACE",
	})
	require.NoError(t, err)
	unchanged := cluster.OpenBucket("unchanged", "gateway-1")
	unchanged.PutRandomObject("empty", 0)
	unchanged.PutRandomObject("large", 9<<20)
	upload, err := client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &unchanged.Name, Key: new("multipart"), Tagging: new("sealed=1")})
	require.NoError(t, err)
	part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		Body: strings.NewReader("content"),
	})
	require.NoError(t, err)
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}},
		},
	})
	require.NoError(t, err)
	removedBefore := time.Now()
	oldFormatHolders := cluster.ListErasureHolders(removedBefore)
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)
	cluster.WaitUntilSettled()

	listBuckets := func(before time.Time, arguments ...string) string {
		return strings.Join(slices.DeleteFunc(cluster.ListErasureHolders(before, arguments...),
			func(holder string) bool { return !strings.HasPrefix(holder, "bucket:") }), " ")
	}
	require.Equal(t, "bucket:rewritten bucket:untagged", listBuckets(removedBefore, "--versions-gone=0s"))
	require.Equal(t, "bucket:", listBuckets(removedBefore, "unchanged"), "format 3 may have released other blobs")
	require.Contains(t, oldFormatHolders, "format:")
	upgradedBefore, holders := time.Now(), cluster.ListErasureHolders(removedBefore)
	require.NotContains(t, holders, "format:")
	require.NotContains(t, holders, "replaced_disk:unknown")
	require.Empty(t, listBuckets(upgradedBefore, "unchanged"))

	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("untagged"), Key: key})
	require.NoError(t, err)
	require.Equal(t, "bucket:", listBuckets(upgradedBefore, "untagged"), "the erasure begins with the delete")

	dataNodes := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNodes...)
	require.Equal(t, "bucket:unchanged", listBuckets(upgradedBefore, "unchanged"), "no descriptor is readable")
	cluster.Start(dataNodes...)
	cluster.WaitUntilSettled()
	cluster.Run("data-key", "rotate", "--now")
	cluster.Run("data-key", "reencrypt")
	require.Empty(t, listBuckets(removedBefore, "--versions-gone=0s"))
}

func TestErasureCheckIgnoresATagAddedBeforeFormat4(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_3_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_3_0 to the binary of release 0.3.0")
	}
	t.Parallel()
	cluster, key := startOldCluster(t, oldBinary), new("photo")
	uploadTags := map[*harness.Bucket]*string{
		cluster.CreateBucket("added"): nil, cluster.CreateBucket("sealed"): new("state=pending"),
		cluster.CreateVersionedBucket("versioned"): nil, // The index keeps its former tags.
	}
	for bucket, tagging := range uploadTags {
		_, err := bucket.Client.PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: &bucket.Name, Key: key, Body: strings.NewReader("content"), Tagging: tagging})
		require.NoError(t, err)
		_, err = bucket.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: &bucket.Name, Key: key,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: new("pending")}}},
		})
		require.NoError(t, err)
	}
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)
	cluster.WaitUntilSettled()
	for bucket := range uploadTags {
		_, err := bucket.Client.DeleteObjectTagging(t.Context(),
			&s3.DeleteObjectTaggingInput{Bucket: &bucket.Name, Key: key})
		require.NoError(t, err)
	}
	time.Sleep(10 * time.Millisecond) // The index has times in milliseconds.
	holders := cluster.ListErasureHolders(time.Now(), "--versions-gone=0s")
	require.Subset(t, holders, []string{"bucket:sealed", "bucket:versioned"})
	require.NotContains(t, holders, "bucket:added")
}
