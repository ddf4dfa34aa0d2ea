package upgrade

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// putUnfilteredRules stores rules of which release 0.1.0 alone accepts the first two.
func putUnfilteredRules(t *testing.T, cluster *harness.Cluster) *harness.Bucket {
	const enabled = types.ExpirationStatusEnabled
	expiration := &types.LifecycleExpiration{Days: new(int32(30))}
	abort := &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))}
	bucket := cluster.CreateBucket("rules")
	_, err := bucket.Client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &bucket.Name,
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{ID: new("no filter"), Status: enabled, Expiration: expiration},
			{ID: new("uploads"), Status: enabled, AbortIncompleteMultipartUpload: abort},
			{ID: new("empty filter"), Status: enabled, Filter: &types.LifecycleRuleFilter{},
				Expiration: &types.LifecycleExpiration{Days: new(int32(60))}},
		}},
	})
	require.NoError(t, err)
	return bucket
}

func requireUnfilteredExpiryDisabled(t *testing.T, bucket *harness.Bucket) {
	input := &s3.GetBucketLifecycleConfigurationInput{Bucket: &bucket.Name}
	configuration, err := bucket.Client.GetBucketLifecycleConfiguration(t.Context(), input)
	require.NoError(t, err)
	var statuses []types.ExpirationStatus
	for _, rule := range configuration.Rules {
		statuses = append(statuses, rule.Status)
	}
	require.Equal(t, []types.ExpirationStatus{"Disabled", "Enabled", "Enabled"}, statuses)

	written, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: new("photo")})
	require.NoError(t, err)
	require.Regexp(t, `rule-id="empty`, *written.Expiration)
}
