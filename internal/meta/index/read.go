package index

import (
	"errors"

	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Read answers the queries from one view, which the returned State describes. It runs concurrently
// with Apply and other reads. The results may share immutable values with the index.
func (x *Index) Read(queries []indexquery.Query) ([]indexquery.QueryResult, indexquery.State, error) {
	results := make([]indexquery.QueryResult, len(queries))
	var described indexquery.State
	err := x.readView(func(v *view) {
		described = v.BuildWireState()
		v.answerQueries(x.lookupSlots, queries, results)
		x.addManifestSplits(v, queries, results)
		x.metrics.skippedTombstones.Add(float64(v.source.tombstoneCount))
	})
	if err != nil {
		return nil, indexquery.State{}, err
	}
	x.metrics.queries.Add(float64(len(queries)))
	return results, described, nil
}

// answerQueries fills each result with the answer to the query of the same index. The lookups that
// miss the row cache are read last, in parallel.
func (v *view) answerQueries(slots *semaphore.Weighted, queries []indexquery.Query, results []indexquery.QueryResult) {
	var misses []int
	for i := range results {
		query := queries[i]
		if err := v.Answer(&query, &results[i]); err != nil {
			results[i] = indexquery.QueryResult{Error: model.ClassifyError(err)}
		} else if query.Resolve != nil && !v.resolveCachedObject(query.Resolve, &results[i], false) {
			misses = append(misses, i)
		}
	}
	v.readInParallel(slots, len(misses), func(reader *view, i int) {
		results[misses[i]].Object = reader.loadObject(queries[misses[i]].Resolve)
	})
}

// ErrNotCached means that LookUpCached would have had to wait.
var ErrNotCached = errors.New("the lookups cannot be answered from the caches")

// LookUp is Read for lookups. It also returns the position of the view.
func (x *Index) LookUp(
	lookups []indexquery.ResolveQuery,
) ([]indexquery.ResolveResult, indexquery.State, model.AppliedPosition, error) {
	return x.answerLookups(lookups, x.useDatabase, func(v *view, results []indexquery.ResolveResult) error {
		var misses []int
		for i := range lookups {
			if !v.answerCachedLookup(&lookups[i], &results[i], false) {
				misses = append(misses, i)
			}
		}
		v.readInParallel(x.lookupSlots, len(misses), func(reader *view, i int) {
			results[misses[i]].Object = reader.loadObject(&lookups[misses[i]])
		})
		return nil
	})
}

// LookUpCached is LookUp for a goroutine that must not block. It fails with ErrNotCached at the first
// lookup that the row cache and the Bloom filters cannot answer.
func (x *Index) LookUpCached(
	lookups []indexquery.ResolveQuery,
) ([]indexquery.ResolveResult, indexquery.State, model.AppliedPosition, error) {
	return x.answerLookups(lookups, x.tryUseDatabase, func(v *view, results []indexquery.ResolveResult) error {
		for i := range lookups {
			if !v.answerCachedLookup(&lookups[i], &results[i], true) {
				return ErrNotCached
			}
		}
		return nil
	})
}

// answerCachedLookup sets result and returns true, unless its object needs loadObject.
func (v *view) answerCachedLookup(
	lookup *indexquery.ResolveQuery, result *indexquery.ResolveResult, usesFilters bool,
) bool {
	var answer indexquery.QueryResult
	if err := v.Answer(&indexquery.Query{Resolve: lookup}, &answer); err != nil {
		*result = indexquery.ResolveResult{Error: model.ClassifyError(err)}
		return true
	}
	isComplete := v.resolveCachedObject(lookup, &answer, usesFilters)
	*result = answer.GetResolveResult()
	return isComplete
}

// tryUseDatabase is useDatabase, except that it does not wait for an installation.
func (x *Index) tryUseDatabase(operation func() error) error {
	if !x.databaseLock.TryRLock() {
		return ErrNotCached
	}
	defer x.databaseLock.RUnlock()
	if x.database == nil {
		return errClosed
	}
	return operation()
}

func (x *Index) answerLookups(
	lookups []indexquery.ResolveQuery, useDatabase func(func() error) error,
	answer func(*view, []indexquery.ResolveResult) error,
) ([]indexquery.ResolveResult, indexquery.State, model.AppliedPosition, error) {
	if len(lookups) == 0 {
		newest := x.state.Load()
		return nil, newest.BuildWireState(), newest.Position, nil
	}
	results := make([]indexquery.ResolveResult, len(lookups))
	var viewed *rows.State
	err := useDatabase(func() error {
		opened := x.openView()
		viewed = opened.State
		return errors.Join(answer(opened, results), opened.close())
	})
	if err != nil {
		return nil, indexquery.State{}, model.AppliedPosition{}, err
	}
	x.metrics.queries.Add(float64(len(lookups)))
	return results, viewed.BuildWireState(), viewed.Position, nil
}

// resolveCachedObject sets the object of result and returns true, unless that needs loadObject. Most lookups
// name a key that exists, so only a caller that will not call loadObject sets usesFilters.
func (v *view) resolveCachedObject(
	query *indexquery.ResolveQuery, result *indexquery.QueryResult, usesFilters bool,
) bool {
	bucket := v.BucketsByName[query.Bucket]
	if bucket == nil || query.Key == "" {
		return true
	}
	target := indexcmd.ObjectKey{Bucket: bucket.ID, Key: query.Key}
	result.OvertakenUploads = v.AppendEditedUploads(nil, func(other indexcmd.ObjectKey) bool { return other == target })
	current, isCached := v.findCachedCurrent(target, usesFilters)
	isSelected := current != nil && query.Version == model.LatestVersion
	if !isCached || (!isSelected && bucket.Versioning != model.VersioningOff) {
		return false
	}
	result.Object = v.selectObject(bucket, query, current)
	return true
}

// loadObject returns the object of a lookup in an existing bucket, or nil. It may wait for the disk.
func (v *view) loadObject(query *indexquery.ResolveQuery) *model.Object {
	bucket := v.BucketsByName[query.Bucket]
	return v.selectObject(bucket, query, v.readCachedCurrent(indexcmd.ObjectKey{Bucket: bucket.ID, Key: query.Key}))
}

func (v *view) selectObject(bucket *model.Bucket, query *indexquery.ResolveQuery, current *rows.Version) *model.Object {
	if row := v.FindVersion(bucket, query.Key, current, query.Version); row != nil {
		return &row.Object
	}
	return nil
}
