package formats

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestReencryptionSealsEveryVersionOfFormat1(t *testing.T) {
	cluster := startUpgradedCluster(t)
	require.Contains(t, cluster.Run("data-key", "reencrypt", "--dry-run"), "none")
	require.NotContains(t, cluster.Run("data-key", "reencrypt"), "none")
	bucket := cluster.OpenBucket(versionedBucket, "gateway-1")
	for _, version := range harness.ListVersions(t, bucket) {
		head, err := bucket.Client.HeadObject(t.Context(),
			&s3.HeadObjectInput{Bucket: &bucket.Name, Key: version.Key, VersionId: version.VersionId})
		require.NoError(t, err)
		require.Equal(t, types.ServerSideEncryptionAes256, head.ServerSideEncryption)
	}
	checkContent(t, cluster)
}
