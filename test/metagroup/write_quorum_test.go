package metagroup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// waitForLogNodes waits until the recovery log has moved to count log nodes.
func waitForLogNodes(t *testing.T, cluster *harness.Cluster, count int) {
	t.Helper()
	cluster.WaitForLogNodes(count)
	cluster.CreateBucket("after-the-change")
}

// waitForRefusal waits until the leader has noticed the loss of its write quorum. It changes no object.
func waitForRefusal(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.WaitForState("data-3", "down")
	result := cluster.TryRun("key", "create", "refused", "--read", "*")
	require.Contains(t, result.Stderr, "the recovery log cannot store changes")
}

// One of three data nodes is no write quorum. Neither a restart of the gateway nor a failover ends the reads.
func TestReadsContinueWithoutAWriteQuorum(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	cluster.Kill("data-2", "data-3")
	waitForRefusal(t, cluster)
	err := bucket.DeleteObject(t.Context(), "photo")
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)

	leader, _ := splitMetadataNodes(cluster)
	cluster.Kill(leader, "gateway-1")
	cluster.Start("gateway-1")
	waitUntilReadable(t, bucket, "photo")
	listing, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Len(t, listing.Contents, 1)
	require.NotContains(t, cluster.Run("key", "list"), "refused")

	cluster.Start("data-2")
	harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), "photo") })
}

// Nine log nodes in three racks need two nodes outside any one rack.
func TestThreeNodesInTwoRacksTakeWritesOnlyAfterTheRepairDelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 9, RackCount: 3, GatewayCount: 1, PartitionCount: 16,
		RepairDelay: 30 * time.Second,
	})
	waitForLogNodes(t, cluster, 9)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	require.Equal(t, cluster.GetNode("data-1").Rack, cluster.GetNode("data-4").Rack)
	cluster.Kill("data-3", "data-5", "data-6", "data-7", "data-8", "data-9")
	cluster.WaitForState("data-3", "down")
	err := bucket.DeleteObject(t.Context(), "photo")
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)

	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "new", []byte("content")) })
	bucket.RequireObject("new", []byte("content"))
	_, err = bucket.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("photo")})
	require.NoError(t, err, "the refused DELETE has no effect")
}

// The DELETE is applied, but a loss of the metadata disks would take it back. No reader may see it.
func TestUnstoredDeleteIsNotVisible(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	bucket.PutRandomObject("other", 100)
	cluster.Pause("data-2", "data-3")
	err := bucket.DeleteObject(t.Context(), "deleted")
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
	_, err = bucket.GetObject(t.Context(), "deleted")
	require.NotEqual(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
	listing, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.True(t, err != nil || len(listing.Contents) == 2, "a listing shows the DELETE")
	waitUntilReadable(t, bucket, "other")
	_, err = bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name, Prefix: new("o")})
	require.NoError(t, err)
}

// The two empty disks prove that the former ones are gone, so the log moves to them without an operator.
func TestLogContinuesAfterTwoOfThreeDisksAreReplaced(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 3, 100)
	cluster.Wipe("data-2")
	cluster.Wipe("data-3")
	cluster.Start("data-2", "data-3")
	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "new", []byte("content")) })
	cluster.WaitUntilSettled()
	cluster.KillAll()
	cluster.Start("meta-1", "gateway-1", "data-2", "data-3")
	waitUntilReadable(t, bucket, "new")
	bucket.RequireObjects(objects)
}

// The group has run all the time, so it knows that it has lost nothing.
func TestOperatorMovesTheLogOffLostNodes(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	cluster.Kill("data-2", "data-3")
	waitForRefusal(t, cluster)
	cluster.Run("member", "confirm")
	harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), "photo") })
	require.True(t, cluster.GetStatus().Settings.CollectionEnabled)
}

func TestDeleteIsNotAcknowledgedWithoutLogNodes(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNames...)
	err := bucket.DeleteObject(t.Context(), "deleted")
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)

	cluster.Start(dataNames...)
	cluster.WaitUntilSettled()
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
}

func TestDeleteWaitsForSlowLogNodes(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	const syncDelay = 1100 * time.Millisecond
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	for _, name := range cluster.ListNames(harness.RoleData) {
		defer cluster.TamperWithSyncs(name, fmt.Sprintf("delay_enter=%dms", syncDelay.Milliseconds()))()
	}
	// The deletes are quick until the tracers have attached. Each of them must succeed.
	slowCount := 0
	harness.WaitUntil(t, func() error {
		startedAt := time.Now()
		require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
		if time.Since(startedAt) >= syncDelay {
			slowCount++
		}
		if slowCount < 3 {
			return fmt.Errorf("%d deletes have waited for a slow sync, expected 3", slowCount)
		}
		return nil
	})
}

func TestCollectionIsTurnedOffWhileAllDataNodesAreDown(t *testing.T) {
	cluster := startForkCluster(t, 1)
	cluster.Kill(cluster.ListNames(harness.RoleData)...)
	result := cluster.TryRun("collection", "off")
	require.NotZero(t, result.ExitCode, "a restore would lose the change, so it must not be acknowledged")
	require.Contains(t, result.Stderr, "a restore of the index loses it")
	require.Regexp(t, `"collection_enabled":\s*false`, cluster.Run("status", "--json"))
}

func TestCollectionIsTurnedOffWhileTheRestartedGroupWaits(t *testing.T) {
	cluster := startForkCluster(t, 1)
	dataNodes, members := cluster.ListNames(harness.RoleData), cluster.ListNames(harness.RoleMeta)
	cluster.Kill(dataNodes...)
	cluster.Kill(members...)
	// A sole voter then leads later than a gateway's request would wait.
	cluster.StartAfterShellCommand("sleep 2", members...)
	require.Contains(t, cluster.TryRun("collection", "off").Stderr, "the change is pending")
	cluster.Start(dataNodes...)
	cluster.WaitUntilSettled()
	require.Regexp(t, `"collection_enabled":\s*false`, cluster.Run("status", "--json"))
}

// A gateway that finds the upload completed cannot tell whether that commit was stored.
func TestRepeatedCompletionIsNotAcknowledgedWithoutLogNodes(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket, key := cluster.CreateBucket("photos"), new("photo")
	upload, err := bucket.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &bucket.Name, Key: key})
	require.NoError(t, err)
	part, err := bucket.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &bucket.Name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		Body: strings.NewReader("content"),
	})
	require.NoError(t, err)
	completeUpload := func() error {
		parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}
		_, err := bucket.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: &bucket.Name, Key: key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		return err
	}
	require.NoError(t, completeUpload())
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNames...)
	err = completeUpload()
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)

	cluster.Start(dataNames...)
	cluster.WaitUntilSettled()
	require.NoError(t, completeUpload())
}
