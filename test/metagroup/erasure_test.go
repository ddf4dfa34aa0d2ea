package metagroup

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

func TestDeletedKeysAndMetadataLeaveEveryMembersFiles(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	key, caption, tag := rand.Text(), rand.Text(), rand.Text()
	_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: &key, Body: strings.NewReader("content"),
		Metadata: map[string]string{"caption": caption}, Tagging: new("person=" + tag),
	})
	require.NoError(t, err)
	kept := bucket.PutRandomObjects("kept", 20, 1000)
	require.NoError(t, bucket.DeleteObject(t.Context(), key))

	members := cluster.ListNames(harness.RoleMeta)
	cluster.Terminate(members...)
	require.NotEmpty(t, cluster.FindBytes(members[0], []byte(caption)))
	cluster.SetArguments(string(harness.RoleMeta), "--erasure-interval=1s")
	cluster.Start(members...)
	cluster.WaitForReadiness(members...)
	appliedAt := time.Now()
	for _, name := range members {
		harness.WaitUntil(t, func() error {
			if erasedUntil := cluster.ReadMetric(name,
				"photostore_index_erased_until_seconds"); erasedUntil <= float64(appliedAt.Unix()) {
				return fmt.Errorf("%s has erased until %.0f, expected after %d", name, erasedUntil, appliedAt.Unix())
			}
			return nil
		})
	}
	bucket.RequireObjects(kept)
	cluster.Run("member", "verify")
	cluster.Kill(members...)
	for _, name := range members {
		for _, text := range []string{key, caption, tag} {
			require.Empty(t, cluster.FindBytes(name, []byte(text)), name)
		}
	}
	cluster.StartAll()
	bucket.RequireObjects(kept)
}

// waitForErasurePasses returns the member's passes once count of them have ended after the call.
func waitForErasurePasses(t *testing.T, cluster *harness.Cluster, name string, count int) (passes []wire.ErasurePass) {
	transport, startedAt := cluster.ConnectMetadata().GetTransport(), time.Now().UnixMilli()
	harness.WaitUntil(t, func() error {
		listed, err := wire.MethodListErasurePasses.Call(t.Context(), transport, cluster.GetNode(name).Address,
			&rpc.Empty{})
		if err != nil {
			return err
		}
		if passes = *listed; len(passes) < count || passes[len(passes)-count].EndedAt <= startedAt {
			return fmt.Errorf("the passes are %v, expected %d after %d", passes, count, startedAt)
		}
		return nil
	})
	return passes
}

func TestMemberReportsNoErasureThatItsFilesLack(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		DataNodeCount: 3, GatewayCount: 1, Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	cluster.Terminate("meta-3")
	require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
	deletedAt := time.Now().UnixMilli()
	// These passes truncate the logs, so meta-3 will need a snapshot.
	waitForErasurePasses(t, cluster, "meta-1", 3)
	waitForErasurePasses(t, cluster, "meta-2", 3)
	cluster.Kill("meta-1", "meta-2")
	cluster.Start("meta-3")
	passes := waitForErasurePasses(t, cluster, "meta-3", 3)
	require.LessOrEqual(t, passes[len(passes)-1].ErasedUntil, deletedAt, "the member has not applied the delete")

	restartedAt := time.Now().UnixMilli()
	cluster.Start("meta-1", "meta-2")
	cluster.WaitForReadiness("meta-3")
	passes = waitForErasurePasses(t, cluster, "meta-3", 1)
	require.Greater(t, passes[0].EndedAt, restartedAt, "a pass before the snapshot says nothing about its files")
}

func TestErasureCoversTheCheckpointOfAnAbandonedBackup(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1,
		Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	bucket, key := cluster.CreateBucket("photos"), rand.Text()
	bucket.PutRandomObject(key, 100)
	_, err := wire.MethodOpenCheckpoint.Call(t.Context(), cluster.ConnectMetadata().GetTransport(),
		cluster.GetNode("meta-1").Address, &wire.OpenCheckpointRequest{})
	require.NoError(t, err)
	require.NoError(t, bucket.DeleteObject(t.Context(), key))
	deletedAt := float64(time.Now().Unix())
	harness.WaitUntil(t, func() error {
		if until := cluster.ReadMetric("meta-1", "photostore_index_erased_until_seconds"); until <= deletedAt {
			return fmt.Errorf("the member has erased until %.0f, expected after %.0f", until, deletedAt)
		}
		return nil
	})
	require.Empty(t, harness.ListFilesContaining(t, key, cluster.Dev.GetNodeDirectory("meta-1")))
}

// The log entry that removes the record of a completed upload has its key. Deleting the bucket makes that entry due.
func TestErasureCoversTheExpiryOfACompletedUpload(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, GCGrace: 4 * time.Second,
		Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	bucket, key := cluster.CreateBucket("photos"), rand.Text()
	upload, err := bucket.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &bucket.Name, Key: &key})
	require.NoError(t, err)
	part, err := bucket.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &bucket.Name, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		Body: strings.NewReader("content"),
	})
	require.NoError(t, err)
	parts := []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}
	_, err = bucket.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &bucket.Name, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
	require.NoError(t, bucket.DeleteObject(t.Context(), key))
	deletedAt := float64(time.Now().Unix())
	waitForErasurePasses(t, cluster, "meta-1", 3)
	_, err = bucket.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	harness.WaitUntil(t, func() error {
		if until := cluster.ReadMetric("meta-1", "photostore_index_erased_until_seconds"); until <= deletedAt {
			return fmt.Errorf("the member has erased until %.0f, expected after %.0f", until, deletedAt)
		}
		return nil
	})
	require.Empty(t, harness.ListFilesContaining(t, key, cluster.Dev.GetNodeDirectory("meta-1")))
}
