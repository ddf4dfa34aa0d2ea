package gateway_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The second gateway authorizes each upload from its cache, which the first has just outdated.
func TestUploadFollowsAChangeThroughAnotherGateway(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{}), t.Context()
	admin, uploader := cluster.NewS3Client("gateway-1"), cluster.NewS3Client("gateway-2")
	for round := range 20 {
		name, content := fmt.Sprintf("photos-%d", round), bytes.Repeat([]byte{byte(round)}, 1+round*5000)
		putObject := func() (*s3.PutObjectOutput, error) {
			return uploader.PutObject(ctx, &s3.PutObjectInput{
				Bucket: &name, Key: new("key"), Body: bytes.NewReader(content),
			})
		}
		fillCache := func() {
			_, err := uploader.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &name})
			require.NoError(t, err)
		}
		deleteBucket := func() {
			_, err := admin.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &name})
			require.NoError(t, err)
		}

		cluster.CreateBucket(name)
		fillCache()
		deleteBucket()
		_, err := putObject()
		require.Equal(t, "NoSuchBucket", harness.GetErrorCode(err))

		cluster.CreateBucket(name)
		fillCache()
		deleteBucket()
		bucket := cluster.CreateBucket(name)
		_, err = putObject()
		require.NoError(t, err)
		bucket.RequireObject("key", content)

		_, err = admin.PutPublicAccessBlock(ctx, &s3.PutPublicAccessBlockInput{
			Bucket: &name, PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{
				BlockPublicAcls: new(true),
			},
		})
		require.NoError(t, err)
		_, err = uploader.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &name, Key: new("key"), Body: bytes.NewReader([]byte("public")),
			ACL: types.ObjectCannedACLPublicRead,
		})
		require.Equal(t, "AccessDenied", harness.GetErrorCode(err))
		bucket.RequireObject("key", content)
	}
}
