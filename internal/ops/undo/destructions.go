package undo

import (
	"context"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// destructionReader follows the versions that were destroyed after the target time, which no listing shows.
type destructionReader struct {
	index  Index
	prefix model.LogPrefix
	query  change.Query
	// isComplete means that the index still had the record of each one.
	isComplete bool
	// versionsByKey has those of the keys after lastKey.
	versionsByKey map[string][]change.Version
	lastKey       string
}

func newDestructionReader(
	index Index, bucket *model.Bucket, keyPrefix string, prefix model.LogPrefix,
) *destructionReader {
	return &destructionReader{
		index: index, prefix: prefix, versionsByKey: map[string][]change.Version{},
		query: change.Query{Log: change.LogDestructions, Bucket: bucket.ID, Prefix: keyPrefix},
		// The destructions of a bucket without versioning are not recorded.
		isComplete: bucket.VersionedAt <= prefix.Time,
	}
}

// hasBucket reports whether prefix has created bucket. Buckets and versions get their IDs from one counter.
func hasBucket(prefix model.LogPrefix, bucket *model.Bucket) bool {
	return prefix.HasVersion(model.VersionID(bucket.ID), bucket.CreatedAt)
}

// readNewRecords follows a listing. Every version that the listing lacks has its record by then.
func (r *destructionReader) readNewRecords(ctx context.Context) error {
	for isTruncated := true; isTruncated; {
		result, _, err := indexread.RunQuery(ctx, r.index, indexquery.Query{Changes: new(r.query)})
		if err != nil {
			return err
		}
		page := result.Changes
		if horizon := page.Horizon; horizon.Index > r.query.After && !r.prefix.HasEntry(horizon.Index, horizon.Time) {
			r.isComplete = false
		}
		for _, recorded := range page.Changes {
			if recorded.Key > r.lastKey && !r.prefix.HasEntry(recorded.LogIndex, recorded.Time) {
				r.versionsByKey[recorded.Key] = append(r.versionsByKey[recorded.Key], recorded.Destroyed)
			}
		}
		r.query.After, isTruncated = page.End, page.IsTruncated
	}
	return nil
}

// takeVersions returns the destroyed versions of a listed key. The keys ascend from call to call.
func (r *destructionReader) takeVersions(key string) []change.Version {
	versions := r.versionsByKey[key]
	delete(r.versionsByKey, key)
	r.lastKey = key
	return versions
}

// hasUnnamedLoss reports whether a key may have lost an object after the target time without a record. It follows the
// last call of readNewRecords.
func (r *destructionReader) hasUnnamedLoss(ctx context.Context, bucket *model.Bucket) (bool, error) {
	if !hasBucket(r.prefix, bucket) {
		// An earlier bucket of that name may have had objects.
		result, _, err := indexread.RunQuery(ctx, r.index, indexquery.Query{Settings: true})
		if err != nil || result.Settings.VersionedBucketDeletedAt > r.prefix.Time {
			return err == nil, err
		}
	}
	if r.isComplete {
		return false, nil
	}
	result, _, err := indexread.RunQuery(ctx, r.index, indexquery.Query{BucketLoss: bucket.ID})
	return result.BucketLossTime > r.prefix.Time, err
}
