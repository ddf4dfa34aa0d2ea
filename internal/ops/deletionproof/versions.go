package deletionproof

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/salvage"
)

func (c *checker) checkVersions(ctx context.Context) (holders []Holder, err error) {
	var clearedBuckets, revivedBuckets []Holder
	listing, state, err := c.index.Query(ctx, indexquery.Query{ListBuckets: true})
	if err != nil {
		return nil, err
	}
	descriptors, err := c.newDescriptorSearch(ctx)
	if err != nil {
		return nil, err
	}
	var resets []model.ClockReset
	if state.Format >= model.Format5 {
		result, _, err := c.index.Query(ctx, indexquery.Query{Clock: true})
		if err != nil {
			return nil, err
		}
		resets = result.Clock.ClockResets
	}
	isSelected := func(bucket model.Bucket) bool { return c.Bucket == "" || bucket.Name == c.Bucket }
	if c.Bucket != "" && !slices.ContainsFunc(listing.Buckets, isSelected) {
		return nil, fmt.Errorf("no bucket is named %q", c.Bucket)
	}
	for _, bucket := range listing.Buckets {
		holdsCopies := salvage.HoldsCopies(&bucket)
		if !holdsCopies && !isSelected(bucket) {
			continue
		}
		keyCount, heldCount, example := 0, 0, ""
		var revivals revivalCount
		err := indexread.WalkKeys(ctx, c.index, bucket.ID, c.Prefix, func(keys []indexread.KeyHistory) error {
			indexread.ApplyWriteTimes(keys)
			indexread.ApplyClockResets(keys, resets)
			if !holdsCopies {
				if err := descriptors.searchKeys(ctx, bucket.Name, keys); err != nil {
					return err
				}
			}
			for _, history := range keys {
				c.countRevivals(&revivals, history)
				if c.hasLostDeletes {
					backdateRepeatedChanges(history, c.Before.UnixMilli())
				}
				if count := countHeldVersions(history, c.Before.UnixMilli(), holdsCopies); count > 0 {
					heldCount, example = heldCount+count, cmp.Or(example, history[0].Key)
				}
			}
			keyCount += len(keys)
			c.OnProgress("searched %d keys of %s for old versions", keyCount, bucket.Name)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("list the versions of %s: %w", bucket.Name, err)
		}
		reason := "it keeps %d old versions, delete markers and versions with former tags from before that time, " +
			"such as %q; remove them by version ID, or let a lifecycle rule expire them; " +
			"copy a current version onto itself first"
		if bucket.Versioning == model.VersioningOff {
			reason = "the blobs of %d objects, such as %q, hold tags or metadata that were removed before that time; " +
				"copy each object onto itself with its present metadata, or delete it"
		}
		if holdsCopies {
			reason = "it keeps %d versions from a restore, such as %q, which may be copies of deleted objects"
		}
		revivedBuckets = append(revivedBuckets, revivals.listHolders(bucket.Name)...)
		bucketHolders := descriptors.takeHolders(bucket.Name)
		if heldCount > 0 {
			holder := Holder{KindBucket, bucket.Name, fmt.Sprintf(reason, heldCount, example)}
			bucketHolders = append(bucketHolders, holder)
		}
		holders = append(holders, bucketHolders...)
		if len(bucketHolders) == 0 && c.VersionsGoneAt.IsZero() && bucket.Versioning != model.VersioningOff {
			clearedBuckets = append(clearedBuckets, Holder{
				KindBucket, bucket.Name, "it has no version of that time left, but may have removed one just now",
			})
		}
	}
	// This follows the listing of the buckets, so that a bucket is in one of the two.
	deletedBuckets, err := c.checkDeletedBuckets(ctx)
	holders = c.appendVersionsGoneAdvice(holders, append(clearedBuckets, deletedBuckets...))
	return append(holders, revivedBuckets...), err
}

// appendVersionsGoneAdvice returns all of holders and clearedBuckets. --versions-gone applies to every bucket, so
// it names a time only if holders is empty, and that time follows every listing.
func (c *checker) appendVersionsGoneAdvice(holders, clearedBuckets []Holder) []Holder {
	advice := "; check again with --versions-gone " + formatPresent()
	if len(holders) > 0 {
		advice = "; check again when the other buckets have none either"
	}
	for index := range clearedBuckets {
		clearedBuckets[index].Reason += advice
	}
	if !c.VersionsGoneAt.IsZero() {
		for index := range holders {
			holders[index].Reason += "; the given time is therefore too early, so check again without --versions-gone"
		}
	}
	return append(holders, clearedBuckets...)
}

// checkDeletedBuckets covers the versions that a bucket may have kept until it was deleted, and the tags that the
// blobs of an object may have kept until it was removed.
func (c *checker) checkDeletedBuckets(ctx context.Context) ([]Holder, error) {
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil || !c.VersionsGoneAt.IsZero() {
		return nil, err
	}
	var tagReleasedAt int64
	for hash, releasedAt := range result.SealedTagReleaseTimes {
		if c.Bucket == "" || hash == model.HashBucketName(c.Bucket) {
			tagReleasedAt = max(tagReleasedAt, releasedAt)
		}
	}
	switch before := c.Before.UnixMilli(); {
	case result.Settings.VersionedBucketDeletedAt >= before:
		return []Holder{{Kind: KindBucket, Reason: "a bucket with versioning was deleted after that time, " +
			"and may have kept a version until then"}}, nil
	case tagReleasedAt >= before:
		return []Holder{{Kind: KindBucket, Reason: "an object that was brought back, or whose blobs may have held a " +
			"removed tag, was deleted or replaced after that time"}}, nil
	case result.Settings.Format4UpgradedAt >= before:
		return []Holder{{Kind: KindBucket, Reason: "that time precedes the upgrade to format 4, " +
			"until which the index did not record when blobs with a removed tag were released"}}, nil
	}
	return nil, nil
}

// countHeldVersions counts the versions that were deleted or overwritten before a time, in milliseconds
// since the Unix epoch. A delete marker counts from its own time, because it keeps the key.
// So does an object whose successor may have been removed, because the time at which it was hidden is then unknown.
// A version also counts if it keeps tags that were replaced before that time.
func countHeldVersions(history indexread.KeyHistory, before int64, isEveryVersionHeld bool) (count int) {
	for index, version := range history {
		isHidden := index > 0 && history[index-1].ModifiedAt < before
		countsFromOwnTime := version.IsDeleteMarker ||
			(index > 0 && !history[index-1].Origin.IsDirectSuccessor(version.Version))
		hasFormerTags := version.TagsReplacedAt != 0 && version.TagsReplacedAt < before
		if isEveryVersionHeld || isHidden || hasFormerTags || (countsFromOwnTime && version.ModifiedAt < before) {
			count++
		}
	}
	return count
}
