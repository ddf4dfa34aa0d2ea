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
	copies := listRepairSources(pieces, s.report.Lineage)
	if len(copies) == 0 {
		return nil
	}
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

// listRepairSources returns the uploads that may give a version its bytes, those on the most disks first.
func listRepairSources(pieces []*piece, lineage model.Lineage) []*upload {
	copies := slices.DeleteFunc(listLostUploads(pieces, lineage), func(found *upload) bool {
		return found.last == nil ||
			(found.failure != "" && !found.last.IsSalvageCopy && found.last.ResealedVersion == 0)
	})
	slices.SortStableFunc(copies, func(a, b *upload) int { return cmp.Compare(b.countCopies(), a.countCopies()) })
	return copies
}

// repairVersion uses the first of copies that has the content of version, if any.
func (s *salvager) repairVersion(ctx context.Context, bucketName string, version *model.Object, copies []*upload) {
	if source, failure := s.findRepairSource(ctx, version, copies); source != nil {
		s.repeatReencryption(ctx, source, bucketName, version)
	} else if failure != nil {
		s.recordFailure(bucketName, version.Key, failure)
	}
}

// findRepairSource returns the first of copies that has the content of version, or else the first error of a read.
func (s *salvager) findRepairSource(ctx context.Context, version *model.Object, copies []*upload) (*upload, error) {
	var failure error
	for _, found := range copies {
		// A copy of a multipart object can have another ETag.
		if found.getSize() != version.Size || (version.PartCount == 0 && !found.hasETag(version.FormatETag())) {
			continue
		}
		isEqual, err := s.hasContentOf(ctx, found, version)
		if isEqual {
			return found, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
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
	return listBucketNames(bucket, original)
}

// listBucketNames returns bucket, original and the buckets for the copies of original, each once.
func listBucketNames(bucket, original string) []string {
	names := []string{
		bucket, original,
		formatBucketName(objectBucketPrefix, original), formatBucketName(replacedBucketPrefix, original),
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
