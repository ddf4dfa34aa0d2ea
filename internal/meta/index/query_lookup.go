package index

import (
	"errors"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// ErrNotCached means that LookUpCached would have had to wait.
var ErrNotCached = errors.New("the lookups cannot be answered from the caches")

// LookUp is Read for lookups. It also returns the position of the view.
func (x *Index) LookUp(
	lookups []indexquery.ResolveQuery,
) ([]indexquery.QueryResult, indexquery.State, model.AppliedPosition, error) {
	return x.answerLookups(lookups, x.useDatabase, func(v *view, results []indexquery.QueryResult) error {
		v.answerQueries(x.lookupSlots, results, func(i int) indexquery.Query {
			return indexquery.Query{Resolve: &lookups[i]}
		})
		return nil
	})
}

// LookUpCached is LookUp for a goroutine that must not block. It fails with ErrNotCached at the first
// lookup that the key filter and the row cache cannot answer.
func (x *Index) LookUpCached(
	lookups []indexquery.ResolveQuery,
) ([]indexquery.QueryResult, indexquery.State, model.AppliedPosition, error) {
	return x.answerLookups(lookups, x.tryUseDatabase, func(v *view, results []indexquery.QueryResult) error {
		for i := range lookups {
			err := v.answerQuery(&indexquery.Query{Resolve: &lookups[i]}, &results[i])
			if err != nil || !v.resolveCachedObject(&lookups[i], &results[i]) {
				return ErrNotCached
			}
		}
		return nil
	})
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
	answer func(*view, []indexquery.QueryResult) error,
) ([]indexquery.QueryResult, indexquery.State, model.AppliedPosition, error) {
	if len(lookups) == 0 {
		newest := x.state.Load()
		return nil, newest.buildWireState(), newest.Position, nil
	}
	results := make([]indexquery.QueryResult, len(lookups))
	var viewed *state
	err := useDatabase(func() error {
		opened := x.openView()
		viewed = opened.state
		return errors.Join(answer(opened, results), opened.close())
	})
	if err != nil {
		return nil, indexquery.State{}, model.AppliedPosition{}, err
	}
	x.metrics.queries.Add(float64(len(lookups)))
	return results, viewed.buildWireState(), viewed.Position, nil
}

// resolveCachedObject sets the object of result and returns true, unless that needs loadObject.
func (v *view) resolveCachedObject(query *indexquery.ResolveQuery, result *indexquery.QueryResult) bool {
	bucket := v.bucketsByName[query.Bucket]
	if bucket == nil || query.Key == "" {
		return true
	}
	current, isCached := v.findCachedCurrent(indexcmd.ObjectKey{Bucket: bucket.ID, Key: query.Key})
	isSelected := current != nil && query.Version == model.LatestVersion
	if !isCached || (!isSelected && bucket.Versioning != model.VersioningOff) {
		return false
	}
	result.Object = v.selectObject(bucket, query, current)
	return true
}

// loadObject returns the object of a lookup in an existing bucket, or nil. It may wait for the disk.
func (v *view) loadObject(query *indexquery.ResolveQuery) *model.Object {
	bucket := v.bucketsByName[query.Bucket]
	return v.selectObject(bucket, query, v.readCachedCurrent(indexcmd.ObjectKey{Bucket: bucket.ID, Key: query.Key}))
}

func (v *view) selectObject(bucket *model.Bucket, query *indexquery.ResolveQuery, current *versionRow) *model.Object {
	if row := v.findVersion(bucket, query.Key, current, query.Version); row != nil {
		return &row.Object
	}
	return nil
}
