package quorumread

import (
	"strings"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// recentKeyCount covers 0.3 s of the highest commit rate.
const recentKeyCount = 1 << 15

// recentKeys has the last changes of keys in the order of their arrival, so that a listing waits only for its own.
type recentKeys struct {
	mutex sync.RWMutex
	// changes is a ring, which has held count elements in total.
	changes []keyChange
	count   int
}

type keyChange struct {
	index  model.LogIndex
	target indexcmd.ObjectKey
}

func (r *recentKeys) recordChange(change keyChange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.changes) < recentKeyCount {
		r.changes = append(r.changes, change)
	} else {
		r.changes[r.count%recentKeyCount] = change
	}
	r.count++
}

// FindRangeChange bounds the last entry up to viewIndex that can change a listing of objects, apart from
// FindBucketChange. It may overlook the entries up to storedIndex, which must be committed.
func (t *ChangeTable) FindRangeChange(
	listed *indexquery.ListRange, storedIndex, viewIndex model.LogIndex,
) model.LogIndex {
	r, lastChange := &t.recentKeys, t.GetLookupChange()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for age := 1; age <= len(r.changes); age++ {
		change := &r.changes[(r.count-age)%recentKeyCount]
		if change.index <= storedIndex {
			return lastChange // An earlier element with a higher index was overwritten in the log.
		}
		key := change.target.Key
		if change.index <= viewIndex && change.target.Bucket == listed.Bucket && key >= listed.After &&
			strings.HasPrefix(key, listed.Prefix) {
			lastChange = max(lastChange, change.index)
		}
	}
	if r.count > recentKeyCount {
		return t.GetClientChange()
	}
	return lastChange
}
