// Package indexread reads buckets and versions for the admin commands, also while the cluster is
// closed to clients.
package indexread

import (
	"context"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// lookupsPerQuery bounds one call to the index.
const lookupsPerQuery = 500

// Index gives linearizable reads. *metaclient.Client implements it.
type Index interface {
	QueryAll(ctx context.Context, queries []indexquery.Query) ([]indexquery.QueryResult, indexquery.State, error)
}

// RunQuery returns the answer to one query, or its error.
func RunQuery(
	ctx context.Context, index Index, query indexquery.Query,
) (indexquery.QueryResult, indexquery.State, error) {
	query.IgnoresClosure = true
	results, state, err := index.QueryAll(ctx, []indexquery.Query{query})
	if err != nil {
		return indexquery.QueryResult{}, state, err
	}
	if results[0].Error != nil {
		return indexquery.QueryResult{}, state, results[0].Error
	}
	return results[0], state, nil
}

// ReadRestores returns the restore points, with the Kind of the last one set, and the settings.
func ReadRestores(
	ctx context.Context, index Index,
) (*indexquery.RestoreHistory, *model.Settings, indexquery.State, error) {
	restores, state, err := RunQuery(ctx, index, indexquery.Query{Restores: true})
	if err != nil {
		return nil, nil, state, err
	}
	result, state, err := RunQuery(ctx, index, indexquery.Query{Settings: true})
	if err != nil {
		return nil, nil, state, err
	}
	history := *restores.Restores
	if history.Points = slices.Clone(history.Points); len(history.Points) > 0 {
		history.Points[len(history.Points)-1].Kind = result.Settings.RestoreKind
	}
	return &history, result.Settings, state, nil
}

// FindBucket returns nil if no bucket has the name.
func FindBucket(ctx context.Context, index Index, name string) (*model.Bucket, error) {
	result, _, err := RunQuery(ctx, index,
		indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: name, IncludeConfig: true}})
	return result.Bucket, err
}

// ResolveVersions returns the manifest for each lookup, or nil if the version does not exist.
func ResolveVersions(ctx context.Context, index Index, lookups []indexquery.ResolveQuery) ([]*model.Object, error) {
	objects := make([]*model.Object, 0, len(lookups))
	for group := range slices.Chunk(lookups, lookupsPerQuery) {
		queries := make([]indexquery.Query, len(group))
		for position := range group {
			queries[position].Resolve = &group[position]
		}
		results, _, err := index.QueryAll(ctx, queries)
		if err != nil {
			return nil, err
		}
		for position, result := range results {
			// The index refuses the very large manifests that do not fit into one response together.
			if result.Error != nil {
				if result, _, err = RunQuery(ctx, index, queries[position]); err != nil {
					return nil, err
				}
			}
			objects = append(objects, result.Object)
		}
	}
	return objects, nil
}

// ReadKey returns the versions and delete markers of a key, newest first. bucket may be nil.
func ReadKey(ctx context.Context, index Index, bucket *model.Bucket, key string) ([]*model.Object, error) {
	if bucket == nil {
		return nil, nil
	}
	var lookups []indexquery.ResolveQuery
	query := indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: bucket.ID, Prefix: key, Limit: 2}, AllVersions: true,
	}
	for hasMore := true; hasMore; {
		result, _, err := RunQuery(ctx, index, indexquery.Query{ListObjects: new(query)})
		if err != nil {
			return nil, err
		}
		page := result.Objects
		for _, listed := range page.Objects {
			if listed.Key == key {
				lookup := indexquery.ResolveQuery{Bucket: bucket.Name, Key: key, Version: listed.Version}
				lookups = append(lookups, lookup)
			}
		}
		hasMore = page.IsTruncated && page.NextKey == key
		query.Range.After, query.AfterVersion = key, page.NextVersion
		query.Range.Limit = min(4*query.Range.Limit, model.MaxListCount)
	}
	versions, err := ResolveVersions(ctx, index, lookups)
	return slices.DeleteFunc(versions, func(version *model.Object) bool { return version == nil }), err
}

// KeyHistory has the versions and delete markers of one key, newest first. It is not empty.
type KeyHistory []indexquery.ListedObject

// WalkKeys passes the keys under prefix to visit, in order and about a thousand at a time.
func WalkKeys(
	ctx context.Context, index Index, bucket model.BucketID, prefix string, visit func([]KeyHistory) error,
) error {
	return walkKeys(ctx, index, bucket, prefix, indexquery.ListObjectsQuery{IncludesOrigins: true}, visit)
}

// WalkKeysWithDetails is WalkKeys with the Details of each version in place of its Origin.
func WalkKeysWithDetails(
	ctx context.Context, index Index, bucket model.BucketID, prefix string, visit func([]KeyHistory) error,
) error {
	return walkKeys(ctx, index, bucket, prefix, indexquery.ListObjectsQuery{IncludesDetails: true}, visit)
}

func walkKeys(
	ctx context.Context, index Index, bucket model.BucketID, prefix string, query indexquery.ListObjectsQuery,
	visit func([]KeyHistory) error,
) error {
	query.Range = indexquery.ListRange{Bucket: bucket, Prefix: prefix, Limit: model.MaxListCount}
	query.AllVersions = true
	var unfinished KeyHistory
	for {
		result, _, err := RunQuery(ctx, index, indexquery.Query{ListObjects: new(query)})
		if err != nil {
			return err
		}
		page := result.Objects
		for position, origin := range page.Origins {
			page.Objects[position].Origin = origin
			page.Objects[position].TagsReplacedAt = page.TagReplacementTimes[position]
		}
		for position := range page.Details {
			page.Objects[position].Details = &page.Details[position]
		}
		var keys []KeyHistory
		for _, listed := range page.Objects {
			if len(unfinished) > 0 && unfinished[0].Key != listed.Key {
				keys, unfinished = append(keys, unfinished), nil
			}
			unfinished = append(unfinished, listed)
		}
		if !page.IsTruncated && len(unfinished) > 0 {
			keys = append(keys, unfinished)
		}
		if err := visit(keys); err != nil || !page.IsTruncated {
			return err
		}
		query.Range.After, query.AfterVersion = page.NextKey, page.NextVersion
	}
}
