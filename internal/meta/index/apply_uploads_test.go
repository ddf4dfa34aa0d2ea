package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/rows"
)

func (f *fixture) createUpload(bucket model.BucketID, upload model.Upload) indexcmd.UploadRef {
	id := f.requireCommit(indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{Bucket: bucket, Upload: upload}}).Upload
	return indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: bucket, Key: upload.Key}, ID: id}
}

func (f *fixture) buildPart(ref indexcmd.UploadRef, number int) indexcmd.Command {
	blob := f.drawBlob()
	part := model.Part{Number: number, Size: int64(blob.Size), Blobs: []model.BlobRef{blob}}
	return indexcmd.Command{PutPart: &indexcmd.PutPart{Upload: ref, Part: part, Placement: f.buildPlacement()}}
}

// buildComplete returns the command that completes an upload with all its present parts.
func (f *fixture) buildComplete(ref indexcmd.UploadRef) indexcmd.Command {
	complete := &indexcmd.CompleteUpload{Upload: ref}
	for query := (indexquery.ListPartsQuery{Upload: ref, Limit: 2}); ; {
		page := f.query(indexquery.Query{ListParts: &query}).Parts
		for _, part := range page.Parts {
			complete.Object.Parts = append(complete.Object.Parts, model.PartSummary{
				Number: part.Number, Size: part.Size,
			})
			complete.Object.Size += part.Size
			complete.Revisions = append(complete.Revisions, part.Revision)
			query.AfterNumber = part.Number
		}
		if !page.IsTruncated {
			return indexcmd.Command{CompleteUpload: complete}
		}
	}
}

func TestRepeatedCompleteHasNoEffect(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	ref := f.createUpload(bucket, model.Upload{Key: "a"})
	for _, number := range []int{9, 1, rows.MaxPartNumber} {
		f.requireCommit(f.buildPart(ref, number))
	}
	outdated := f.buildComplete(ref)
	f.requireCommit(f.buildPart(ref, 9))
	f.requireRejection(model.CodeInvalidPart, outdated)

	complete, knownIndex := f.buildComplete(ref), f.GetState().Index
	first := f.requireCommit(complete)
	require.Equal(t, first, f.commitKnowing(knownIndex, complete))
	f.requireRejection(model.CodeNoSuchUpload, indexcmd.Command{AbortUpload: &ref})
	f.passGracePeriod()
	require.Len(t, f.listBlobs(), 3)
	require.ElementsMatch(t, f.resolveObject("photos", "a", model.LatestVersion).Blobs, f.listBlobs())

	f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))
	require.Equal(t, first, f.requireCommit(complete))
	require.Nil(t, f.resolveObject("photos", "a", model.LatestVersion))
	f.advanceTime(2*rows.CompletedUploadRetention, rows.CompletedUploadRetention)
	f.requireRejection(model.CodeNoSuchUpload, complete)
}

func TestOnlyBlobsOfTheSameUploadAreLinked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	own, other := f.createUpload(bucket, model.Upload{Key: "a", IsInternal: true}), f.createUpload(bucket, model.Upload{
		Key: "a", IsInternal: true,
	})
	blob := f.drawBlob()
	f.requireCommit(indexcmd.Command{
		StageBlob: &indexcmd.StageBlob{Upload: own, Blob: blob, Placement: f.buildPlacement()},
	})
	buildLink := func(ref indexcmd.UploadRef, blobs ...model.BlobRef) indexcmd.Command {
		object := model.Object{Key: "a", Size: int64(len(blobs)) * int64(blob.Size), Blobs: blobs}
		return indexcmd.Command{PutObject: &indexcmd.PutObject{Bucket: bucket, Object: object, Upload: ref.ID}}
	}
	f.requireRejection(model.CodeInvalidRequest, buildLink(other, blob))
	f.requireRejection(model.CodeInvalidRequest, buildLink(own, blob, blob))

	// An upload that stays active outlives the floor, and an idle one expires.
	for range 4 {
		f.advanceTime(testGrace/2, time.Second)
		f.requireCommit(indexcmd.Command{StageBlob: &indexcmd.StageBlob{Upload: own}})
	}
	f.requireRejection(model.CodeNoSuchUpload, indexcmd.Command{StageBlob: &indexcmd.StageBlob{Upload: other}})
	f.requireCommit(buildLink(own, blob))
	require.NoError(t, indextest.Audit(f))
}
