package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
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
	buildStagedPart := func(number int) indexcmd.Command {
		staging := f.createUpload(bucket, model.Upload{Key: "video", IsInternal: true})
		command, staged := f.buildPart(upload, number), f.stageNewBlob(staging)
		part := &command.PutPart.Part
		part.Blobs, part.Size = append([]model.BlobRef{staged}, part.Blobs...), part.Size+int64(staged.Size)
		command.PutPart.Staging = staging.ID
		return command
	}
	first := buildStagedPart(1)
	f.requireCommit(first)
	partBlobs, interrupted := f.listBlobs(), buildStagedPart(2)
	require.Equal(t, first.PutPart.Part.Size, f.readFootprint(bucket).Bytes)

	for range 6 {
		f.advanceTime(testGrace/2, time.Second)
		f.requireCommit(indexcmd.Command{StageBlob: &indexcmd.StageBlob{Upload: upload}})
	}
	require.Equal(t, partBlobs, f.listBlobs())
	f.requireRejection(model.CodeUnavailable, interrupted)
	require.NoError(t, indextest.Audit(f.Index))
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
