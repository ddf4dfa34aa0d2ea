package upgrade

import (
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"photostore/test/harness"
)

// tryAccessFeatures uses a Deny, a session and a limit, which a gateway of release 0.5.0 would not enforce.
// It returns the error of each.
func tryAccessFeatures(t *testing.T, cluster *harness.Cluster, bucket *harness.Bucket) []error {
	policy := `{"Statement":{"Effect":"Deny","Principal":"*","Action":"*","Resource":"arn:aws:s3:::` + bucket.Name + `/denied"}}`
	_, policyError := bucket.Client.PutBucketPolicy(t.Context(),
		&s3.PutBucketPolicyInput{Bucket: &bucket.Name, Policy: &policy})
	options := bucket.Client.Options()
	_, sessionError := sts.New(sts.Options{
		BaseEndpoint: options.BaseEndpoint, Region: options.Region, Credentials: options.Credentials,
	}).AssumeRole(t.Context(),
		&sts.AssumeRoleInput{RoleArn: new("arn:aws:iam::1:role/a"), RoleSessionName: new("phone")})
	var limitError error
	result := cluster.TryRun("key", "limit", cluster.GetLayout().AccessKeyID, "--requests", "0")
	if result.ExitCode != 0 {
		limitError = errors.New(result.Stderr)
	}
	return []error{policyError, sessionError, limitError}
}
