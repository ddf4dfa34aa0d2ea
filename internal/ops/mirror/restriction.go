package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/remotepolicy"
)

var errPublishedByPolicy = errors.New("the destination's bucket policy publishes the copy of a deleted object until " +
	"--delete-delay ends; enable versioning there, so that a delete marker can hide it")

// restrictStaleCopy removes a public ACL from the copy of a private or deleted object that could not be made equal.
// That must not wait for an upload or for tags, which the destination may refuse for ever.
func (s *keySync) restrictStaleCopy(ctx context.Context) error {
	if s.isStaleCopyPrivate {
		return nil
	}
	isPublic, _, err := s.destination.readACL(ctx, s.getTarget())
	if isPublic {
		// A foreign store may have answered for another key's object.
		if isPublic, err = s.findDeletedCopy(ctx); isPublic && err == nil {
			err = s.updateCopy(ctx, &model.Object{}, updateACL)
		}
	}
	s.isStaleCopyPrivate = err == nil || getErrorCode(err) == string(model.CodeNoSuchKey)
	return err
}

// restrictDelayedCopy makes the copy of a deleted object private. If the destination's policy publishes it whatever its
// ACL, a delete marker hides it at once, and the result is outcomeEqual. The destination still has the version then.
// Without versioning, hideCopy keeps it.
func (s *keySync) restrictDelayedCopy(ctx context.Context) (outcome, error) {
	if exists, err := s.findDeletedCopy(ctx); !exists || err != nil {
		return outcomeDeletionDelayed, err
	}
	aclErr := s.resetDelayedACL(ctx)
	if isPublished, err := s.destination.isPublishedByPolicy(ctx, s.getTarget()); !isPublished || err != nil {
		return outcomeDeletionDelayed, errors.Join(aclErr, err)
	}
	status, err := s.destination.readVersioning(ctx, s.getTarget().bucket)
	if ignoreRefusal(err) != nil {
		return outcomeDeletionDelayed, errors.Join(errPublishedByPolicy, err)
	}
	if status != types.BucketVersioningStatusEnabled {
		if err := s.hideCopy(ctx); err != nil {
			// The status is dropped, because at a full destination this key must not keep its worker.
			return outcomeDeletionDelayed, fmt.Errorf("%w: move it into an upload: %s", errPublishedByPolicy,
				formatWithoutURL(err))
		}
		return outcomeDeletionDelayed, nil
	}
	if err := s.recordWrite(s.destination.deleteObject(ctx, s.getTarget())); err != nil {
		return outcomeDeletionDelayed, err
	}
	return outcomeEqual, nil
}

// resetDelayedACL needs a copy that exists. The object may have become private just before its deletion, and the source
// no longer has its ACL.
func (s *keySync) resetDelayedACL(ctx context.Context) error {
	// With SkipsACLs, only copies from before that option can be public, and a scan covers those.
	if s.SkipsACLs && !s.mayContinueScan {
		return nil
	}
	isPublic, hasACLs, err := s.destination.readACL(ctx, s.getTarget())
	if err != nil || !hasACLs {
		return err
	}
	// The destination's settings may hide a public grant, so a copy that reads as private is reset too.
	err = s.updateCopy(ctx, &model.Object{}, updateACL)
	if isUnavailableUpdate(err) && (s.delayedAt == 0 || s.mayContinueScan) {
		err = s.updateCopy(ctx, &model.Object{}, updateBySelfCopy)
	}
	if isUnavailableUpdate(err) && !isPublic {
		return nil
	}
	return err
}

// isPublishedByPolicy reports whether the bucket's policy lets any client read target without a signature. If the
// access key may not read the policy, an unsigned request decides.
func (d *destination) isPublishedByPolicy(ctx context.Context, target location) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	policy, err := remotepolicy.Read(ctx, d.client, target.bucket)
	reads := policy.SelectReads(target.bucket, target.key).SelectAnonymous()
	switch {
	case isRefusal(err) && !isOverload(err):
	case err != nil:
		return false, fmt.Errorf("read the policy of the destination bucket %s: %w", target.bucket, err)
	case !reads.MayAllow() || reads.DependsOnRequest():
		return reads.MayAllow(), nil
	}
	_, err = d.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &target.bucket, Key: &target.key},
		func(options *s3.Options) { options.Credentials = nil })
	if status := getStatus(err); status >= http.StatusBadRequest && status <= http.StatusNotFound {
		return false, nil
	}
	return err == nil, err
}

func (d *destination) readVersioning(ctx context.Context, bucket string) (types.BucketVersioningStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := d.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &bucket})
	if err != nil {
		return "", err
	}
	return output.Status, nil
}
