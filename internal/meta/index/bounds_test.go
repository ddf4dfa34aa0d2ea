package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// countApplySteps applies commands, and returns the number of rows that Pebble stepped over for them.
func (f *fixture) countApplySteps(commands []indexcmd.Command) (stepCount int) {
	batch := f.buildBatch(commands...)
	index := f.GetPosition().Index + 1
	require.NoError(f, f.runTransaction(model.AppliedPosition{Index: index}, func(t *transaction) {
		t.currentRows = map[indexcmd.ObjectKey]*versionRow{}
		var result indexcmd.BatchResult
		require.NoError(f, codec.Unmarshal(t.applyCommands(index, &batch), &result))
		require.False(f, slices.ContainsFunc(result.Results, func(result indexcmd.CommandResult) bool {
			return result.Error != nil
		}))
		stepCount = t.tombstoneCount
	}))
	return stepCount
}

func TestDeletingVersionsNewestFirstTakesLinearWork(t *testing.T) {
	const versionCount = 2000
	for _, kind := range []string{"objects", "delete markers"} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t, 1)
			bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
			oldest := f.requireCommit(f.buildPut(bucket, "a")).Version
			f.commitMany(versionCount, func(int) indexcmd.Command {
				if kind == "objects" {
					return f.buildPut(bucket, "a")
				}
				return buildDelete(bucket, "a", model.LatestVersion)
			})
			var commands []indexcmd.Command
			for version := oldest + versionCount; version > oldest; version-- {
				commands = append(commands, buildDelete(bucket, "a", version))
			}
			// A marker that is added and removed again must not cost the tombstones below it.
			for version := range model.VersionID(versionCount) {
				commands = append(commands, buildDelete(bucket, "a", model.LatestVersion),
					buildDelete(bucket, "a", oldest+versionCount+version+1))
			}
			require.Less(t, f.countApplySteps(commands), minGapTombstones*len(commands))
			require.Equal(t, oldest, f.resolveObject("photos", "a", model.LatestVersion).Version)
			require.NoError(t, f.Audit())
		})
	}
}

func buildLifecycleUpdate(bucket model.BucketID, size int) indexcmd.Command {
	return indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: bucket, SetLifecycle: true, Lifecycle: make([]model.LifecycleRule, maxLifecycleRules),
		DocumentKind: model.DocumentLifecycle, Document: make([]byte, size),
	}}
}

func TestLargeLifecycleDocumentsAreStoredButNotListed(t *testing.T) {
	f := newFixtureWithFormat(t, 1, model.Format1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireRejection(model.CodeInvalidArgument, buildLifecycleUpdate(bucket, maxDocumentSize+1))
	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format2})
	f.requireRejection(model.CodeInvalidArgument, buildLifecycleUpdate(bucket, maxLifecycleDocumentSize+1))
	f.requireCommit(buildLifecycleUpdate(bucket, maxLifecycleDocumentSize))
	require.Equal(t, []model.Bucket{{ID: bucket, Name: "photos", CreatedAt: f.now.UnixMilli()}},
		f.query(indexquery.Query{ListBuckets: true}).Buckets)

	lookup := indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: "photos", IncludeConfig: true}}
	results, _, err := f.Read(slices.Repeat([]indexquery.Query{lookup}, 512))
	require.NoError(t, err)
	require.NotNil(t, results[0].Bucket)
	require.Less(t, len(codec.Marshal(results)), 2*maxDocumentBytesPerRead)
}

func TestLargeLifecycleDocumentsHaveACommonLimit(t *testing.T) {
	documents := map[model.DocumentKind][]byte{model.DocumentLifecycle: make([]byte, maxLifecycleDocumentSize)}
	loaded := state{header: header{Format: model.Format2}, configRecords: &configRecords{
		bucketsByName: map[string]*model.Bucket{}, bucketsByID: map[model.BucketID]*model.Bucket{},
	}}
	for id := range model.BucketID(maxLargeDocumentBytes / maxLifecycleDocumentSize) {
		bucket := &model.Bucket{ID: id + 1, Name: fmt.Sprint(id), Documents: documents}
		require.NoError(t, loaded.validateBucket(bucket))
		loaded.addBucket(bucket)
	}
	require.NoError(t, loaded.validateBucket(&model.Bucket{ID: 1, Documents: documents}))
	require.Equal(t, model.CodeInvalidRequest, model.CodeOf(loaded.validateBucket(&model.Bucket{Documents: documents})))
}

func TestBatchStopsWhenLargeManifestsHaveSpentItsBudget(t *testing.T) {
	const blobCount = maxWorkPerBatch / 16
	for format, expectedCount := range map[model.Format]int{model.Format1: 100, model.Format2: 17} {
		f := newFixtureWithFormat(t, 1, format)
		target := indexcmd.ObjectKey{Bucket: f.createBucket(model.Bucket{Name: "photos"}), Key: "video"}
		put := &indexcmd.PutObject{Bucket: target.Bucket, Object: model.Object{Key: target.Key}}
		create := &indexcmd.CreateUpload{Bucket: target.Bucket, Upload: model.Upload{Key: target.Key, IsInternal: true}}
		put.Upload = f.requireCommit(indexcmd.Command{CreateUpload: create}).Upload
		f.commitMany(blobCount, func(int) indexcmd.Command {
			blob := f.drawBlob()
			put.Object.Blobs = append(put.Object.Blobs, blob)
			put.Object.Size += int64(blob.Size)
			upload := indexcmd.UploadRef{Target: target, ID: put.Upload}
			return indexcmd.Command{
				StageBlob: &indexcmd.StageBlob{Upload: upload, Blob: blob, Placement: f.buildPlacement()},
			}
		})
		f.requireCommit(indexcmd.Command{PutObject: put})

		update := indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{Target: target, SetTags: true}}
		for position, result := range f.applyBatch(f.buildBatch(slices.Repeat([]indexcmd.Command{update}, 100)...)).
			Results {
			if position < expectedCount {
				require.Nil(t, result.Error)
			} else {
				require.Equal(t, model.CodeBatchFull, getCode(result.Error))
			}
		}
		f.requireCommit(update)
	}
}
