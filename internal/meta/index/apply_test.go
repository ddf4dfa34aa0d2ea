package index

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/rows"
)

// restart replaces the fixture's index with one that was opened after a crash.
func (f *fixture) restart() {
	require.NoError(f, f.Sync())
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.Index = openTestIndex(f, f.fs)
	f.planner = NewMaintenancePlanner(f.Index)
}

func TestLateMutationsConflict(t *testing.T) {
	t.Parallel()
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: versioning})
		target := indexcmd.ObjectKey{Bucket: bucket, Key: "a"}
		for _, change := range []indexcmd.Command{
			buildDelete(bucket, "a", model.NullVersion), // It finds nothing.
			f.buildPut(bucket, "a"),
			{UpdateObject: &indexcmd.UpdateObject{Target: target, IsPublic: new(true)}},
			buildDelete(bucket, "a", model.LatestVersion),
			{UpdateBucket: &indexcmd.UpdateBucket{
				Bucket: bucket, DocumentKind: model.DocumentPolicy, Document: []byte("{}"),
			}},
		} {
			knownIndex := f.GetState().Index
			f.requireCommit(change)
			for range 2 {
				require.Equal(t, model.CodeConflict,
					getCode(f.commitKnowing(knownIndex, f.buildPut(bucket, "a")).Error))
				require.Equal(t, model.CodeConflict,
					getCode(f.commitKnowing(knownIndex, buildDelete(bucket, "a", model.LatestVersion)).Error))
				f.restart()
			}
			require.Equal(t, change.UpdateBucket != nil,
				f.commitKnowing(knownIndex, f.buildPut(bucket, "b")).Error != nil)
		}
	}
}

func TestLateMutationsCannotUndoAnUploadOrAPart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	knownIndex := f.GetState().Index
	ref := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: bucket, Key: "a"}}
	ref.ID = f.requireCommit(indexcmd.Command{
		CreateUpload: &indexcmd.CreateUpload{Bucket: bucket, Upload: model.Upload{Key: "a"}},
	}).Upload
	require.Equal(t, model.CodeConflict,
		getCode(f.commitKnowing(knownIndex, indexcmd.Command{DeleteBucket: &bucket}).Error))

	buildPart := func(number int) indexcmd.Command {
		return indexcmd.Command{PutPart: &indexcmd.PutPart{Upload: ref, Part: model.Part{Number: number}}}
	}
	knownIndex = f.GetState().Index
	f.requireCommit(buildPart(1))
	f.restart()
	for _, late := range []indexcmd.Command{buildPart(1), {AbortUpload: &ref}, {DeleteBucket: &bucket}} {
		require.Equal(t, model.CodeConflict, getCode(f.commitKnowing(knownIndex, late).Error))
	}
	require.Nil(t, f.commitKnowing(knownIndex, buildPart(2)).Error, "parts do not conflict with each other")
}

func TestBatchesOfOneApplyConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	next := f.GetState().Index + 1
	results, err := f.Apply([]model.Proposal{
		{Index: next, Data: codec.Marshal(f.buildBatch(f.buildPut(bucket, "a")))},
		{Index: next + 1, Data: codec.Marshal(f.buildBatch(f.buildPut(bucket, "a")))},
	}, model.AppliedPosition{Index: next + 1})
	require.NoError(t, err)
	var second indexcmd.BatchResult
	require.NoError(t, codec.Unmarshal(results[1], &second))
	require.Equal(t, model.CodeConflict, getCode(second.Results[0].Error))
}

func TestDeletedBucketStaysDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	knownIndex := f.GetState().Index
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	ref := f.createUpload(bucket, model.Upload{Key: "a"})
	f.requireCommit(f.buildPart(ref, 1))
	f.requireCommit(f.buildPut(bucket, "a"))
	f.requireRejection(model.CodeBucketNotEmpty, indexcmd.Command{DeleteBucket: &bucket})
	f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))
	f.requireCommit(indexcmd.Command{DeleteBucket: &bucket})

	require.Equal(t, model.CodeConflict,
		getCode(f.commitKnowing(knownIndex, indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos"}}).Error))
	require.NotEqual(t, bucket, f.createBucket(model.Bucket{Name: "photos"}))
	f.requireRejection(model.CodeNoSuchBucket, f.buildPut(bucket, "a"))
	f.requireRejection(model.CodeNoSuchBucket, f.buildPart(ref, 2))
	f.passGracePeriod()
	require.Empty(t, f.listBlobs())
}

func TestBatchIsAppliedOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	buildSessionBatch := func(sequence, ackedSequence uint64, command indexcmd.Command) indexcmd.Batch {
		batch := f.buildBatch(command)
		batch.Session, batch.Sequence, batch.AckedSequence = 9, sequence, ackedSequence
		return batch
	}
	delayed, put := buildSessionBatch(1, 0, f.buildPut(bucket, "b")), buildSessionBatch(2, 0, f.buildPut(bucket, "a"))
	first := f.applyBatch(put)
	require.Nil(t, f.applyBatch(buildSessionBatch(3, 1, buildDelete(bucket, "a", model.LatestVersion))).Error)
	f.restart()
	require.Equal(t, first, f.applyBatch(put))
	require.Equal(t, model.CodeOutcomeUnknown, getCode(f.applyBatch(delayed).Error), "an acknowledged sequence")
	overrun := buildSessionBatch(2+apply.ResultSlotCount, 1, f.buildPut(bucket, "c"))
	require.Equal(t, model.CodeOutcomeUnknown, getCode(f.applyBatch(overrun).Error),
		"it would replace the result of sequence 2")

	f.passGracePeriod()
	require.NoError(t, f.readView(func(v *view) { require.False(t, v.HasPrefix(rows.TableResult.EncodePrefix())) }))
	require.Equal(t, model.CodeOutcomeUnknown, getCode(f.applyBatch(put).Error), "a batch of a dropped session")
	require.Empty(t,
		f.listAllObjects(indexquery.ListObjectsQuery{Range: indexquery.ListRange{Bucket: bucket, Limit: 10}}))
}

func TestBlobEntersTheIndexOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	var puts []indexcmd.Command
	for generation := range 6 {
		put := f.buildPut(bucket, formatKey(generation))
		results := f.applyBatch(f.buildBatch(put, put)).Results
		require.Nil(t, results[0].Error)
		require.Equal(t, model.CodeInvalidRequest, getCode(results[1].Error))
		puts = append(puts, put)
		if generation == 3 {
			f.restart()
		}
		for _, repeated := range puts {
			f.requireRejection(model.CodeInvalidRequest, repeated)
		}
		f.advanceTime(testGrace/8, testGrace/8)
	}
}

