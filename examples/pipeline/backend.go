package main

import (
	"context"
	"fmt"
	"regexp"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	ststypes "github.com/aws/aws-sdk-go-v2/service/sts/types"
)

// bucketPolicy publishes the renditions of public photos. No original is public, because it may hold a GPS position.
const bucketPolicy = `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
	"Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/renditions/public/*"}]}`

// sessionPolicy confines a phone to the prefix of the user %s.
const sessionPolicy = `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow",
	"Action": ["s3:PutObject", "s3:GetObject", "s3:DeleteObject"], "Resource": "arn:aws:s3:::photos/users/%s/*"}]}`

// userPattern admits no character that has a meaning in JSON, in a policy or in a key.
var userPattern = regexp.MustCompile(`^[a-z0-9]{2,32}$`)

// createBucket creates the bucket, and sends the changes of its originals to destinationARN.
func createBucket(ctx context.Context, owner *s3.Client, destinationARN string) error {
	if _, err := owner.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)}); err != nil {
		return err
	}
	_, err := owner.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: new(bucket), Policy: new(bucketPolicy)})
	if err != nil {
		return err
	}
	_, err = owner.PutBucketNotificationConfiguration(ctx, &s3.PutBucketNotificationConfigurationInput{
		Bucket: new(bucket),
		NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{{
			QueueArn: &destinationARN,
			Events:   []types.Event{"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:LifecycleExpiration:*"},
			Filter: &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{
				FilterRules: []types.FilterRule{{Name: types.FilterRuleNamePrefix, Value: new("users/")}},
			}},
		}}},
	})
	return err
}

// issueCredentials returns what the backend sends to the phone of a user who has logged in.
func issueCredentials(ctx context.Context, backend *sts.Client, user string) (*ststypes.Credentials, error) {
	if !userPattern.MatchString(user) {
		return nil, fmt.Errorf("the user name %q does not match %s", user, userPattern)
	}
	output, err := backend.AssumeRole(ctx, &sts.AssumeRoleInput{
		RoleArn: new("arn:aws:iam::000000000000:role/phone"), RoleSessionName: &user,
		DurationSeconds: new(int32(900)), Policy: new(fmt.Sprintf(sessionPolicy, user)),
	})
	if err != nil {
		return nil, err
	}
	return output.Credentials, nil
}
