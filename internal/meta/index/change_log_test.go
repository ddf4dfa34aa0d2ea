package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func (f *fixture) readChanges(query change.Query) (changes []change.Change, _ change.Horizon) {
	for {
		page := f.query(indexquery.Query{Changes: &query}).Changes
		changes, query.After = append(changes, page.Changes...), page.End
		if !page.IsTruncated {
			return changes, page.Horizon
		}
	}
}

func TestEveryDestroyedVersionOfAVersionedBucketIsRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningSuspended})
	var after model.LogIndex
	var previous []indexquery.ListedObject
	runVersionWorkload(f, bucket, func(result indexcmd.BatchResult) {
		changes, _ := f.readChanges(change.Query{Log: change.LogDestructions, After: after})
		isDestroyed, isListed := map[model.VersionID]bool{}, map[model.VersionID]bool{}
		for _, recorded := range changes {
			require.Equal(t, result.Index, recorded.LogIndex)
			require.Nil(t, result.Results[recorded.Position].Error)
			isDestroyed[recorded.Destroyed.ID] = true
		}
		listed := f.listKeyVersions(bucket, "")
		for _, version := range listed {
			isListed[version.Version] = true
			require.False(t, isDestroyed[version.Version])
		}
		for _, version := range previous {
			require.NotEqual(t, isListed[version.Version], isDestroyed[version.Version])
		}
		after, previous = result.Index, listed
	})
}

func TestChangeLogIsDroppedWithinAnErasureInterval(t *testing.T) {
	t.Parallel()
	const erasureInterval = time.Minute
	f := newFixture(t, 1)
	f.planner.SetErasureInterval(erasureInterval)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningSuspended})
	for range 100 {
		f.requireCommit(f.buildPut(bucket, "photo"))
		f.advanceTime(time.Second, time.Second)
	}
	const maxAge = 45 * time.Second
	changes, horizon := f.readChanges(change.Query{Log: change.LogDestructions})
	require.InDelta(t, maxAge.Seconds()*15/16, len(changes), maxAge.Seconds()/16+1)
	require.Equal(t, changes[0].Time-1000, horizon.Time)
	oldest := f.query(indexquery.Query{OldestCompletion: true}).OldestChange
	require.WithinRange(t, time.UnixMilli(oldest), f.now.Add(-46*time.Second), f.now.Add(-38*time.Second))
	f.advanceTime(erasureInterval, time.Second)
	require.Zero(t, f.query(indexquery.Query{OldestCompletion: true}).OldestChange)
}

func TestPagesOfChangesSelectABucketAndAPrefix(t *testing.T) {
	t.Parallel()
	const keyCount = 30_000
	f := newFixture(t, 1)
	var buckets []model.BucketID
	for _, name := range []string{"even", "odd"} {
		buckets = append(buckets, f.createBucket(model.Bucket{Name: name, Versioning: model.VersioningSuspended}))
	}
	for range 2 {
		f.commitMany(keyCount, func(i int) indexcmd.Command { return f.buildPut(buckets[i%2], formatKey(i)) })
	}
	require.True(t, f.query(indexquery.Query{Changes: &change.Query{Log: change.LogDestructions}}).Changes.IsTruncated)
	changes, _ := f.readChanges(change.Query{Log: change.LogDestructions, Bucket: buckets[1], Prefix: "key-002"})
	require.Len(t, changes, 5000)
	for position, recorded := range changes {
		require.Equal(t, formatKey(20_001+2*position), recorded.Key)
	}
}
