package salvage

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
)

// repairVersions gives each version of key that lacks a blob the bytes of a copy with the same content. It runs after
// the uploads of key have been salvaged, and ignores their identities, times and receipts: those depend on the
// sequence of earlier restores, and a version without bytes would be dropped. handled are the uploads of that step.
// A client's upload counts as a copy too: a copy of an object onto itself releases the former blobs.
func (s *salvager) repairVersions(ctx context.Context, bucket, key string, pieces []*piece, handled []*upload) error {
	copies := slices.DeleteFunc(listLostUploads(pieces, s.report.Lineage), func(found *upload) bool {
		return found.last == nil ||
			(found.failure != "" && !found.last.IsSalvageCopy && found.last.ResealedVersion == 0)
	})
	if len(copies) == 0 {
		return nil
	}
	slices.SortStableFunc(copies, func(a, b *upload) int { return cmp.Compare(b.countCopies(), a.countCopies()) })
	for _, bucketName := range copies[0].listRelatedBuckets(bucket) {
		versions, err := s.buckets.listVersions(ctx, bucketName, key)
		if err != nil {
			return err
		}
		for _, version := range versions {
			isHandled := func(found *upload) bool { return slices.Contains(found.matchedVersions, version.Version) }
			if slices.ContainsFunc(handled, isHandled) {
				continue
			}
			if isMissing, err := s.records.hasMissingBlob(version.Blobs); err != nil {
				return err
			} else if isMissing {
				s.repairVersion(ctx, bucketName, version, copies)
			}
		}
	}
	return nil
}

// repairVersion uses the first of copies that has the content of version, if any.
func (s *salvager) repairVersion(ctx context.Context, bucketName string, version *model.Object, copies []*upload) {
	var failure error
	for _, found := range copies {
		// A copy of a multipart object can have another ETag.
		if found.getSize() != version.Size || (version.PartCount == 0 && !found.hasETag(version.FormatETag())) {
			continue
		}
		isEqual, err := s.hasContentOf(ctx, found, version)
		if isEqual {
			s.repeatReencryption(ctx, found, bucketName, version)
			return
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil {
		s.recordFailure(bucketName, version.Key, failure)
	}
}

// listRelatedBuckets returns the buckets among which salvage and CopyBack move an object whose blobs have the label
// bucket.
func (u *upload) listRelatedBuckets(bucket string) []string {
	original := bucket
	if u.belongsToSalvageBucket(bucket) {
		if strings.HasPrefix(bucket, fragmentBucketPrefix) {
			return []string{bucket}
		}
		_, original, _ = strings.Cut(bucket, "-")
		if formatBucketName(objectBucketPrefix, findHeader(u.last.Summary, bucketHeader)) == bucket {
			original = findHeader(u.last.Summary, bucketHeader) // The label may be shortened.
		}
	}
	names := []string{
		bucket, original,
		formatBucketName(objectBucketPrefix, original), formatBucketName(replacedBucketPrefix, original),
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
