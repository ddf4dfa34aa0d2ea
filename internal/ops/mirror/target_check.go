package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const targetCheckInterval = time.Minute

// sample has objects that were current at the source at a time, in milliseconds since the Unix epoch.
type sample struct {
	objects []indexquery.ListedObject
	readAt  int64
	// nextKey is where the page of the next sample starts.
	nextKey string
}

// runTargetChecks copies a bucket again if its destination has been removed, emptied or restored, which no change
// in the log would show.
func (m *mirror) runTargetChecks(ctx context.Context) error {
	samples, searches := map[string]*sample{}, map[string]*namelessSearch{}
	for name := range m.Buckets {
		samples[name], searches[name] = &sample{}, &namelessSearch{}
	}
	for {
		sources, _, err := m.readBuckets(ctx)
		if err != nil {
			return err
		}
		for name := range m.Buckets {
			err := m.checkLineage(ctx, name)
			if isRefusal(err) {
				err = nil // repairTarget handles a missing bucket, and reports a refused access key.
			}
			if source := sources[name]; source != nil {
				err = cmp.Or(err, m.repairTarget(ctx, source, samples[name], searches[name]))
			}
			if err != nil && ctx.Err() == nil {
				m.recordFailure(fmt.Errorf("check the destination bucket %s: %w", m.Buckets[name], err))
			}
		}
		interval := targetCheckInterval
		if stored, _ := m.queue.getState(); slices.ContainsFunc(stored.listBucketNames(),
			func(name string) bool { return stored.Buckets[name].NeedsCreation }) {
			interval = maxRetryDelay
		}
		if err := wait.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

func (m *mirror) repairTarget(
	ctx context.Context, source *model.Bucket, previous *sample, search *namelessSearch,
) error {
	setNeedsCreation := func(s *state, needsCreation bool) {
		s.editBucket(source.Name, func(bucket *bucketState) { bucket.NeedsCreation = needsCreation })
	}
	if stored, _ := m.queue.getState(); !stored.Buckets[source.Name].NeedsCreation {
		if isLost, err := m.checkTarget(ctx, source, previous, search); !isLost {
			return err
		}
		m.Logger.Warn("the destination has lost mirrored objects, so the mirror compares every key again",
			"bucket", m.Buckets[source.Name])
		err := m.queue.updateState(func(s *state, u *update) {
			s.restartScan(u, source.Name, source.CreatedAt)
			setNeedsCreation(s, true)
			u.editRecentCopies(source.Name, func([]recentCopy) []recentCopy { return nil })
		})
		if err != nil {
			return err
		}
	}
	if err := m.destination.recreateBucket(ctx, m.Buckets[source.Name], source); err != nil {
		return err
	}
	return m.queue.updateState(func(s *state, _ *update) { setNeedsCreation(s, false) })
}

// checkTarget reports whether the destination lacks the bucket, a recent change, or an object of previous although the
// mirror has sent every change up to it. It replaces a sample that it has checked.
func (m *mirror) checkTarget(
	ctx context.Context, source *model.Bucket, previous *sample, search *namelessSearch,
) (isLost bool, err error) {
	_, err = m.destination.listOneKey(ctx, m.Buckets[source.Name])
	if getErrorCode(err) == string(model.CodeNoSuchBucket) {
		return true, nil
	}
	report, reportErr := m.buildReport()
	if err = errors.Join(err, reportErr); err != nil {
		return false, err
	}
	stored, _ := m.queue.getState()
	if stored.TargetRestoredAt != 0 || previous.readAt > m.queue.clock.estimatePresent() {
		// This hold leaves objects missing, and its end starts a scan. Or the cluster time has stepped back.
		*previous = sample{}
		return false, nil
	}
	if isLost, err := m.checkRecentCopies(ctx, source, search); isLost || err != nil {
		return isLost, err
	}
	if len(previous.objects) > 0 && report.CurrentAt <= previous.readAt {
		return false, nil
	}
	// The absence of a failed key shows no loss.
	candidates, err := m.queue.removeFailedObjects(source.Name, slices.Clone(previous.objects))
	if err != nil {
		return false, err
	}
	for index := 0; index < len(candidates) && !isLost; index++ {
		if isLost, err = m.isSampleMissing(ctx, source, &candidates[index]); err != nil {
			return false, err
		}
	}
	result, _, err := m.Index.Query(ctx, indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: source.ID, After: previous.nextKey, Limit: model.MaxListCount},
	}})
	if err != nil {
		return isLost, err
	}
	if candidates, err = m.queue.removeFailedObjects(source.Name, result.Objects.Objects); err != nil {
		return isLost, err
	}
	*previous = sample{readAt: m.queue.clock.estimatePresent()}
	if result.Objects.IsTruncated {
		previous.nextKey = result.Objects.NextKey
	}
	previous.objects = selectSampleObjects(candidates)
	return isLost, nil
}

// selectSampleObjects returns the oldest of candidates, because a recent one may have been copied after the loss,
// and a random other one, because a change of tags copies the oldest again and keeps its ModifiedAt.
func selectSampleObjects(candidates []indexquery.ListedObject) []indexquery.ListedObject {
	if len(candidates) < 2 {
		return candidates
	}
	slices.SortStableFunc(candidates,
		func(a, b indexquery.ListedObject) int { return cmp.Compare(a.ModifiedAt, b.ModifiedAt) })
	return []indexquery.ListedObject{candidates[0], candidates[1+rand.IntN(len(candidates)-1)]}
}

// isSampleMissing reports whether the destination lacks listed, and the source still has it unexpired.
func (m *mirror) isSampleMissing(
	ctx context.Context, source *model.Bucket, listed *indexquery.ListedObject,
) (bool, error) {
	header, err := m.destination.headObject(ctx, location{m.Buckets[source.Name], listed.Key})
	if err != nil || header != nil {
		return false, err
	}
	resolution, err := m.Index.Resolve(ctx, "", source.Name, listed.Key, model.LatestVersion)
	current := resolution.Object
	return err == nil && current != nil && current.Version == listed.Version &&
		current.ModifiedAt == listed.ModifiedAt && !isExpiryDue(resolution.Bucket, current), err
}

// isExpiryDue reports whether a destination with the lifecycle rules of source may have expired object.
func isExpiryDue(source *model.Bucket, object *model.Object) bool {
	return slices.ContainsFunc(source.Lifecycle, func(rule model.LifecycleRule) bool {
		expiryTime := rule.ComputeObjectExpiry(object)
		return expiryTime != 0 && expiryTime <= time.Now().Add(maxClockSkew).UnixMilli() && rule.MatchesObject(object)
	})
}

// removeFailedObjects returns those objects of a source bucket that have no task in laneRetries.
func (q *queue) removeFailedObjects(
	bucket string, objects []indexquery.ListedObject,
) ([]indexquery.ListedObject, error) {
	var err error
	objects = slices.DeleteFunc(objects, func(object indexquery.ListedObject) bool {
		var row failedKey
		err = cmp.Or(err, q.readRow(objectName{Bucket: bucket, Key: object.Key}.encodeFailedRowKey(), &row))
		return row.TaskCount > 0
	})
	return objects, err
}
