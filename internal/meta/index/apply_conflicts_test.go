package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func findSlotCollision(bucket model.BucketID, key string) string {
	for number := 0; ; number++ {
		other := formatKey(number)
		if rows.HashChange(bucket, other).GetSlot() == rows.HashChange(bucket, key).GetSlot() {
			return other
		}
	}
}

func TestOldKnownIndexConflictsOnlyWithChangesToItsOwnKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	deleted, knownIndex := findSlotCollision(bucket, "copy"), f.GetState().Index
	f.requireCommit(buildDelete(bucket, deleted, model.LatestVersion))
	f.advanceTime(testGrace, time.Second)
	require.Equal(t, model.CodeConflict, getCode(f.commitKnowing(knownIndex, f.buildPut(bucket, deleted)).Error))
	require.Nil(t, f.commitKnowing(knownIndex, f.buildPut(bucket, "copy")).Error)

	f.advanceTime(2*testGrace, time.Second)
	require.Equal(t, model.CodeConflict, getCode(f.commitKnowing(knownIndex, f.buildPut(bucket, deleted)).Error))
	require.NoError(t, f.readView(func(v *view) {
		require.False(t, v.HasPrefix(rows.TableRecentChange.EncodePrefix()))
	}))
}

func TestDelayedCommandHasItsOwnKnownIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	knownIndex := f.GetState().Index
	f.requireCommit(f.buildPut(bucket, "a"))
	batch := f.buildBatch(buildDelete(bucket, "a", model.LatestVersion),
		f.buildPut(bucket, "b"), f.buildPut(bucket, "a"))
	batch.DelayedKnownIndexes = map[int]model.LogIndex{0: knownIndex, 1: knownIndex}
	result := f.applyBatch(batch)
	require.Equal(t, f.GetState().Index, result.Index)
	require.Equal(t, model.CodeConflict, getCode(result.Results[0].Error))
	require.Nil(t, result.Results[1].Error)
	require.Nil(t, result.Results[2].Error)
}

func TestEarlierCommandOfABatchHidesNoConflict(t *testing.T) {
	t.Parallel()
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: versioning})
		for _, key := range []string{"overwritten", "deleted", "version deleted"} {
			f.requireCommit(f.buildPut(bucket, key))
			knownIndex := f.GetState().Index
			version := f.requireCommit(f.buildPut(bucket, key)).Version
			first := map[string]indexcmd.Command{
				"overwritten":     f.buildPut(bucket, key),
				"deleted":         buildDelete(bucket, key, model.LatestVersion),
				"version deleted": buildDelete(bucket, key, version),
			}[key]
			batch := f.buildBatch(first, f.buildPut(bucket, key), f.buildPut(bucket, key))
			batch.DelayedKnownIndexes = map[int]model.LogIndex{1: knownIndex}
			results := f.applyBatch(batch).Results
			require.Nil(t, results[0].Error, key)
			require.Equal(t, model.CodeConflict, getCode(results[1].Error), key)
			require.Nil(t, results[2].Error, key)
		}
	}
}

func TestLateDeleteBucketConflictsWithRepeatedCreateBucket(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	knownIndex := f.GetState().Index
	f.commit(indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos"}})
	require.Equal(t, model.CodeConflict,
		getCode(f.commitKnowing(knownIndex, indexcmd.Command{DeleteBucket: &bucket}).Error))
	require.Nil(t, f.commitKnowing(knownIndex, f.buildPut(bucket, "a")).Error, "uploads are unaffected")
}

func TestSlowGatewayClockExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	for name, downtime := range map[string]time.Duration{"running": 0, "after a long stop": 100 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			rule := model.LifecycleRule{IsEnabled: true, ExpirationDays: 90}
			bucket := f.createBucket(model.Bucket{Name: "photos", Lifecycle: []model.LifecycleRule{rule}})
			f.now = f.now.Add(downtime)
			f.advanceTime(time.Second, time.Second/2)
			batch := f.buildBatch(f.buildPut(bucket, "photo"))
			batch.Time = f.now.AddDate(-1, 0, 0).UnixMilli()
			require.InDelta(t, f.now.UnixMilli(), f.applyBatch(batch).Results[0].ModifiedAt, 1000)

			f.requireCommit(f.buildPut(bucket, "from another gateway"))
			f.advanceTime(5*time.Second, time.Second)
			require.NotNil(t, f.resolveObject("photos", "photo", model.LatestVersion))
		})
	}
}
