package indexquery

import "photostore/internal/cluster/model"

// MaxPageBytes ends a page of objects or uploads early, once the rows that were read for it have this size. A row
// holds attributes and a manifest that no listing shows, so its count alone does not bound the work.
const MaxPageBytes = 4 << 20

// EstimateRowCount returns the number of rows that a client's query may read. A gateway charges the access key for
// them, and a member limits the concurrent queries of more than one. The paged scans of repair and collection count as
// one row, so that they never wait behind clients.
func (q *Query) EstimateRowCount() int {
	switch {
	case q.ListObjects != nil:
		return q.ListObjects.Range.Limit
	case q.ListUploads != nil:
		return q.ListUploads.Range.Limit
	case q.ListParts != nil:
		return q.ListParts.Limit
	case q.ListBuckets && q.BucketRange != nil:
		return q.BucketRange.Limit
	case q.ListBuckets, q.BucketUsage:
		return model.MaxBucketCount
	case q.ListAccessKeys:
		return model.MaxAccessKeyCount
	}
	return 1
}
