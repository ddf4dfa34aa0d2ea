package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func (f *fixture) stageNewBlob(upload indexcmd.UploadRef) model.BlobRef {
	blob := f.drawBlob()
	f.requireCommit(indexcmd.Command{StageBlob: &indexcmd.StageBlob{
		Upload: upload, Blob: blob, Placement: f.buildPlacement(),
	}})
	return blob
}

func TestInterruptedPartIsReleasedAndItsUploadContinues(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	upload := f.createUpload(bucket, model.Upload{Key: "video"})
	f.requireCommit(f.buildPart(upload, 1))
	partBlobs, footprint := f.listBlobs(), f.readFootprint(bucket)
	staged := f.stageNewBlob(upload)
	for range 6 {
		f.advanceTime(testGrace/2, time.Second)
		f.requireCommit(indexcmd.Command{StageBlob: &indexcmd.StageBlob{Upload: upload}})
	}
	require.Contains(t, f.listBlobs(), staged, "a slow part is not interrupted")

	f.advanceTime(3*testGrace, time.Second)
	require.Equal(t, partBlobs, f.listBlobs())
	require.Equal(t, footprint, f.readFootprint(bucket))
	late := f.buildPart(upload, 2)
	late.PutPart.Part.Blobs = append([]model.BlobRef{staged}, late.PutPart.Part.Blobs...)
	f.requireRejection(model.CodeUnavailable, late)
	f.requireCommit(f.buildComplete(upload))
}

func TestLowerGracePeriodEndsThePauseBetweenScans(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.stageNewBlob(f.createUpload(bucket, model.Upload{Key: "video", IsInternal: true}))
	for _, grace := range []time.Duration{7 * day, testGrace} {
		f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{GCGrace: &grace}})
		f.advanceTime(3*testGrace, time.Second)
	}
	require.Empty(t, f.listBlobs())
}
