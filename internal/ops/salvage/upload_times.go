package salvage

import (
	"context"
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

// ReadEffectiveTime returns the time by which salvage orders version among the uploads of its key. If CopyBack has
// created version, that is the time of the client's upload.
func ReadEffectiveTime(
	ctx context.Context, index *metaclient.Client, bucketName string, version *model.Object,
) (time.Time, error) {
	key := formatLinkedKey(ObjectName{Bucket: bucketName, Key: version.Key}, version.Version)
	receipt, err := findReceipt(ctx, newBucketCache(index), key)
	if receipt == nil || getWrittenAt(receipt).IsZero() {
		return time.UnixMilli(version.ModifiedAt), err
	}
	return getEffectiveAt(receipt), nil
}

// MayBeUncommittedAt reports whether an upload with a time of ReadUploadTimes may have awaited its commit at target.
func MayBeUncommittedAt(uploadedAt, target time.Time) bool {
	return uploadedAt.UnixMilli() <= target.UnixMilli() && target.Sub(uploadedAt) < maxCommitDelay
}
