package gateway_test

import (
	"bufio"
	"crypto/md5"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// Invariant I6 protects only the requests that were sent after a client can have given up.
func TestMutationThatCanUndoNothingIsNotRefused(t *testing.T) {
	t.Parallel()
	const delay = metaclient.MaxUndetectedDelay + 50*time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 2})
	bucket := cluster.CreateBucket("photos")
	otherBucket := cluster.OpenBucket(bucket.Name, "gateway-2")
	resolution, err := cluster.ConnectMetadata().Resolve(t.Context(), "", bucket.Name, "", model.LatestVersion)
	require.NoError(t, err)
	commitPut := func(client *metaclient.Client, key string, requester waitingRequester) error {
		_, err := client.CommitFor(t.Context(), requester, indexcmd.Command{
			PutObject: &indexcmd.PutObject{Bucket: resolution.Bucket.ID, Object: model.Object{Key: key}},
		})
		return err
	}

	t.Run("after the client's own write through another gateway", func(t *testing.T) {
		request := presignRequest(t, bucket, http.MethodDelete, "sequential")
		otherBucket.PutRandomObject("warm-up", 100)
		cluster.Pause("gateway-1")
		otherBucket.PutRandomObject("sequential", 100)
		connection := sendWithoutReading(t, request, "")
		time.Sleep(delay)
		cluster.Resume("gateway-1")
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, statusLine, "204")
	})
	t.Run("after an older request that was committed late", func(t *testing.T) {
		older, newer := waitingRequester{time.Now()}, waitingRequester{time.Now()}
		time.Sleep(delay)
		require.NoError(t, commitPut(cluster.ConnectMetadata(), "copy", older))
		require.NoError(t, commitPut(cluster.ConnectMetadata(), "copy", newer))

		otherBucket.PutRandomObject("copy", 100)
		require.ErrorContains(t, commitPut(cluster.ConnectMetadata(), "copy", newer), "would undo a newer one")
	})
	t.Run("after a change of the bucket's settings", func(t *testing.T) {
		requester := waitingRequester{time.Now()}
		time.Sleep(delay)
		_, err := bucket.Client.DeleteBucketTagging(t.Context(), &s3.DeleteBucketTaggingInput{Bucket: &bucket.Name})
		require.NoError(t, err)
		require.NoError(t, commitPut(cluster.ConnectMetadata(), "video", requester))
	})
	t.Run("CreateBucket beside DeleteBucket", func(t *testing.T) {
		for index := range 100 {
			name := new(fmt.Sprint("bucket-", index))
			require.NoError(t, createBucket(t.Context(), bucket.Client, name))
			var requests errgroup.Group
			requests.Go(func() error { return createBucket(t.Context(), bucket.Client, name) })
			requests.Go(func() error { return deleteBucket(t.Context(), otherBucket.Client, name) })
			require.NoError(t, requests.Wait())
		}
	})
}

func TestOvertakenLargePutTakesEffectBeforeTheLaterWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket, client := cluster.CreateBucket("photos"), cluster.ConnectMetadata()
	resolution, err := client.Resolve(t.Context(), "", bucket.Name, "", model.LatestVersion)
	require.NoError(t, err)
	countVersions := func(key string) int {
		page, err := bucket.Client.ListObjectVersions(t.Context(),
			&s3.ListObjectVersionsInput{Bucket: &bucket.Name, Prefix: &key})
		require.NoError(t, err)
		return len(page.Versions)
	}
	commitOvertakenPut := func(key string, isListed bool) error {
		created, err := client.Commit(t.Context(), indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
			Bucket: resolution.Bucket.ID, Upload: model.Upload{Key: key, IsInternal: true},
		}})
		require.NoError(t, err)
		requester := waitingRequester{time.Now()}
		time.Sleep(2 * metaclient.MaxUndetectedDelay)
		defer bucket.RequireObject(key, bucket.PutRandomObject(key, 100))
		if key == "counted" {
			cluster.Run("bucket", "list")
		} else if isListed {
			require.Equal(t, 1, countVersions(key))
		}
		_, err = client.CommitFor(t.Context(), requester, indexcmd.Command{PutObject: &indexcmd.PutObject{
			Bucket: resolution.Bucket.ID, Object: model.Object{Key: key}, Upload: created.Upload,
		}})
		return err
	}

	require.NoError(t, commitOvertakenPut("unversioned", true))
	require.NoError(t, buildVersioning("Enabled")(t.Context(), bucket.Client, &bucket.Name))
	require.NoError(t, commitOvertakenPut("versioned", false))
	require.Equal(t, 2, countVersions("versioned"))

	// Promise P2: the listing has shown that nothing precedes the later version.
	require.ErrorContains(t, commitOvertakenPut("listed", true), "would undo a newer one")
	require.Equal(t, 1, countVersions("listed"))
	require.ErrorContains(t, commitOvertakenPut("counted", true), "would undo a newer one")
}

func TestLargePutTakesEffectBeforeAChangeOfTagsUnlessItWasRead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3, GatewayCount: 1})
	bucket, client := cluster.CreateBucket("photos"), cluster.ConnectMetadata()
	resolution, err := client.Resolve(t.Context(), "", bucket.Name, "", model.LatestVersion)
	require.NoError(t, err)
	for key, read := range map[string]func(key string, content []byte){
		"unread": nil, "downloaded": bucket.RequireObject,
		"listed": func(key string, _ []byte) {
			_, err := bucket.Client.ListObjectsV2(t.Context(),
				&s3.ListObjectsV2Input{Bucket: &bucket.Name, Prefix: &key})
			require.NoError(t, err)
		},
	} {
		content := bucket.PutRandomObject(key, 100)
		created, err := client.Commit(t.Context(), indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
			Bucket: resolution.Bucket.ID, Upload: model.Upload{Key: key, IsInternal: true},
		}})
		require.NoError(t, err)
		requester := waitingRequester{time.Now()}
		time.Sleep(2 * metaclient.MaxUndetectedDelay)
		tags := []types.Tag{{Key: new("scanned"), Value: new("yes")}}
		_, err = bucket.Client.PutObjectTagging(t.Context(),
			&s3.PutObjectTaggingInput{Bucket: &bucket.Name, Key: &key, Tagging: &types.Tagging{TagSet: tags}})
		require.NoError(t, err)
		if read != nil {
			read(key, content)
		}
		_, err = client.CommitFor(t.Context(), requester, indexcmd.Command{PutObject: &indexcmd.PutObject{
			Bucket: resolution.Bucket.ID, Object: model.Object{Key: key, MD5: md5.Sum(nil)}, Upload: created.Upload,
		}})
		if read == nil {
			require.NoError(t, err)
			content = []byte{}
		} else {
			require.ErrorContains(t, err, "would undo a newer one", key)
		}
		bucket.RequireObject(key, content)
		tagging, err := bucket.Client.GetObjectTagging(t.Context(),
			&s3.GetObjectTaggingInput{Bucket: &bucket.Name, Key: &key})
		require.NoError(t, err)
		require.Equal(t, tags, tagging.TagSet)
	}
}
