package mirror

import (
	"context"
	"fmt"
	"iter"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/model"
)

// mayDestroyVersion reports whether an overwrite or a delete of the tasks may have destroyed a version in source.
func (s *keySync) mayDestroyVersion(source *model.Bucket) bool {
	return source == nil || source.Versioning != model.VersioningEnabled ||
		!s.isFirstCopy && source.VersionedAt != 0 && source.VersionedAt >= s.overwrittenAfter
}

// restrictNoncurrentCopies makes the key's noncurrent versions at the destination private. The mirror cannot tell which
// of them copies the version that the source has hidden, and a former download has revealed their IDs.
//
// After a plain overwrite it stops at the first private version, since the earlier overwrites have covered the rest.
func (s *keySync) restrictNoncurrentCopies(ctx context.Context) error {
	stored, _ := s.queue.getState()
	// A hold postpones what only a comparison suggests, because the scan after it repeats that.
	isNeeded := s.hasHidingTask || stored.HoldReason == "" && (s.mayHideVersion || s.mayReplaceVersion)
	if !isNeeded || s.SkipsACLs {
		return nil
	}
	ctx, target := s.guardWrites(ctx, s.name.Bucket, stored), s.getTarget()
	if !s.mayHideVersion {
		if mayHaveVersions, err := s.destination.mayHaveVersions(ctx, target.bucket); !mayHaveVersions {
			return err
		}
	}
	return s.destination.restrictVersions(ctx, target, s.mayHideVersion || s.mayBeEqual)
}

// restrictDeletedKeys is a page of phaseDeletedKeys. It covers the keys behind a delete marker, which no other phase
// lists. It needs no task, because the mirror never makes a noncurrent version current.
func (m *mirror) restrictDeletedKeys(ctx context.Context, name, after string) (next keyPage, _ error) {
	stored, _ := m.queue.getState()
	if stored.HoldReason != "" || m.SkipsACLs {
		return next, nil
	}
	bucket := m.Buckets[name]
	input := &s3.ListObjectVersionsInput{Bucket: &bucket, EncodingType: types.EncodingTypeUrl}
	if after != "" {
		input.KeyMarker = &after
	}
	listCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	page, err := m.destination.client.ListObjectVersions(listCtx, input)
	if err != nil {
		return next, ignoreRefusal(err)
	}
	group, ctx := errgroup.WithContext(m.guardWrites(ctx, name, stored))
	group.SetLimit(max(1, m.Concurrency/backgroundDivisor))
	for _, marker := range page.DeleteMarkers {
		if target := (location{bucket, decodeListedKey(marker.Key, page.EncodingType)}); aws.ToBool(marker.IsLatest) {
			group.Go(func() error { return ignoreRefusal(m.destination.restrictVersions(ctx, target, true)) })
		}
	}
	if key := decodeListedKey(page.NextKeyMarker, page.EncodingType); aws.ToBool(page.IsTruncated) && key != after {
		next.nextKey = key
	}
	return next, group.Wait()
}

// ignoreRefusal returns nil if the store lacks the operation, or the access key has no right to it.
func ignoreRefusal(err error) error {
	if isRefusal(err) && !isOverload(err) {
		return nil
	}
	return err
}

// restrictVersions stops at the first private version, unless visitsAll is set.
func (d *destination) restrictVersions(ctx context.Context, target location, visitsAll bool) error {
	for version, err := range d.listNoncurrentVersions(ctx, target) {
		if err != nil {
			return ignoreRefusal(err)
		}
		wasPublic, err := d.restrictVersion(ctx, target, version)
		if err != nil || !wasPublic && !visitsAll {
			return err
		}
	}
	return nil
}

// mayHaveVersions asks once for each bucket. If versioning begins later, recordVersionID notices that.
func (d *destination) mayHaveVersions(ctx context.Context, bucket string) (bool, error) {
	hasVersions, isKnown := d.versionedBuckets.Load(bucket)
	if !isKnown {
		status, err := d.readVersioning(ctx, bucket)
		if ignoreRefusal(err) != nil {
			return false, err
		}
		hasVersions, _ = d.versionedBuckets.LoadOrStore(bucket, status != "")
	}
	return hasVersions.(bool), nil
}

// recordVersionID takes each response of the destination.
func recordVersionID(ctx context.Context, response *http.Response) {
	s, isForKey := ctx.Value(keySyncKey{}).(*keySync)
	if id := response.Header.Get("X-Amz-Version-Id"); isForKey && id != "" && id != "null" {
		s.destination.versionedBuckets.Store(s.getTarget().bucket, true)
	}
}

// listNoncurrentVersions yields the newest version first. An error ends the sequence.
func (d *destination) listNoncurrentVersions(ctx context.Context, target location) iter.Seq2[*string, error] {
	const pageSize = 20 // The prefix also selects longer keys, which follow.
	return func(yield func(*string, error) bool) {
		input := &s3.ListObjectVersionsInput{
			Bucket: &target.bucket, Prefix: &target.key, MaxKeys: new(int32(pageSize)),
			EncodingType: types.EncodingTypeUrl,
		}
		for {
			pageCtx, cancel := context.WithTimeout(ctx, requestTimeout)
			page, err := d.client.ListObjectVersions(pageCtx, input)
			if cancel(); err != nil {
				yield(nil, err)
				return
			}
			for _, version := range page.Versions {
				isNoncurrent := !aws.ToBool(version.IsLatest) && isListedKey(version.Key, page.EncodingType, target)
				if isNoncurrent && !yield(version.VersionId, nil) {
					return
				}
			}
			if !aws.ToBool(page.IsTruncated) || !isListedKey(page.NextKeyMarker, page.EncodingType, target) ||
				aws.ToString(page.NextVersionIdMarker) == aws.ToString(input.VersionIdMarker) {
				return
			}
			input.KeyMarker, input.VersionIdMarker = &target.key, page.NextVersionIdMarker
		}
	}
}

func (d *destination) restrictVersion(ctx context.Context, target location, version *string) (wasPublic bool, _ error) {
	wasPublic, _, err := d.readVersionACL(ctx, target, version)
	if wasPublic {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_, err = d.client.PutObjectAcl(ctx, &s3.PutObjectAclInput{
			Bucket: &target.bucket, Key: &target.key, VersionId: version, ACL: types.ObjectCannedACLPrivate,
		})
	}
	// The version has expired meanwhile. MinIO has no ACLs, ignores the version ID, and answers for the delete marker.
	if code := getErrorCode(err); code == string(model.CodeNoSuchVersion) || code == string(model.CodeNoSuchKey) {
		return wasPublic, nil
	}
	if getStatus(err) == http.StatusForbidden {
		err = fmt.Errorf("make a noncurrent copy private, which needs s3:GetObjectVersionAcl and "+
			"s3:PutObjectVersionAcl: %w", err)
	}
	return wasPublic, err
}
