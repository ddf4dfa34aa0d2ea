package deletions

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestErasureCheckReportsRemovedTagsOfAnUpload(t *testing.T) {
	c := startSmallCluster(t)
	photos, key := c.CreateBucket("photos"), "photo"
	_, err := photos.Client.PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &photos.Name, Key: &key, Tagging: new("sealed=1")})
	require.NoError(t, err)
	setTags := func(names ...string) time.Time {
		tagging := &types.Tagging{}
		for _, name := range names {
			tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &name, Value: new("1")})
		}
		_, err := photos.Client.PutObjectTagging(t.Context(),
			&s3.PutObjectTaggingInput{Bucket: &photos.Name, Key: &key, Tagging: tagging})
		require.NoError(t, err)
		return markTime()
	}
	setTags("first", "sealed")
	require.NotContains(t, c.ListErasureHolders(setTags("sealed", "second")), "bucket:photos")
	before := setTags("second")
	require.Contains(t, c.ListErasureHolders(before), "bucket:photos")

	_, err = photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: &photos.Name, Key: &key, CopySource: new("photos/photo"), MetadataDirective: "REPLACE",
	})
	require.NoError(t, err)
	require.Contains(t, c.ListErasureHolders(before), "bucket:", "the erasure begins with the copy")
	c.CreateBucket("other")
	require.NotContains(t, c.ListErasureHolders(before, "other"), "bucket:")
	holders := c.ListErasureHolders(before, "--versions-gone=0s")
	require.NotContains(t, holders, "bucket:")
	require.NotContains(t, holders, "bucket:photos")
}
