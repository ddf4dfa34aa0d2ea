package index

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/query"
)

// storedVersion is a version in a bucket. As a label, it is the one for which a blob was written.
type storedVersion struct {
	bucket model.BucketID
	*model.Object
}

func (v storedVersion) getKey() indexcmd.ObjectKey {
	return indexcmd.ObjectKey{Bucket: v.bucket, Key: v.Key}
}

// sharingFixture has a bucket without versioning and one with it, and knows the label of every blob.
type sharingFixture struct {
	*fixture
	buckets []model.BucketID
	labels  map[model.BlobID]storedVersion
}

func newSharingFixture(t *testing.T, seed uint64) *sharingFixture {
	f := &sharingFixture{fixture: newFixture(t, seed), labels: map[model.BlobID]storedVersion{}}
	f.requireCommit(buildAddKey(model.GenerateDataKey(), true))
	f.buckets = []model.BucketID{
		f.createBucket(model.Bucket{Name: "plain"}),
		f.createBucket(model.Bucket{Name: "versioned", Versioning: model.VersioningEnabled}),
	}
	return f
}

// sealNewBlob gives object a new blob that is large enough for a stripe.
func (f *sharingFixture) sealNewBlob(bucket model.BucketID, object *model.Object) {
	blob := f.drawBlob()
	blob.Size = uint32(model.ComputeSealedSize(model.MinCodedSize))
	object.Size, object.Blobs = model.MinCodedSize, []model.BlobRef{blob}
	object.Seals = model.Seals{{Key: f.Index.GetState().SealingKey, Salt: [16]byte{1}}}
	f.labels[blob.ID] = storedVersion{bucket, object}
}

func (f *sharingFixture) putVersion(target storedVersion) storedVersion {
	f.sealNewBlob(target.bucket, target.Object)
	target.Version = f.requireCommit(indexcmd.Command{PutObject: &indexcmd.PutObject{
		Bucket: target.bucket, Object: *target.Object, Placement: f.buildPlacement(),
	}}).Version
	return target
}

func buildSharedCopy(source, target storedVersion) indexcmd.Command {
	command := &indexcmd.PutObject{
		Bucket: target.bucket, Object: *target.Object,
		SharedSource: &indexcmd.SharedSource{Key: source.getKey(), Version: source.Version},
	}
	command.Object.Size = source.Size
	return indexcmd.Command{PutObject: command}
}

func (f *sharingFixture) rewriteVersion(version storedVersion) {
	rewritten := *version.Object
	f.sealNewBlob(version.bucket, &rewritten)
	f.requireCommit(indexcmd.Command{ReplaceBlobs: &indexcmd.ReplaceBlobs{
		Target: version.getKey(), Version: version.Version, IfFirstBlob: version.Blobs[0].ID, Blobs: rewritten.Blobs,
		Seals: rewritten.Seals, Placement: f.buildPlacement(), SealedTags: version.Attributes.Tags,
	}})
}

// listVersions omits delete markers.
func (f *sharingFixture) listVersions() (versions []storedVersion) {
	require.NoError(f, f.ReadView(func(v *query.View) {
		for _, bucket := range f.buckets {
			cursor := v.OpenVersionCursor(bucket, "", true)
			for cursor.SeekKey(""); cursor.IsValid(); cursor.Advance() {
				if row := cursor.ReadRow(); !row.IsDeleteMarker {
					versions = append(versions, storedVersion{bucket, &row.Object})
				}
			}
			cursor.Close()
		}
	}))
	return versions
}

func (f *sharingFixture) listStaleVersions(minAge time.Duration, dueBelow model.Generation) (ids []model.VersionID) {
	require.NoError(f, f.ReadView(func(v *query.View) {
		for stale := range v.ScanStaleCopies(minAge, dueBelow) {
			ids = append(ids, stale.Version)
		}
	}))
	return ids
}

func (f *sharingFixture) drawPairs(name string) []model.Pair {
	return [][]model.Pair{nil, {{Name: name, Value: "1"}}, {{Name: name, Value: "2"}}}[f.random.IntN(3)]
}

func (f *sharingFixture) drawTarget() storedVersion {
	return storedVersion{f.buckets[f.random.IntN(2)], &model.Object{
		Key: fmt.Sprint(f.random.IntN(2)), StorageClass: model.ClassStandardIA * model.StorageClass(f.random.IntN(2)),
		Attributes: model.Attributes{Headers: f.drawPairs("x-amz-meta-name"), Tags: f.drawPairs("name")},
	}}
}

