package index

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// replayVariant is a way to apply a log that must change no result, answer or checksum.
type replayVariant struct {
	tuning     Tuning
	cacheBytes int64
	// maxGroupSize bounds the proposals of one Apply.
	maxGroupSize int
	// startedGroupCount groups are executed before the first of them is stored, and while it is.
	startedGroupCount int
}

var replayVariants = map[string]replayVariant{
	"defaults":                  {},
	"no row cache":              {tuning: Tuning{DisablesRowCache: true}},
	"no blob filter":            {tuning: Tuning{DisablesBlobFilter: true}},
	"no table reads":            {tuning: Tuning{DisablesTableReads: true}},
	"frequent table reads":      {tuning: Tuning{DisablesRowCache: true, RecentKeyCount: 3}},
	"no packing":                {tuning: Tuning{DisablesPacking: true}},
	"no prefetch":               {tuning: Tuning{DisablesPrefetch: true}},
	"few recent keys":           {tuning: Tuning{RecentKeyCount: 3}, maxGroupSize: 2},
	"small caches":              {cacheBytes: 128 << 10},
	"single proposals":          {maxGroupSize: 1},
	"large groups":              {maxGroupSize: 1000},
	"pipeline":                  {maxGroupSize: 2, startedGroupCount: 1},
	"deep pipeline":             {maxGroupSize: 3, startedGroupCount: 5, tuning: Tuning{RecentKeyCount: 3}},
	"pipeline without prefetch": {maxGroupSize: 2, startedGroupCount: 3, tuning: Tuning{DisablesPrefetch: true}},
	"no cache or filter": {maxGroupSize: 1, tuning: Tuning{
		DisablesRowCache: true, DisablesTableReads: true, DisablesBlobFilter: true, DisablesPrefetch: true,
	}},
}

func TestOneLogGivesEqualResultsWithEachCacheFilterAndGroupSize(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := runWorkload(t, seed)
			// A repeated command names a blob that the index has, which only a correct blob filter shows.
			bucket := f.createBucket(model.Bucket{Name: "repeated"})
			for number := range 20 {
				put := f.buildPut(bucket, formatKey(number))
				f.requireCommit(put)
				f.advanceTime(time.Duration(number%3)*time.Second, time.Second)
				f.requireRejection(model.CodeInvalidRequest, put)
			}
			for _, name := range slices.Sorted(maps.Keys(replayVariants)) {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					original := *f
					original.TB, original.random = t, rand.New(rand.NewPCG(seed, 1))
					original.replayWithFaults(replayVariants[name])
				})
			}
		})
	}
}

// listLoggedLookups returns a lookup of each key and version that the log names in an existing bucket.
func (f *fixture) listLoggedLookups() (lookups []indexquery.ResolveQuery) {
	for _, target := range joinTargets(f.decodeBatches(f.log)) {
		if bucket := f.state.Load().BucketsByID[target.key.Bucket]; bucket != nil {
			lookups = append(lookups,
				indexquery.ResolveQuery{Bucket: bucket.Name, Key: target.key.Key, Version: target.version})
		}
	}
	return lookups
}

// applyGroups applies the next groups of the fixture's log to replica, and compares their results.
func (f *fixture) applyGroups(replica *Index, variant replayVariant) {
	bounds := []int{int(replica.GetPosition().Index)}
	for end := bounds[0]; end < len(f.log) && len(bounds) <= max(1, 2*variant.startedGroupCount); {
		end = min(len(f.log), end+1+f.random.IntN(cmp.Or(variant.maxGroupSize, 12)))
		bounds = append(bounds, end)
	}
	getGroup := func(group int) ([]model.Proposal, model.AppliedPosition) {
		return f.log[bounds[group]:bounds[group+1]], model.AppliedPosition{Index: model.LogIndex(bounds[group+1])}
	}
	groupCount := len(bounds) - 1
	for group := range min(groupCount, variant.startedGroupCount) {
		require.NoError(f, replica.StartApply(getGroup(group)))
	}
	for group := range groupCount {
		var workers errgroup.Group
		workers.Go(func() error {
			replica.Prefetch(f.log[bounds[group]:min(len(f.log), bounds[group+1]+8)])
			return nil
		})
		if f.random.IntN(2) == 0 {
			require.NoError(f, workers.Wait())
		}
		if next := group + variant.startedGroupCount; next > group && next < groupCount {
			workers.Go(func() error { return replica.StartApply(getGroup(next)) })
		}
		results, err := replica.Apply(getGroup(group))
		require.NoError(f, errors.Join(err, workers.Wait()))
		require.Equal(f, f.results[bounds[group]:bounds[group+1]], results)
	}
}

// replayWithFaults applies the fixture's log to a second index in random groups, with crashes,
// flushes and installs between them. Neither a result nor the final state may differ.
func (f *fixture) replayWithFaults(variant replayVariant) {
	fs := vfs.NewCrashableMem()
	openReplica := func() *Index {
		cacheBytes := cmp.Or(variant.cacheBytes, testCacheBytes)
		return openConfiguredIndex(f, Config{FS: fs, CacheBytes: cacheBytes, Tuning: variant.tuning})
	}
	lookups := f.listLoggedLookups()
	lookUpAll := func(index *Index) []indexquery.ResolveResult {
		results, _, _, err := index.LookUp(lookups)
		require.NoError(f, err)
		return results
	}
	replica := openReplica()
	for replica.GetPosition().Index < f.GetPosition().Index {
		f.applyGroups(replica, variant)
		switch f.random.IntN(8) {
		case 0:
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: f.random})
			require.NoError(f, replica.Close())
			replica = openReplica()
		case 1:
			_, err := replica.Checkpoint("/checkpoint")
			require.NoError(f, err)
			require.NoError(f, replica.Install("/checkpoint"))
		case 2:
			require.NoError(f, replica.Sync())
		case 3:
			require.NoError(f, replica.database.Flush())
		case 4:
			lookUpAll(replica) // It fills the caches.
		}
	}
	require.Equal(f, lookUpAll(f.Index), lookUpAll(replica))
	require.Equal(f, computeTestChecksum(f, f.Index), computeTestChecksum(f, replica))
}
