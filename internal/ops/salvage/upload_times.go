package salvage

import (
	"context"
	"time"

	"photostore/internal/cluster/indexquery"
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
