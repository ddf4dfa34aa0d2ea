package mirror

import (
	"context"
	"hash/crc32"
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
	// maxSearchPageCount bounds the listings of findNamelessCopy in one check.
	maxSearchPageCount = 32
)

// recentCopy is a key whose copy the mirror has made equal.
type recentCopy struct {
	// Key is not stored for a deleted key, because the queue must erase that name. See findNamelessCopy.
	Key string `cbor:"1,keyasint"`
	// Version is zero for a deleted key.
	Version      model.VersionID `cbor:"2,keyasint,omitempty"`
	IsPublic     bool            `cbor:"3,keyasint,omitempty"`
	KeyChecksum  uint32          `cbor:"4,keyasint,omitempty"`
	TagsChecksum uint32          `cbor:"5,keyasint,omitempty"`
	// HasVerifiedTags means that the store has returned those tags, so it does not alter them.
	HasVerifiedTags bool `cbor:"6,keyasint,omitempty"`
	// intervalEnd is when the next key begins another element.
	intervalEnd time.Time
}

func newRecentCopy(key string, object *model.Object) recentCopy {
	c := recentCopy{Key: key, KeyChecksum: computeChecksum(key)}
	if object != nil && !object.IsDeleteMarker {
		c.Version, c.IsPublic = object.Version, object.Attributes.IsPublic
		c.TagsChecksum = computeChecksum(encodeTags(convertTags(object)))
	}
	return c
}

func computeChecksum(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// isNameless reports whether an earlier process has deleted the key.
func (c recentCopy) isNameless() bool { return c.Key == "" }

func (c recentCopy) hasStateOf(other recentCopy) bool {
	return c.KeyChecksum == other.KeyChecksum && c.Version == other.Version && c.IsPublic == other.IsPublic &&
		c.TagsChecksum == other.TagsChecksum
}

// editRecentCopies passes edit a copy of a source bucket's list, which is sorted by time, and stores the result.
func (u *update) editRecentCopies(bucket string, edit func([]recentCopy) []recentCopy) {
	q := u.queue
	q.recentCopies[bucket] = edit(slices.Clone(q.recentCopies[bucket]))
	stored := maps.Clone(q.recentCopies)
	for name, copies := range stored {
		stored[name] = slices.Clone(copies)
		for index := range copies {
			if copies[index].Version == 0 {
				stored[name][index].Key = ""
			}
		}
	}
	u.setRow([]byte{rowRecentCopies}, stored)
}

// recordRecentCopy replaces what is known of the key. isEqual means that the destination has s.sourceState.
func (s *keySync) recordRecentCopy(u *update, isEqual bool) {
	keyChecksum := computeChecksum(s.name.Key)
	hasKey := func(c recentCopy) bool { return c.KeyChecksum == keyChecksum }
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
		return dropOldestCopies(append(copies, added))
	})
}

// dropOldestCopies bounds the nameless elements separately, because their check can take much longer.
func dropOldestCopies(copies []recentCopy) (kept []recentCopy) {
	counts := map[bool]int{}
	for _, c := range slices.Backward(copies) {
		if counts[c.isNameless()]++; counts[c.isNameless()] <= maxRecentCopies {
			kept = append(kept, c)
		}
	}
	slices.Reverse(kept)
	return kept
}

func (q *queue) listRecentCopies(bucket string) []recentCopy {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.recentCopies[bucket]
}

// checkRecentCopies reports whether the destination has returned to an earlier state of a recent key.
func (m *mirror) checkRecentCopies(
	ctx context.Context, source *model.Bucket, search *namelessSearch,
) (isLost bool, err error) {
	checked := m.queue.listRecentCopies(source.Name)
	for _, expected := range slices.DeleteFunc(slices.Clone(checked), recentCopy.isNameless) {
		if isLost, err = m.isCopyReverted(ctx, source, expected); isLost || err != nil {
			return isLost, err
		}
	}
	outdated := slices.Clone(checked[:max(0, len(checked)-checkedCopyCount)])
	if search.token == "" {
		search.outdated = slices.Clone(outdated)
	}
	if isLost, err = m.findNamelessCopy(ctx, source, search); isLost || err != nil {
		return isLost, err
	}
	if outdated = slices.DeleteFunc(outdated, recentCopy.isNameless); search.token == "" {
		outdated = append(outdated, search.outdated...)
	}
	if len(outdated) == 0 {
		return false, nil
	}
	return false, m.queue.updateTasks(func(u *update) {
		u.editRecentCopies(source.Name, func(copies []recentCopy) []recentCopy {
			return slices.DeleteFunc(copies, func(c recentCopy) bool {
				return slices.ContainsFunc(outdated, c.hasStateOf)
			})
		})
	})
}

// namelessSearch is a pass over the destination's listing, which can span several checks.
type namelessSearch struct {
	// token is empty between two passes.
	token string
	// outdated has the elements that newer ones had followed when the pass began.
	outdated []recentCopy
}

// findNamelessCopy continues search, and reports whether a listed key has the checksum of a nameless element.
func (m *mirror) findNamelessCopy(ctx context.Context, source *model.Bucket, search *namelessSearch) (bool, error) {
	checksums := map[uint32]bool{}
	for _, c := range m.queue.listRecentCopies(source.Name) {
		if c.isNameless() {
			checksums[c.KeyChecksum] = true
		}
	}
	if len(checksums) == 0 {
		search.token = ""
		return false, nil
	}
	for range maxSearchPageCount {
		page, err := m.destination.listKeysFrom(ctx, m.Buckets[source.Name], search.token)
		if err != nil {
			return false, err
		}
		for _, key := range page.keys {
			if checksums[computeChecksum(key)] {
				if isReverted, err := m.isCopyReverted(ctx, source, newRecentCopy(key, nil)); isReverted || err != nil {
					return isReverted, err
				}
			}
		}
		if search.token = page.nextKey; search.token == "" {
			break
		}
	}
	return false, nil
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
			found.inContent && copied.precedesObject(object) || found.inACL && !expected.IsPublic ||
			found.inTags && expected.HasVerifiedTags
	}
	if !isReverted || err != nil {
		return false, err
	}
	_, isUnchanged, err = resolveUnchanged()
	return isUnchanged && slices.ContainsFunc(m.queue.listRecentCopies(source.Name), expected.hasStateOf), err
}
