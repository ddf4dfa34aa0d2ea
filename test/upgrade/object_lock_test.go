package upgrade

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// requireNoLockOrQuota checks that a cluster below format 6 refuses what its index would ignore.
func requireNoLockOrQuota(t *testing.T, cluster *harness.Cluster, bucket *harness.Bucket) {
	_, err := bucket.Client.CreateBucket(t.Context(),
		&s3.CreateBucketInput{Bucket: new("locked"), ObjectLockEnabledForBucket: new(true)})
	require.ErrorContains(t, err, "upgrade")
	_, err = bucket.Client.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: &bucket.Name, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: "Enabled"},
	})
	require.ErrorContains(t, err, "upgrade")
	require.Contains(t, cluster.TryRun("bucket", "quota", bucket.Name, "--objects", "1").Stderr, "need format 6")
}
