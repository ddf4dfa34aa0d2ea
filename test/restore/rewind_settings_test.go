package restore

import (
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRestoreUntilLocksTheCopiesOfDestroyedVersions(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.Run("collection", "off")
	client, ctx, name, end := c.bucket.Client, t.Context(), "evidence", time.Now().Add(time.Hour).Truncate(time.Second)
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name, ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	bucket := c.OpenBucket(name, "gateway-1")
	for _, key := range []string{"hidden", "undone"} {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &name, Key: &key, Body: strings.NewReader(key),
			ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: &end,
		})
		require.NoError(t, err)
		require.NoError(t, bucket.DeleteObject(ctx, key))
	}
	c.Run("undo", name+"/undone", "--deletes-only", "--to=24h")
	until := markTime()
	for _, version := range harness.ListVersions(t, bucket) {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{
			Bucket: &name, Key: version.Key, VersionId: version.VersionId, BypassGovernanceRetention: new(true),
		})
		require.NoError(t, err)
	}
	c.WaitUntilArchived(c.directory)

	c.runRestore(until)
	for key, bucketName := range map[string]string{"hidden": "salvaged-" + name, "undone": name} {
		headers, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucketName, Key: &key})
		require.NoError(t, err)
		require.Equal(t, types.ObjectLockModeGovernance, headers.ObjectLockMode, key)
		require.WithinDuration(t, end, *headers.ObjectLockRetainUntilDate, 0)
	}
}

func TestRestoreUntilReturnsTheDestinationOfAnInventory(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	client, names := c.bucket.Client, []string{"albums", "reports", "videos"}
	for _, name := range names {
		c.CreateBucket(name)
	}
	for _, name := range names {
		_, err := client.PutBucketInventoryConfiguration(t.Context(), &s3.PutBucketInventoryConfigurationInput{
			Bucket: &name, Id: new("daily"), InventoryConfiguration: &types.InventoryConfiguration{
				Id: new("daily"), IsEnabled: new(true), IncludedObjectVersions: "All",
				Schedule: &types.InventorySchedule{Frequency: "Daily"},
				Destination: &types.InventoryDestination{S3BucketDestination: &types.InventoryS3BucketDestination{
					Bucket: new("arn:aws:s3:::reports"), Format: "CSV",
				}},
			},
		})
		require.NoError(t, err)
	}
	until := markTime()
	for _, name := range names {
		_, err := client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &name})
		require.NoError(t, err)
	}
	c.WaitUntilArchived(c.directory)
	require.NotContains(t, c.runRestore(until), "unchanged")
	c.Run("inventory", "run", "--due")
}
