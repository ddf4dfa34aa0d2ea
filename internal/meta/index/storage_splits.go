package index

import (
	"bytes"
	"runtime"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
)

// minSplitTableBytes leaves out the tables that hold too few rows for a range of their own.
const minSplitTableBytes = 256 << 10

// getScanWorkerCount bounds the cores that one scan of the whole index takes from clients.
func getScanWorkerCount() int { return 1 + min(runtime.NumCPU(), runtime.GOMAXPROCS(0))/4 }

// listSplitKeys returns distinct sorted row keys that divide the index into ranges of about one table file. They
// differ between members, and need not exist. The caller holds databaseLock.
func (x *Index) listSplitKeys() (rowKeys [][]byte, err error) {
	levels, err := x.database.SSTables()
	for _, level := range levels {
		for _, file := range level {
			if file.Size >= minSplitTableBytes {
				rowKeys = append(rowKeys, file.Smallest.UserKey)
			}
		}
	}
	slices.SortFunc(rowKeys, bytes.Compare)
	return slices.CompactFunc(rowKeys, bytes.Equal), err
}

// addManifestSplits completes the results whose queries ask for splits. Before model.Format6 the next page may come
// from a member that ignores ManifestsQuery.Until.
func (x *Index) addManifestSplits(v *view, queries []indexquery.Query, results []indexquery.QueryResult) {
	for i := range results {
		page := results[i].Manifests
		if page != nil && queries[i].Manifests.MaxSplitCount > 0 && v.Format >= model.Format6 {
			rowKeys, err := x.listSplitKeys()
			v.RecordError(err)
			page.Splits = query.SelectManifestSplits(rowKeys, queries[i].Manifests.MaxSplitCount)
		}
	}
}
