package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Repair and rebalancing copy only the blobs that the index lists.
func TestDeletedBlobsStayInTheIndexWhileCollectionIsOff(t *testing.T) {
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{CollectionEnabled: new(false)}})
	f.passGracePeriod()
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{PurgeBlobs: true}})
	require.Len(t, f.listBlobs(), 1)

	f.requireCommit(indexcmd.Command{
		UpdateSettings: &indexcmd.UpdateSettings{CollectionEnabled: new(true), AllowUnverifiedCopies: true},
	})
	f.passGracePeriod()
	require.Empty(t, f.listBlobs())
}
