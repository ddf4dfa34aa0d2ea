package index

import (
	"slices"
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

// A consumer that sees nothing but the changes must know every version of the bucket.
func TestRecordedChangesReproduceTheVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", HasSubscriber: true})
	var after model.LogIndex
	versions, currentVersions := map[model.VersionID]string{}, map[string]model.VersionID{}
	kinds := map[change.Kind]bool{}
	runVersionWorkload(f, bucket, func(result indexcmd.BatchResult) {
		changes, _ := f.readChanges(change.Query{After: after})
		destructions, _ := f.readChanges(change.Query{Log: change.LogDestructions, After: after})
		after = result.Index
		for _, recorded := range changes {
			require.Equal(t, result.Index, recorded.LogIndex)
			require.Nil(t, result.Results[recorded.Position].Error)
			require.Equal(t, currentVersions[recorded.Key], recorded.ReplacedVersion)
			kinds[recorded.Kind], currentVersions[recorded.Key] = true, recorded.CurrentVersion
			versions[recorded.Version.ID] = recorded.Key
			delete(versions, recorded.Destroyed.ID)
		}
		listed := map[model.VersionID]string{}
		for _, version := range f.listKeyVersions(bucket, "") {
			listed[version.Version] = version.Key
			isCurrent := version.IsLatest && !version.IsDeleteMarker
			require.Equal(t, isCurrent, currentVersions[version.Key] == version.Version)
		}
		require.Equal(t, listed, versions)
		isVersioned := f.state.Load().BucketsByID[bucket].Versioning != model.VersioningOff
		require.ElementsMatch(t, destructions, slices.DeleteFunc(changes,
			func(recorded change.Change) bool { return recorded.Destroyed.ID == 0 || !isVersioned }))
	})
	require.Len(t, kinds, int(change.KindAttributeExpiry))
}

func TestChangeLogsAreDroppedWithinAnErasureInterval(t *testing.T) {
	t.Parallel()
	const erasureInterval = time.Minute
	f := newFixture(t, 1)
	f.planner.SetErasureInterval(erasureInterval)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningSuspended, HasSubscriber: true})
	for range 100 {
		f.requireCommit(f.buildPut(bucket, "photo"))
		f.advanceTime(time.Second, time.Second)
	}
	for log, maxAge := range map[change.Log]time.Duration{
		change.LogSubscribed: testGrace, change.LogDestructions: 45 * time.Second,
	} {
		changes, horizon := f.readChanges(change.Query{Log: log})
		require.InDelta(t, maxAge.Seconds()*15/16, len(changes), maxAge.Seconds()/16+1)
		require.Equal(t, changes[0].Time-1000, horizon.Time)
	}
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
		bucket := f.createBucket(model.Bucket{Name: name})
		f.requireCommit(f.buildPut(bucket, "key-002 without a subscriber"))
		update := &indexcmd.UpdateBucket{Bucket: bucket, HasSubscriber: new(true)}
		f.requireCommit(indexcmd.Command{UpdateBucket: update})
		buckets = append(buckets, bucket)
	}
	f.commitMany(keyCount, func(i int) indexcmd.Command { return f.buildPut(buckets[i%2], formatKey(i)) })
	require.True(t, f.query(indexquery.Query{Changes: &change.Query{}}).Changes.IsTruncated)
	changes, _ := f.readChanges(change.Query{Bucket: buckets[1], Prefix: "key-002"})
	require.Len(t, changes, 5000)
	for position, recorded := range changes {
		require.Equal(t, formatKey(20_001+2*position), recorded.Key)
	}
}
