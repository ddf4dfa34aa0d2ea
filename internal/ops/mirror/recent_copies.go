package mirror

import (
	"context"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// A foreign store does not say that it was restored. But a restore undoes the newest writes, so the mirror remembers
// the last key of each recentCopyInterval, and compares those keys again in each check of the target.
const (
	recentCopyInterval = 2 * time.Second
	// maxRecentCopies covers a targetCheckInterval. A check keeps checkedCopyCount, in case some keys change again.
	maxRecentCopies  = 32
	checkedCopyCount = 4
)

// recentCopy is a key whose copy the mirror has made equal.
type recentCopy struct {
	Key string `cbor:"1,keyasint"`
	// Version is zero for a deleted key. Such an element is not stored, because the queue must erase that name.
	Version  model.VersionID `cbor:"2,keyasint,omitempty"`
	IsPublic bool            `cbor:"3,keyasint,omitempty"`
	// intervalEnd is when the next key begins another element.
	intervalEnd time.Time
}

func newRecentCopy(key string, object *model.Object) recentCopy {
	if object == nil || object.IsDeleteMarker {
		return recentCopy{Key: key}
	}
	return recentCopy{Key: key, Version: object.Version, IsPublic: object.Attributes.IsPublic}
}

func (c recentCopy) hasStateOf(other recentCopy) bool {
	return c.Key == other.Key && c.Version == other.Version && c.IsPublic == other.IsPublic
}

// editRecentCopies passes edit a copy of a source bucket's list, which is sorted by time, and stores the result.
func (u *update) editRecentCopies(bucket string, edit func([]recentCopy) []recentCopy) {
	q := u.queue
	q.recentCopies[bucket] = edit(slices.Clone(q.recentCopies[bucket]))
	stored := maps.Clone(q.recentCopies)
	for name, copies := range stored {
		stored[name] = slices.DeleteFunc(slices.Clone(copies), func(c recentCopy) bool { return c.Version == 0 })
	}
	u.setRow([]byte{rowRecentCopies}, stored)
}

// recordRecentCopy replaces what is known of the key. isEqual means that the destination has s.sourceState.
func (s *keySync) recordRecentCopy(u *update, isEqual bool) {
	hasKey := func(c recentCopy) bool { return c.Key == s.name.Key }
	isAdded := isEqual && u.queue.state.Buckets[s.name.Bucket].TargetLineage == ""
	if !isAdded && !slices.ContainsFunc(u.queue.recentCopies[s.name.Bucket], hasKey) {
		return
	}
	u.editRecentCopies(s.name.Bucket, func(copies []recentCopy) []recentCopy {
		if copies = slices.DeleteFunc(copies, hasKey); !isAdded {
			return copies
		}
		added := s.sourceState
		added.intervalEnd = time.Now().Add(recentCopyInterval)
		if last := len(copies) - 1; last >= 0 && time.Now().Before(copies[last].intervalEnd) {
			added.intervalEnd, copies = copies[last].intervalEnd, copies[:last]
		}
		return append(copies[max(0, len(copies)+1-maxRecentCopies):], added)
	})
}

func (q *queue) listRecentCopies(bucket string) []recentCopy {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.recentCopies[bucket]
}

// checkRecentCopies reports whether the destination has returned to an earlier state of a recent key.
func (m *mirror) checkRecentCopies(ctx context.Context, source *model.Bucket) (isLost bool, err error) {
	checked := m.queue.listRecentCopies(source.Name)
	for _, expected := range checked {
		if isLost, err = m.isCopyReverted(ctx, source, expected); isLost || err != nil {
			return isLost, err
		}
	}
	if len(checked) <= checkedCopyCount {
		return false, nil
	}
	return false, m.queue.updateTasks(func(u *update) {
		u.editRecentCopies(source.Name, func(copies []recentCopy) []recentCopy {
			return slices.DeleteFunc(copies, func(c recentCopy) bool {
				return slices.ContainsFunc(checked[:len(checked)-checkedCopyCount], c.hasStateOf)
			})
		})
	})
}

// isCopyReverted is false for a key that has changed at the source, because its task may be running. Other content
// counts only with an older time, since a store that alters every ETag or header would cause scans without end.
func (m *mirror) isCopyReverted(ctx context.Context, source *model.Bucket, expected recentCopy) (bool, error) {
	resolveUnchanged := func() (metaclient.Resolution, bool, error) {
		resolution, err := m.Index.Resolve(ctx, "", source.Name, expected.Key, model.LatestVersion)
		return resolution, err == nil && expected.hasStateOf(newRecentCopy(expected.Key, resolution.Object)), err
	}
	resolution, isUnchanged, err := resolveUnchanged()
	if !isUnchanged {
		return false, err
	}
	s, isReverted := keySync{mirror: m, name: objectName{Bucket: source.Name, Key: expected.Key}}, false
	if expected.Version == 0 {
		isReverted, err = s.findDeletedCopy(ctx)
	} else {
		object := resolution.Object
		var found difference
		var copied copyState
		found, copied, err = m.destination.compareObject(ctx, s.getTarget(), object)
		isReverted = found.isMissing && !isExpiryDue(resolution.Bucket, object) ||
			found.inContent && copied.precedesObject(object) || found.inACL && !expected.IsPublic
	}
	if !isReverted || err != nil {
		return false, err
	}
	_, isUnchanged, err = resolveUnchanged()
	return isUnchanged && slices.ContainsFunc(m.queue.listRecentCopies(source.Name), expected.hasStateOf), err
}
