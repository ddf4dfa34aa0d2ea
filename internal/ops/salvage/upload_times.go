package salvage

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// ReadUploadTimes returns the time of the client's upload for each of versions that CopyBack has created in the
// named bucket. It is the zero time for an upload of format 1.
func ReadUploadTimes(
	ctx context.Context, index indexread.Index, bucketName string, versions []*indexquery.ListedObject,
) (map[*indexquery.ListedObject]time.Time, error) {
	uploadTimes := map[*indexquery.ListedObject]time.Time{}
	if len(versions) == 0 {
		return uploadTimes, nil
	}
	if bucket, err := indexread.FindBucket(ctx, index, receiptBucketName); bucket == nil || err != nil {
		return uploadTimes, err
	}
	lookups := make([]indexquery.ResolveQuery, len(versions))
	for position, version := range versions {
		key := formatLinkedKey(ObjectName{Bucket: bucketName, Key: version.Key}, version.Version)
		lookups[position] = indexquery.ResolveQuery{Bucket: receiptBucketName, Key: key}
	}
	receipts, err := indexread.ResolveVersions(ctx, index, lookups)
	for position, receipt := range receipts {
		if receipt != nil {
			uploadTimes[versions[position]] = getWrittenAt(receipt)
		}
	}
	return uploadTimes, err
}

// ReadEffectiveTime returns the date of version, or the time of the client's upload if CopyBack has created it.
// The copy back compares that with the backup's dates. Salvage orders version timeOffset milliseconds earlier.
func ReadEffectiveTime(
	ctx context.Context, index *metaclient.Client, bucketName string, version *model.Object,
) (_ time.Time, timeOffset int64, _ error) {
	key := formatLinkedKey(ObjectName{Bucket: bucketName, Key: version.Key}, version.Version)
	receipt, err := findReceipt(ctx, newBucketCache(index), key)
	if err != nil {
		return time.Time{}, 0, err
	}
	if receipt != nil && !getWrittenAt(receipt).IsZero() {
		return getWrittenAt(receipt), getOverdueTime(receipt).Milliseconds(), nil
	}
	date := time.UnixMilli(version.ModifiedAt)
	bucket, err := indexread.FindBucket(ctx, index, bucketName)
	if bucket == nil || bucket.Versioning == model.VersioningOff {
		return date, version.ModifiedAt - version.GetWriteTime(), err
	}
	result, _, err := indexread.RunQuery(ctx, index, indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
		Range:       indexquery.ListRange{Bucket: bucket.ID, Prefix: version.Key, Limit: maxSuccessorCount},
		AllVersions: true, IncludesOrigins: true,
	}})
	if err != nil {
		return time.Time{}, 0, err
	}
	return date, version.ModifiedAt - computeWriteTime(version, result.Objects), nil
}

// maxSuccessorCount bounds the listing for each version of a key with a long history.
const maxSuccessorCount = 100

// computeWriteTime returns the time that indexread.ApplyWriteTimes gives version. page begins with the newest versions
// of its key. A version beyond it keeps its date, but precedes all of those.
func computeWriteTime(version *model.Object, page *indexquery.ObjectPage) int64 {
	for position, origin := range page.Origins {
		page.Objects[position].Origin = origin
	}
	history := slices.DeleteFunc(page.Objects, func(listed indexquery.ListedObject) bool {
		return listed.Key != version.Key || listed.Version < version.Version
	})
	if len(history) == 0 {
		return version.ModifiedAt
	}
	indexread.ApplyWriteTimes([]indexread.KeyHistory{history})
	oldest := history[len(history)-1]
	if oldest.Version == version.Version {
		return oldest.ModifiedAt
	}
	return min(version.ModifiedAt, oldest.ModifiedAt-1)
}

// MayBeUncommittedAt reports whether an upload with a time of ReadUploadTimes may have awaited its commit at target.
func MayBeUncommittedAt(uploadedAt, target time.Time) bool {
	return uploadedAt.UnixMilli() <= target.UnixMilli() && target.Sub(uploadedAt) < maxCommitDelay
}
