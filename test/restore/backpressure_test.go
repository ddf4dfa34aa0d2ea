package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/test/harness"
)

// These tests send the largest batches into the smallest log, whose tail files have a quarter of minLogBytes.
const (
	minLogBytes              = 16 << 20
	maxKeyBytes, maxKeyCount = 1024, 1000
	largestBatchesPerLog     = minLogBytes / (maxKeyBytes * maxKeyCount)
)

// deleteAbsentKeys sends the largest DeleteObjects. Its keys are random, so no compression shrinks the entries.
func deleteAbsentKeys(ctx context.Context, bucket *harness.Bucket) error {
	batch := &types.Delete{Quiet: new(true)}
	for range maxKeyCount {
		var key string
		for len(key) < maxKeyBytes {
			key += rand.Text()
		}
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new(key[:maxKeyBytes])})
	}
	output, err := bucket.Client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &bucket.Name, Delete: batch})
	if err == nil && len(output.Errors) > 0 {
		err = errors.New(*output.Errors[0].Code)
	}
	return err
}

func (c *recoverableCluster) sendLargestBatches(bucket *harness.Bucket, batchCount int) {
	for range batchCount {
		harness.WaitUntil(c.t, func() error { return deleteAbsentKeys(c.t.Context(), bucket) })
	}
}

// With one of three data nodes down, the other two store frames, but no partition takes a segment.
func TestLargeBatchesWaitForASegment(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: minLogBytes})
	bucket := c.CreateBucket("unversioned")
	c.Kill("data-3")
	var err error
	for batchCount := 0; err == nil; batchCount++ {
		require.Less(t, batchCount, largestBatchesPerLog/4, "the acknowledged entries exceed the tail files")
		err = deleteAbsentKeys(t.Context(), bucket)
	}
	acknowledgedIndex := c.readStoredIndex()
	c.WipeMetadata()
	c.Start("data-3")
	require.NoError(t, c.checkRestorability(acknowledgedIndex))

	c.Run("restore")
	c.sendLargestBatches(bucket, 4)
}

func TestConcurrentLargeBatchesLeaveNoGap(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 4, LogBytes: minLogBytes})
	bucket := c.CreateBucket("unversioned")
	var clients errgroup.Group
	clients.SetLimit(6)
	for range 2 * largestBatchesPerLog {
		clients.Go(func() error {
			_ = deleteAbsentKeys(t.Context(), bucket) // A busy machine may refuse some keys.
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	acknowledgedIndex := c.commitChange()
	c.WipeMetadata()
	require.NoError(t, c.checkRestorability(acknowledgedIndex))
}

func TestFullClusterTakesMoreDeletesThanItsTailFilesHold(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, LogBytes: minLogBytes,
		Arguments: map[string][]string{"data": {"--capacity=4MiB"}},
	})
	bucket, objectCount := c.CreateBucket("unversioned"), 0
	harness.WaitUntil(t, func() error {
		for bucket.PutObject(t.Context(), fmt.Sprint(objectCount), make([]byte, 500_000)) == nil {
			objectCount++
		}
		if count := c.GetStatus().Partitions.Writable; count > 0 {
			return fmt.Errorf("%d partitions are writable", count)
		}
		return nil
	})
	c.sendLargestBatches(bucket, largestBatchesPerLog)
	for index := range objectCount {
		harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), fmt.Sprint(index)) })
	}
	// The segments alone exceed the capacity, so this also needs a checkpoint.
	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "later", make([]byte, 100_000)) })
	acknowledgedIndex := c.commitChange()
	c.WipeMetadata()
	require.NoError(t, c.checkRestorability(acknowledgedIndex))
}
