package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func TestResolutionEndsBranchAtItsLastWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	writtenAt := f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
		AdvanceClock: &indexcmd.AdvanceClock{WallTime: writtenAt + time.Hour.Milliseconds()},
	}})
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreUnknown))
	require.Equal(t, writtenAt, f.query(indexquery.Query{Restores: true}).Restores.GetLastPoint().Time)
}

func TestRestoreActivatesPendingDataKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{LastBackupAt: 1}})
	var key model.DataKey
	for range 2 {
		key = model.GenerateDataKey()
		key.AwaitsBackup = true
		f.requireCommit(indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: key}})
	}
	require.NotEqual(t, key.ID, f.GetState().SealingKey)
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	require.Equal(t, key.ID, f.GetState().SealingKey)
}
