package upgrade

import (
	"encoding/json"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

// requireSelfCopyKeepsBlobs checks that a copy which replaces the headers of a large object moves no bytes.
func requireSelfCopyKeepsBlobs(t *testing.T, cluster *harness.Cluster) {
	bucket := cluster.CreateBucket("videos")
	content := bucket.PutRandomObject("video", multiBlobSize)
	locateVideo := func() (location fsck.Location) {
		output := cluster.Run("object", "locate", "--json", bucket.Name, "video")
		require.NoError(t, json.Unmarshal([]byte(output), &location))
		return location
	}
	before := locateVideo()
	_, err := bucket.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: &bucket.Name, Key: new("video"), CopySource: new(bucket.Name + "/video"),
		MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("video/mp4"),
	})
	require.NoError(t, err)
	require.Equal(t, before.Blobs[0].ID, locateVideo().Blobs[0].ID)
	bucket.RequireObject("video", content)
}
