package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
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

// restrictNoncurrentCopies makes the key's noncurrent versions at the destination private. The mirror cannot tell which
// of them copies the version that the source has hidden, and a former download has revealed their IDs.
func (s *keySync) restrictNoncurrentCopies(ctx context.Context) error {
	stored, _ := s.queue.getState()
	if stored.HoldReason != "" || s.SkipsACLs {
		return nil
	}
	ctx, target := s.guardWrites(ctx, s.name.Bucket, stored), s.getTarget()
	versions, err := s.destination.listNoncurrentVersions(ctx, target)
	if isRefusal(err) && !isOverload(err) {
		return nil // The store has no versions, or the access key has no right to them.
	}
	for index := 0; index < len(versions) && err == nil; index++ {
		err = s.destination.restrictVersion(ctx, target, versions[index])
	}
	return err
}

func (d *destination) listNoncurrentVersions(ctx context.Context, target location) (versions []*string, _ error) {
	const pageSize = 20 // The prefix also selects longer keys, which follow.
	input := &s3.ListObjectVersionsInput{
		Bucket: &target.bucket, Prefix: &target.key, MaxKeys: new(int32(pageSize)), EncodingType: types.EncodingTypeUrl,
	}
	for {
		pageCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := d.client.ListObjectVersions(pageCtx, input)
		cancel()
		if err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			if !aws.ToBool(version.IsLatest) && isListedKey(version.Key, page.EncodingType, target) {
				versions = append(versions, version.VersionId)
			}
		}
		if !aws.ToBool(page.IsTruncated) || !isListedKey(page.NextKeyMarker, page.EncodingType, target) ||
			aws.ToString(page.NextVersionIdMarker) == aws.ToString(input.VersionIdMarker) {
			return versions, nil
		}
		input.KeyMarker, input.VersionIdMarker = &target.key, page.NextVersionIdMarker
	}
}

func (d *destination) restrictVersion(ctx context.Context, target location, version *string) error {
	isPublic, _, err := d.readVersionACL(ctx, target, version)
	if isPublic {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_, err = d.client.PutObjectAcl(ctx, &s3.PutObjectAclInput{
			Bucket: &target.bucket, Key: &target.key, VersionId: version, ACL: types.ObjectCannedACLPrivate,
		})
	}
	// The version has expired meanwhile. MinIO has no ACLs, ignores the version ID, and answers for the delete marker.
	if code := getErrorCode(err); code == string(model.CodeNoSuchVersion) || code == string(model.CodeNoSuchKey) {
		return nil
	}
	return err
}

// restrictDelayedCopy makes the copy of a deleted object private. If the destination's policy publishes it whatever its
// ACL, a delete marker hides it at once, and the result is outcomeEqual. The destination still has the version then.
func (s *keySync) restrictDelayedCopy(ctx context.Context) (outcome, error) {
	if exists, err := s.findDeletedCopy(ctx); !exists || err != nil {
		return outcomeDeletionDelayed, err
	}
	aclErr := s.resetDelayedACL(ctx)
	if isPublished, err := s.destination.isPublishedByPolicy(ctx, s.getTarget()); !isPublished || err != nil {
		return outcomeDeletionDelayed, errors.Join(aclErr, err)
	}
	if hasVersioning, err := s.destination.hasVersioning(ctx, s.getTarget().bucket); !hasVersioning {
		return outcomeDeletionDelayed, errors.Join(errPublishedByPolicy, err)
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

func (d *destination) hasVersioning(ctx context.Context, bucket string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := d.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &bucket})
	return err == nil && output.Status == types.BucketVersioningStatusEnabled, err
}
