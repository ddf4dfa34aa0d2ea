package query

import (
	"slices"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// listBuckets answers indexquery.Query.ListBuckets. selected may be nil.
func (v *View) listBuckets(selected *indexquery.BucketRange) (buckets []model.Bucket) {
	names := v.BucketNames
	if selected != nil {
		start, _ := slices.BinarySearch(names, max(selected.Prefix, selected.After+"\x00"))
		names = names[start:]
	}
	for _, name := range names {
		if model.IsInternalBucket(name) {
			continue
		}
		bucket := *v.BucketsByName[name]
		bucket.Lifecycle, bucket.Documents, bucket.Notifications = nil, nil, nil
		if selected != nil {
			if len(buckets) >= selected.Limit || !strings.HasPrefix(name, selected.Prefix) {
				break
			}
			bucket = model.Bucket{Name: name, CreatedAt: bucket.CreatedAt}
		}
		buckets = append(buckets, bucket)
	}
	return buckets
}