func (f *sharingFixture) changeRandomVersion(version storedVersion) {
	switch target := f.drawTarget(); f.random.IntN(9) {
	case 0, 1, 2:
		if f.random.IntN(2) == 0 {
			target.bucket, target.Key = version.bucket, version.Key
		}
		result := f.commit(buildSharedCopy(version, target))
		require.Equal(f, version.StorageClass.IsCoded() && !target.StorageClass.IsCoded(), result.Error != nil)
	case 3, 4:
		f.requireCommit(buildDelete(version.bucket, version.Key, version.Version))
	case 5:
		f.requireCommit(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: version.getKey(), Version: version.Version, SetTags: true, Tags: target.Attributes.Tags,
		}})
	case 6:
		f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
			TransitionVersion: &indexcmd.TransitionVersion{
				Target: version.getKey(), Version: version.Version, Class: model.ClassGlacierIR,
				KnownIndex: math.MaxInt64,
			},
		}})
	case 7:
		f.rewriteVersion(version)
	default:
		if current := f.resolveObject("versioned", version.Key, model.LatestVersion); current != nil &&
			version.bucket == f.buckets[1] {
			f.requireCommit(indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
				Target: version.getKey(), SourceBucket: version.bucket, SourceVersion: version.Version,
				IfNewest: current.Version,
			}})
		}
	}
}

// checkVersions requires that the proof of erasure can find every label with a deleted key or attribute, and that
// no version in model.ClassStandard is about to lose its replicas.
func (f *sharingFixture) checkVersions() {
	require.NoError(f, indextest.Audit(f.Index))
	versions, staleVersions := f.listVersions(), f.listStaleVersions(0, 0)
	queue := f.query(indexquery.Query{Coding: &indexquery.CodingQuery{Limit: 1000}}).Coding.Blobs
	for _, version := range versions {
		label := f.labels[version.Blobs[0].ID]
		isAccountedFor := slices.ContainsFunc(versions, func(other storedVersion) bool {
			return other.Blobs[0] == version.Blobs[0] && other.getKey() == label.getKey() &&
				(other.Attributes.Includes(label.Attributes) || other.History.HasRemovedSealedTag())
		})
		require.True(f, isAccountedFor || slices.Contains(staleVersions, version.Version))
		isQueued := slices.ContainsFunc(queue,
			func(queued indexquery.QueuedBlob) bool { return queued.Blob == version.Blobs[0] })
		require.False(f, isQueued && !version.StorageClass.IsCoded())
	}
}

func TestRandomCopiesKeepTheirBlobsAndHideNoStaleLabel(t *testing.T) {
	t.Parallel()
	rewrittenCount := 0
	for seed := range uint64(8) {
		f := newSharingFixture(t, seed)
		for step := range 150 {
			if versions := f.listVersions(); len(versions) == 0 || f.random.IntN(12) == 0 {
				f.putVersion(f.drawTarget())
			} else {
				f.changeRandomVersion(versions[f.random.IntN(len(versions))])
			}
			if step%50 == 0 {
				f.passGracePeriod()
			}
			f.checkVersions()
		}
		staleVersions := f.listStaleVersions(0, 0)
		for _, version := range f.listVersions() {
			if slices.Contains(staleVersions, version.Version) {
				f.rewriteVersion(version)
				rewrittenCount++
			}
		}
		f.checkVersions()
		require.False(t, f.Index.GetState().HasStaleLabels)
	}
	require.Positive(t, rewrittenCount)
}

func TestCopyOfRemovedSourceIsRefusedAlsoWithinOneBatch(t *testing.T) {
	t.Parallel()
	f := newSharingFixture(t, 1)
	source := f.putVersion(storedVersion{f.buckets[0], &model.Object{Key: "a"}})
	copyTo := func(key string) indexcmd.Command {
		return buildSharedCopy(source, storedVersion{f.buckets[1], &model.Object{Key: key}})
	}
	deletion := buildDelete(source.bucket, "a", model.LatestVersion)
	results := f.applyBatch(f.buildBatch(copyTo("before"), deletion, copyTo("after"))).Results
	require.Nil(t, results[0].Error)
	require.Equal(t, indexcmd.ErrSourceNotShareable.Message, results[2].Error.Message)
	f.passGracePeriod()
	require.Equal(t, source.Blobs, f.listBlobs())
	require.NoError(t, indextest.Audit(f.Index))
}

func TestCopyDoesNotSpreadBlobsThatAReencryptionHasRefused(t *testing.T) {
	t.Parallel()
	f := newSharingFixture(t, 1)
	source := f.putVersion(storedVersion{f.buckets[0], &model.Object{Key: "a"}})
	command := buildSharedCopy(source, storedVersion{f.buckets[0], &model.Object{Key: "b"}})
	f.requireCommit(buildAddKey(model.GenerateDataKey(), false))
	f.requireCommit(command)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{RefuseFormerKeys: true}})
	f.requireRejection(indexcmd.ErrSourceNotShareable.Code, command)
}

func TestChangeOfCacheControlLeavesNoStaleLabel(t *testing.T) {
	t.Parallel()
	f := newSharingFixture(t, 1)
	withHeader := func(name, value string) storedVersion {
		headers := []model.Pair{{Name: name, Value: value}}
		return storedVersion{f.buckets[0], &model.Object{Key: "a", Attributes: model.Attributes{Headers: headers}}}
	}
	for name, expected := range map[string]bool{"cache-control": false, "content-disposition": true} {
		f.requireCommit(buildSharedCopy(f.putVersion(withHeader(name, "1")), withHeader(name, "2")))
		require.Equal(t, expected, f.Index.GetState().HasStaleLabels, name)
	}
}