func TestStalePlacementIsRejected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	belowFloor := f.buildPut(bucket, "a")
	f.passGracePeriod()
	f.requireRejection(model.CodeStalePlacement, belowFloor)
	oldIncarnation := f.buildPut(bucket, "a")
	f.requireCommit(indexcmd.Command{
		MapChange: &ring.Change{
			Register: []ring.Registration{{Disk: 1, StartID: 2, Name: "data-1", Address: "data-1:1", Weight: 1}},
		},
	})
	f.requireRejection(model.CodeStalePlacement, oldIncarnation)
	f.requireCommit(f.buildPut(bucket, "a"))
}

func TestFullIndexTakesOnlyDeletes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "a"))
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{IndexFull: new(true)}})
	f.requireRejection(model.CodeDiskFull, f.buildPut(bucket, "b"))
	require.NotZero(t, f.requireCommit(buildDelete(bucket, "a", model.LatestVersion)).Version)
}

func TestInvalidCommandsChangeNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	modifyPut := func(modify func(*indexcmd.PutObject)) indexcmd.Command {
		command := f.buildPut(bucket, "a")
		modify(command.PutObject)
		return command
	}
	before := f.GetState()
	for _, command := range []indexcmd.Command{
		{},
		{Initialize: &indexcmd.Initialize{}},
		{Maintenance: &indexcmd.Maintenance{}},
		{MapChange: &ring.Change{Retire: []model.NodeID{99}}},
		{CreateBucket: &model.Bucket{}},
		{UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket, Versioning: 9}},
		{CreateAccessKey: &model.AccessKey{ID: "root", Secret: "other"}},
		{RevokeAccessKey: new("missing")},
		{UpdateSettings: &indexcmd.UpdateSettings{GCGrace: new(-testGrace)}},
		f.buildPut(bucket, strings.Repeat("a", model.MaxKeySize+1)),
		modifyPut(func(put *indexcmd.PutObject) { put.Object.Size++ }),
		modifyPut(func(put *indexcmd.PutObject) { put.Placement = nil }),
		modifyPut(func(put *indexcmd.PutObject) { put.Object = model.Object{Key: "a"} }),
		modifyPut(func(put *indexcmd.PutObject) { put.Upload = 99 }),
	} {
		require.NotNil(t, f.commit(command).Error, "%+v", command)
	}
	require.NotNil(t, f.applyBytes([]byte("no batch")).Error)
	before.Index = f.GetState().Index
	require.Equal(t, before, f.GetState())
	require.Empty(t, f.listBlobs())
}

// FuzzApply checks that no proposal or query panics or breaks an invariant.
func FuzzApply(fuzzer *testing.F) {
	prepare := func(t testing.TB) (*fixture, indexcmd.UploadRef) {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningSuspended})
		f.requireCommit(f.buildPut(bucket, "a"))
		ref := f.createUpload(bucket, model.Upload{Key: "a"})
		f.requireCommit(f.buildPart(ref, 1))
		return f, ref
	}
	f, ref := prepare(fuzzer)
	listRange := indexquery.ListRange{Bucket: ref.Target.Bucket, Prefix: "a", Delimiter: "/", After: "a", Limit: 2}
	fuzzer.Add(
		codec.Marshal([]indexcmd.Command{
			f.buildPut(ref.Target.Bucket, "a"), f.buildPart(ref,
				2), f.buildComplete(ref), buildDelete(ref.Target.Bucket, "a", 0),
		}),
		codec.Marshal([]indexquery.Query{
			{ListObjects: &indexquery.ListObjectsQuery{Range: listRange, AllVersions: true, AfterVersion: 2}},
			{ListUploads: &indexquery.ListUploadsQuery{Range: listRange}},
			{ListParts: &indexquery.ListPartsQuery{Upload: ref, AfterNumber: 1, Limit: 1}},
			{Partition: &indexquery.PartitionQuery{Partition: 1, Limit: 1, IncludeDigest: true}},
			{Deletions: &indexquery.DeletionsQuery{Partitions: []model.PartitionID{1}, Limit: 1}},
			{Manifests: &indexquery.ManifestsQuery{Cursor: []byte("o"), Limit: 1}},
		}))
	fuzzer.Fuzz(func(t *testing.T, encodedCommands, encodedQueries []byte) {
		var commands []indexcmd.Command
		var queries []indexquery.Query
		if codec.Unmarshal(encodedCommands, &commands) != nil || codec.Unmarshal(encodedQueries, &queries) != nil {
			return
		}
		f, _ := prepare(t)
		require.Len(t, f.applyBatch(f.buildBatch(commands...)).Results, len(commands))
		_, _, err := f.Read(queries)
		require.NoError(t, err)
		require.NoError(t, indextest.Audit(f))
	})
}
