package disks_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/test/harness"
)

var (
	writeCount  = flag.Int64("writes", 3000, "successful writes in TestWritesThroughCrashesLeaveNoGarbage")
	crashCount  = flag.Int64("crashes", 6, "killed processes in TestWritesThroughCrashesLeaveNoGarbage")
	writerCount = flag.Int("writers", 16, "concurrent clients in TestWritesThroughCrashesLeaveNoGarbage")
)

// diskUseMargin covers the directories, identity files and the unfilled end of the last segments.
const diskUseMargin = 1 << 20

func TestDeleteWhileAReplicaIsDownHoldsThroughRestarts(t *testing.T) {
	cluster := startCluster(t, 3)
	dataNodes, initialDiskUse := cluster.ListNames(harness.RoleData), measureDiskUse(t, cluster)
	bucket := cluster.CreateBucket("photos")
	small, large := bucket.PutRandomObjects("small", 50, 20_000), bucket.PutRandomObjects("large", 4, 1<<20)
	cluster.Kill("data-1")
	deleteObjects(t, bucket, small)
	deleteObjects(t, bucket, large)
	_, err := bucket.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	bucket = cluster.CreateBucket("photos")
	waitForCopyCount(t, cluster, 0, "data-2", "data-3")

	for _, name := range cluster.ListNames(harness.RoleData, harness.RoleMeta) {
		cluster.Kill(name)
		cluster.Start(name)
		cluster.WaitForReadiness(name)
	}
	requireAbsent(t, bucket, small)
	listing, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Empty(t, listing.Contents)
	waitForCopyCount(t, cluster, 0, dataNodes...)
	waitForDiskUse(t, cluster, initialDiskUse+diskUseMargin)
}

// The paused data node holds the upload between its first copies and its commit.
func TestGatewayPausedPastTheGracePeriodCommitsNoCollectedBlob(t *testing.T) {
	cluster := startCluster(t, 3)
	dataNodes, bucket := cluster.ListNames(harness.RoleData), cluster.CreateBucket("photos")
	content := bucket.PutRandomObject("first", 5000)
	cluster.Pause("data-1")
	outcome := make(chan error, 1)
	go func() { outcome <- bucket.PutObject(t.Context(), "second", content) }()
	harness.WaitUntil(t, func() error {
		// The node's bytes would include those of the recovery log.
		if cluster.ReadMetric("data-2", "photostore_data_blobs") < 2 {
			return errors.New("the second upload has not reached data-2")
		}
		return nil
	})
	cluster.Pause("gateway-1")
	cluster.Resume("data-1")
	waitForCopyCount(t, cluster, replicaCount, dataNodes...)
	require.Positive(t, cluster.ReadMetric("data-2", "photostore_collected_blobs_total"))

	cluster.Resume("gateway-1")
	if err := <-outcome; err == nil {
		bucket.RequireObject("second", content)
	} else {
		requireAbsent(t, bucket, map[string][]byte{"second": content})
	}
	cluster.WaitForCleanFsck("--deep")
}

func TestWritesThroughCrashesLeaveNoGarbage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{GCGrace: 2 * shortGrace})
	dataNodes, initialDiskUse := cluster.ListNames(harness.RoleData), measureDiskUse(t, cluster)
	load := cluster.StartLoad(harness.LoadOptions{Concurrency: *writerCount, Mix: "put:1", Sizes: "512B", Retries: 8})
	random, start := rand.New(rand.NewPCG(1, 2)), time.Now()
	for index := range *crashCount {
		candidates := [][]string{
			cluster.ListNames(harness.RoleGateway), dataNodes, {cluster.GetStatus().Leader},
		}[index%3]
		name := candidates[random.IntN(len(candidates))]
		cluster.Kill(name)
		load.WaitForRequests(*writeCount / *crashCount / 2)
		cluster.Start(name)
		cluster.WaitForReadiness(name)
		load.WaitForRequests(*writeCount / *crashCount / 2)
	}
	summary := load.Stop().Summarize()
	t.Logf("%d writes succeeded and %d failed in %v", summary.Succeeded, summary.Failed, time.Since(start))
	load.ReadBack()

	bucket := cluster.OpenBucket("load", "gateway-1")
	objectCount := cluster.WaitForCleanFsck("--deep").Objects
	waitForCopyCount(t, cluster, objectCount*replicaCount, dataNodes...)
	t.Logf("%d objects have exactly %d copies each, in %d bytes", objectCount, replicaCount, measureDiskUse(t, cluster))

	emptyBucket(t, bucket)
	start = time.Now()
	waitForCopyCount(t, cluster, 0, dataNodes...)
	waitForDiskUse(t, cluster, initialDiskUse+diskUseMargin)
	t.Logf("%v after the last delete the disks hold %d bytes; at first they held %d",
		time.Since(start), measureDiskUse(t, cluster), initialDiskUse)
}

// emptyBucket retries like a real client, since a saturated machine may commit 4,000 deletes only after the deadline.
func emptyBucket(t *testing.T, bucket *harness.Bucket) {
	var deletes errgroup.Group
	deletes.SetLimit(4)
	for pages := s3.NewListObjectsV2Paginator(bucket.Client,
		&s3.ListObjectsV2Input{Bucket: &bucket.Name}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		request := &types.Delete{Quiet: aws.Bool(true)}
		for _, object := range page.Contents {
			request.Objects = append(request.Objects, types.ObjectIdentifier{Key: object.Key})
		}
		deletes.Go(func() error {
			output, err := bucket.Client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
				Bucket: &bucket.Name, Delete: request,
			}, func(options *s3.Options) { options.Retryer = retry.AddWithMaxAttempts(retry.NewStandard(), 10) })
			if err == nil {
				assert.Empty(t, output.Errors)
			}
			return err
		})
	}
	require.NoError(t, deletes.Wait())
}