func TestStaleLabelIsDueByAgeOrOnRequestAndItsReleaseStaysInTheGenerationLog(t *testing.T) {
	t.Parallel()
	f := newSharingFixture(t, 1)
	f.advanceTime(3*time.Second, time.Second)
	source := f.putVersion(storedVersion{f.buckets[0], &model.Object{Key: "a"}})
	f.requireCommit(buildSharedCopy(source, storedVersion{f.buckets[0], &model.Object{Key: "b"}}))
	require.Empty(t, f.listStaleVersions(0, 0))
	f.requireCommit(buildDelete(source.bucket, "a", model.LatestVersion))
	staleSince := f.Index.GetState().Generation
	f.advanceTime(5*time.Second, time.Second)
	require.Empty(t, f.listStaleVersions(6*time.Second, staleSince))
	require.Len(t, f.listStaleVersions(5*time.Second, 0), 1)
	require.Len(t, f.listStaleVersions(time.Hour, staleSince+1), 1)
	readLog := func() indexquery.QueryResult { return f.query(indexquery.Query{GenerationLog: true}) }
	require.Equal(t, indexquery.StaleLabels{Count: 1, Oldest: &staleSince}, readLog().StaleLabels)

	f.rewriteVersion(f.listVersions()[0])
	releasedIn := f.Index.GetState().Generation
	require.Equal(t, indexquery.StaleLabels{OldestReleased: &staleSince}, readLog().StaleLabels)
	for range 120 {
		f.advanceTime(time.Second, time.Second)
		releases := slices.DeleteFunc(readLog().GenerationLog,
			func(end indexquery.GenerationEnd) bool { return end.OldestReleasedLabel == nil })
		require.Len(t, releases, 1)
		require.Equal(t, staleSince, *releases[0].OldestReleasedLabel)
		require.GreaterOrEqual(t, releases[0].Generation, releasedIn)
	}
}

func TestTransitionsFollowTheAgeAndTheNewerVersions(t *testing.T) {
	t.Parallel()
	f := newSharingFixture(t, 1)
	f.requireCommit(indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: f.buckets[1], SetLifecycle: true,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, Transitions: []model.Transition{
			{Class: model.ClassGlacierIR, Date: f.now.Add(8 * day).UnixMilli()},
			{Class: model.ClassStandardIA, Days: 5},
			{Class: model.ClassOneZoneIA, Days: 2, IsNoncurrent: true, NewerNoncurrentVersions: 1},
		}}},
	}})
	requireClasses := func(expected ...model.StorageClass) {
		var actual []model.StorageClass
		for _, version := range f.listVersions() {
			actual = append(actual, version.StorageClass)
		}
		require.Equal(t, expected, actual)
		f.checkVersions()
	}
	for range 3 {
		f.putVersion(storedVersion{f.buckets[1], &model.Object{Key: "a"}})
	}
	f.advanceTime(2*day, day/8)
	requireClasses(model.ClassStandard, model.ClassStandard, model.ClassStandard)
	f.advanceTime(2*day, day/8)
	requireClasses(model.ClassStandard, model.ClassStandard, model.ClassOneZoneIA)
	f.advanceTime(3*day, day/8)
	requireClasses(model.ClassStandardIA, model.ClassStandard, model.ClassOneZoneIA)
	f.advanceTime(3*day, day/8)
	requireClasses(model.ClassGlacierIR, model.ClassStandard, model.ClassOneZoneIA)
}

func TestCopyIsNotSharedIfItsRecordHasTagsThatTheSourceLost(t *testing.T) {
	f := newSharingFixture(t, 1)
	tags := []model.Pair{{Name: "album", Value: "summer"}}
	object := &model.Object{Key: "photo", Attributes: model.Attributes{Tags: tags}}
	source := f.putVersion(storedVersion{f.buckets[0], object})
	buildCopy := func(keptTags []model.Pair) indexcmd.Command {
		command := buildSharedCopy(source, storedVersion{source.bucket, &model.Object{Key: source.Key}})
		var record model.Object
		f.sealNewBlob(source.bucket, &record)
		command.PutObject.Source = indexcmd.SelfCopy{Version: source.Version, KeepsTags: true}
		command.PutObject.SharedSource.Record = &indexcmd.CopyRecord{
			Blob: record.Blobs[0], Seal: record.Seals[0], Placement: *f.buildPlacement(),
			FirstSharedBlob: source.Blobs[0].ID, KeptTags: keptTags,
		}
		return command
	}
	result := f.commit(buildCopy([]model.Pair{{Name: "person", Value: "removed"}}))
	require.Equal(t, indexcmd.ErrSourceNotShareable, result.Error)
	f.requireCommit(buildCopy(tags))
}
