package index

import (
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// maxDocumentBytesPerRead keeps the buckets in a response far below the largest message.
const maxDocumentBytesPerRead = 16 << 20

// Read answers the queries from one view, which the returned State describes. It runs concurrently
// with Apply and other reads. The results may share immutable values with the index.
func (x *Index) Read(queries []indexquery.Query) ([]indexquery.QueryResult, indexquery.State, error) {
	results := make([]indexquery.QueryResult, len(queries))
	var described indexquery.State
	err := x.readView(func(v *view) {
		described = v.buildWireState()
		v.answerQueries(x.lookupSlots, results, func(i int) indexquery.Query { return queries[i] })
		x.metrics.skippedTombstones.Add(float64(v.tombstoneCount))
	})
	if err != nil {
		return nil, indexquery.State{}, err
	}
	x.metrics.queries.Add(float64(len(queries)))
	return results, described, nil
}

// answerQueries fills each result with the answer to the query of the same index. The lookups that
// miss the row cache are read last, in parallel.
func (v *view) answerQueries(slots *semaphore.Weighted, results []indexquery.QueryResult, getQuery func(int) indexquery.Query) {
	var misses []int
	for i := range results {
		query := getQuery(i)
		if err := v.answerQuery(&query, &results[i]); err != nil {
			results[i] = indexquery.QueryResult{Error: model.ClassifyError(err)}
		} else if query.Resolve != nil && !v.resolveCachedObject(query.Resolve, &results[i]) {
			misses = append(misses, i)
		}
	}
	v.readInParallel(slots, len(misses), func(reader *view, i int) {
		results[misses[i]].Object = reader.loadObject(getQuery(misses[i]).Resolve)
	})
}

func (v *view) answerQuery(query *indexquery.Query, result *indexquery.QueryResult) (err error) {
	switch {
	case v.Cluster == 0:
		err = model.Errorf(model.CodeUnavailable, "the cluster is not initialized")
	case query.Resolve != nil:
		if err = v.checkOpen(query); err == nil {
			err = v.resolveConfig(query.Resolve, result)
		}
	case query.ListObjects != nil:
		result.Objects, err = v.listObjects(query.ListObjects)
	case query.ListUploads != nil:
		result.Uploads, err = v.listUploads(query.ListUploads)
	case query.ListParts != nil:
		result.Parts, err = v.listParts(query.ListParts)
	case query.ListBuckets:
		result.Buckets = copySortedValues(v.bucketsByName)
		for i := range result.Buckets {
			result.Buckets[i].Lifecycle, result.Buckets[i].Documents = nil, nil
		}
	case query.BucketUsage:
		result.BucketUsage, err = v.listUsage()
	case query.ListAccessKeys:
		result.AccessKeys = copySortedValues(v.accessKeys)
		for i := range result.AccessKeys {
			result.AccessKeys[i].Secret = ""
		}
	case query.UnlinkedBlobs != nil:
		result.UnlinkedBlobs, err = v.readUnlinkedBlobs(query.UnlinkedBlobs)
	case query.Restores:
		result.Restores = &indexquery.RestoreHistory{Points: v.RestorePoints, DeletionFloor: v.DeletionFloor}
	case query.GenerationLog:
		for _, end := range loadRecords[indexquery.GenerationEnd](&v.rowReader, tableGenerationLog) {
			result.GenerationLog = append(result.GenerationLog, *end)
		}
	case query.DataKeys:
		result.DataKeys = v.dataKeys.keys
	case query.Settings:
		result.Settings = &v.Settings
	case query.MapSince != nil:
		result.Map = v.placementMap.DeltaSince(*query.MapSince)
	case query.Partition != nil:
		result.Partition, err = v.readPartition(query.Partition)
	case query.Deletions != nil:
		result.Deletions, err = v.readDeletions(query.Deletions)
	case query.Manifests != nil:
		result.Manifests, err = v.readManifests(query.Manifests)
	default:
		err = model.Errorf(model.CodeInvalidRequest, "the query has no operation")
	}
	return err
}

// resolveConfig answers a lookup except for its object.
func (v *view) resolveConfig(query *indexquery.ResolveQuery, result *indexquery.QueryResult) error {
	bucket := v.bucketsByName[query.Bucket]
	if query.IncludeConfig {
		result.Bucket, result.AccessKey = bucket, v.accessKeys[query.AccessKeyID]
	}
	if result.Bucket != nil {
		for _, document := range bucket.Documents {
			v.documentBytes += len(document)
		}
		if v.documentBytes > maxDocumentBytesPerRead {
			return model.Errorf(model.CodeOverloaded, "the bucket settings of one batch of lookups exceed %d bytes",
				maxDocumentBytesPerRead)
		}
	}
	return nil
}

// copySortedValues returns copies of the records in the order of their names.
func copySortedValues[Record any](records map[string]*Record) (sorted []Record) {
	for _, name := range slices.Sorted(maps.Keys(records)) {
		sorted = append(sorted, *records[name])
	}
	return sorted
}
