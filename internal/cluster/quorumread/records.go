package quorumread

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// recordSlotCount is far above the number of records that change between two frames of the recovery log.
const recordSlotCount = 1 << 12

// recordChanges bounds the last change to each bucket and access key, by a hash of its name or ID.
type recordChanges struct {
	byName, byBucketID [recordSlotCount]atomic.Uint64
	// lastRemoval is the last entry that can remove a bucket, which a command names only by its ID.
	lastRemoval atomic.Uint64
}

func (r *recordChanges) locateName(name string) *atomic.Uint64 {
	return &r.byName[xxhash.Sum64String(name)%recordSlotCount]
}

func (r *recordChanges) recordEffect(index uint64, record indexcmd.Record) {
	if record.Name != "" {
		raiseIndex(r.locateName(record.Name), index)
	} else {
		raiseIndex(&r.byBucketID[record.Bucket%recordSlotCount], index)
	}
	if record.IsBucketRemoved {
		raiseIndex(&r.lastRemoval, index)
	}
}

// FindBucketChange bounds the last entry that can update or remove the bucket, apart from GetLookupChange.
func (t *ChangeTable) FindBucketChange(id model.BucketID) model.LogIndex {
	return model.LogIndex(t.records.byBucketID[id%recordSlotCount].Load())
}

// FindRecordChange bounds the last entry that can change the bucket or the access key in the answer to query, apart
// from GetLookupChange. bucket is that of the answer. No command of a bucket changes the answer for a key.
func (t *ChangeTable) FindRecordChange(query *indexquery.ResolveQuery, bucket *model.Bucket) model.LogIndex {
	if !query.IncludeConfig {
		return 0
	}
	var index model.LogIndex
	for _, name := range []string{query.Bucket, query.AccessKeyID} {
		if name != "" {
			index = max(index, model.LogIndex(t.records.locateName(name).Load()))
		}
	}
	if bucket != nil {
		return max(index, t.FindBucketChange(bucket.ID))
	} else if query.Bucket != "" {
		return max(index, model.LogIndex(t.records.lastRemoval.Load()))
	}
	return index
}
