package gateway_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestChangeOfTagsFollowsALargeWriteInProgress(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket, client := cluster.CreateBucket("photos"), cluster.ConnectMetadata()
	bucket.PutRandomObject(*photoKey, 100)
	resolution, err := client.Resolve(t.Context(), "", bucket.Name, "", model.LatestVersion)
	require.NoError(t, err)
	requester := waitingRequester{time.Now()}
	created, err := client.Commit(t.Context(), indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
		Bucket: resolution.Bucket.ID, Upload: model.Upload{Key: *photoKey, IsInternal: true},
	}})
	require.NoError(t, err)
	time.Sleep(2 * metaclient.MaxUndetectedDelay)

	taggingErrors := make(chan error, 1)
	go func() {
		_, err := bucket.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: &bucket.Name, Key: photoKey,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("album"), Value: new("summer")}}},
		})
		taggingErrors <- err
	}()
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	_, err = client.CommitFor(t.Context(), requester, indexcmd.Command{PutObject: &indexcmd.PutObject{
		Bucket: resolution.Bucket.ID, Object: model.Object{Key: *photoKey}, Upload: created.Upload,
	}})
	require.NoError(t, err)
	require.NoError(t, <-taggingErrors)
	tags, err := bucket.Client.GetObjectTagging(t.Context(),
		&s3.GetObjectTaggingInput{Bucket: &bucket.Name, Key: photoKey})
	require.NoError(t, err)
	require.Len(t, tags.TagSet, 1, "the write has undone the later change of the tags")
}
