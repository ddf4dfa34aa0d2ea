package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
)

func TestPurgeOfLostBlobsTakesOnlyThoseThatArePendingDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	first := f.buildPut(bucket, "photo")
	f.requireCommit(first)
	for range 2 {
		f.requireCommit(f.buildPut(bucket, "photo"))
	}
	live := f.resolveObject("photos", "photo", 0).Blobs[0]
	pending := f.query(indexquery.Query{UnlinkedBlobs: &indexquery.UnlinkedBlobsQuery{PendingOnly: true}}).UnlinkedBlobs
	require.Len(t, pending.PendingRows, 2)
	purge := indexcmd.Command{Maintenance: &indexcmd.Maintenance{PurgeLostBlobs: &indexcmd.PurgeLostBlobs{
		Row: pending.PendingRows[0], IDs: []model.BlobID{pending.Blobs[0].ID, live.ID},
	}}}
	for range 2 {
		f.requireCommit(purge)
		require.ElementsMatch(t, []model.BlobRef{pending.Blobs[1], live}, f.listBlobs())
		require.NoError(t, indextest.Audit(f.Index))
	}
	f.requireRejection(model.CodeInvalidRequest, first)
	f.advanceTime(testGrace/2, time.Second)
	f.requireRejection(model.CodeInvalidRequest, first)
	f.passGracePeriod()
	f.requireCommit(purge)
	require.Equal(t, []model.BlobRef{live}, f.listBlobs())
	require.NoError(t, indextest.Audit(f.Index))
}
