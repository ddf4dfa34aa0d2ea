package migration

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// mayHaveLocks is false only if the store says that the bucket has no Object Lock.
func (r *Remote) mayHaveLocks(ctx context.Context) bool {
	output, err := r.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: &r.bucket})
	if err != nil {
		return !hasStatus(err, http.StatusNotFound, http.StatusNotImplemented)
	}
	return output.ObjectLockConfiguration != nil && output.ObjectLockConfiguration.ObjectLockEnabled != ""
}

// compareLocks describes a protection that only the source has, or returns an empty string. No listing shows a change
// of a lock, so the result must not be cached.
func (c *checker) compareLocks(ctx context.Context, key string) (reason string, err error) {
	if !c.maySourceHaveLocks() {
		return "", nil
	}
	source, err := c.Source.readLock(ctx, key)
	if err != nil {
		return "", err
	}
	retainUntil := aws.ToTime(source.ObjectLockRetainUntilDate).Truncate(time.Second)
	hasHold, hasRetention := source.ObjectLockLegalHoldStatus == types.ObjectLockLegalHoldStatusOn,
		retainUntil.After(time.Now())
	if !hasHold && !hasRetention {
		return "", nil
	}
	target, err := c.Target.readLock(ctx, key)
	switch {
	case err != nil:
		return "", err
	case hasHold && target.ObjectLockLegalHoldStatus != types.ObjectLockLegalHoldStatusOn:
		return "only the source has a legal hold", nil
	case hasRetention && (aws.ToTime(target.ObjectLockRetainUntilDate).Before(retainUntil) ||
		target.ObjectLockMode != source.ObjectLockMode && target.ObjectLockMode != types.ObjectLockModeCompliance):
		return fmt.Sprintf("only the source has a %s retention until %s",
			source.ObjectLockMode, retainUntil.UTC().Format(time.RFC3339)), nil
	}
	return "", nil
}

func (r *Remote) readLock(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
	output, err := r.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &r.bucket, Key: new(r.prefix + key)})
	if hasStatus(err, http.StatusNotFound) {
		return nil, errChanged
	} else if err != nil {
		return nil, fmt.Errorf("read the lock of %q of %s: %w", key, r.path, err)
	}
	return output, nil
}
