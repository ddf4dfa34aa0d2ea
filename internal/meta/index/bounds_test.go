package index

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

// countApplySteps applies commands, and returns the number of rows that Pebble stepped over for them.
func (f *fixture) countApplySteps(commands []indexcmd.Command) (stepCount int) {
	countBefore := testutil.ToFloat64(f.metrics.skippedTombstones)
	for _, result := range f.applyBatch(f.buildBatch(commands...)).Results {
		require.Nil(f, result.Error)
	}
	return int(testutil.ToFloat64(f.metrics.skippedTombstones) - countBefore)
}

func TestDeletingVersionsNewestFirstTakesLinearWork(t *testing.T) {
	t.Parallel()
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
			require.Less(t, f.countApplySteps(commands), rows.MinGapTombstones*len(commands))
			require.Equal(t, oldest, f.resolveObject("photos", "a", model.LatestVersion).Version)
			require.NoError(t, indextest.Audit(f))
		})
	}
}

func buildLifecycleUpdate(bucket model.BucketID, size int) indexcmd.Command {
	return indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: bucket, SetLifecycle: true, Lifecycle: make([]model.LifecycleRule, apply.MaxLifecycleRules),
		DocumentKind: model.DocumentLifecycle, Document: make([]byte, size),
	}}
}

func TestLargeLifecycleDocumentsAreStoredButNotListed(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireRejection(model.CodeInvalidArgument, buildLifecycleUpdate(bucket, apply.MaxDocumentSize+1))
	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format2})
	f.requireRejection(model.CodeInvalidArgument, buildLifecycleUpdate(bucket, apply.MaxLifecycleDocumentSize+1))
	f.requireCommit(buildLifecycleUpdate(bucket, apply.MaxLifecycleDocumentSize))
	require.Equal(t, []model.Bucket{{ID: bucket, Name: "photos", CreatedAt: f.now.UnixMilli()}},
		f.query(indexquery.Query{ListBuckets: true}).Buckets)

	lookup := indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: "photos", IncludeConfig: true}}
	results, _, err := f.Read(slices.Repeat([]indexquery.Query{lookup}, 512))
	require.NoError(t, err)
	require.NotNil(t, results[0].Bucket)
	require.Less(t, len(codec.Marshal(results)), 2*query.MaxDocumentBytesPerRead)
}

func (f *fixture) putManyBlobs(target indexcmd.ObjectKey, blobCount int) {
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
}

func TestBatchStopsWhenLargeManifestsHaveSpentItsBudget(t *testing.T) {
	t.Parallel()
	const blobCount = apply.MaxWorkPerBatch / 16
	for format, expectedCount := range map[model.Format]int{model.Format1: 100, model.Format2: 17} {
		f := newFixtureWithFormat(t, 1, format)
		target := indexcmd.ObjectKey{Bucket: f.createBucket(model.Bucket{Name: "photos"}), Key: "video"}
		f.putManyBlobs(target, blobCount)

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

func TestDeletionsBelowLargeObjectsShareOneBatch(t *testing.T) {
	t.Parallel()
	const blobCount, versionCount = apply.MaxWorkPerBatch / 16, 200
	for format, isBatchFull := range map[model.Format]bool{model.Format5: true, model.Format6: false} {
		f := newFixtureWithFormat(t, 1, format)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
		var deletes []indexcmd.Command
		for index := range versionCount {
			key := []string{"a", "b"}[index%2]
			deletes = append(deletes, buildDelete(bucket, key, f.requireCommit(f.buildPut(bucket, key)).Version))
		}
		f.putManyBlobs(indexcmd.ObjectKey{Bucket: bucket, Key: "a"}, blobCount)
		f.putManyBlobs(indexcmd.ObjectKey{Bucket: bucket, Key: "b"}, blobCount)

		require.NoError(t, f.readView(func(v *view) {
			decodedWork, targets := 0, listTargets(&apply.DecodedBatch{Batch: indexcmd.Batch{Commands: deletes}})
			for _, row := range v.readTargets(targets) {
				decodedWork += apply.MeasureVersion(row)
			}
			require.Less(t, decodedWork, 2*apply.MaxWorkPerBatch+getWorkerSlotCount()*blobCount)
		}))
		results := f.applyBatch(f.buildBatch(deletes...)).Results
		require.Equal(t, isBatchFull, results[versionCount-1].Error != nil)
		require.NoError(t, indextest.Audit(f))
	}
}
