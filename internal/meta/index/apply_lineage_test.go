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
	f.advanceLeaderClock(time.Hour, nil)
	require.Equal(t, writtenAt, f.resolveFork(t).Time)
}

func (f *fixture) advanceLeaderClock(elapsed time.Duration, mayHaveForked *bool) {
	f.now = f.now.Add(elapsed)
	clock := &indexcmd.AdvanceClock{Uptime: f.state.Load().Uptime + elapsed, WallTime: f.now.UnixMilli()}
	f.requireCommit(indexcmd.Command{
		Maintenance: &indexcmd.Maintenance{AdvanceClock: clock, MayHaveForked: mayHaveForked},
	})
}

func (f *fixture) resolveFork(t *testing.T) indexquery.RestorePoint {
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreUnknown))
	return f.query(indexquery.Query{Restores: true}).Restores.GetLastPoint()
}

// All data nodes report after the first restart, and not after the second and the third.
func TestResolutionNamesTheForkBeforeALaterWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.advanceLeaderClock(time.Hour, new(true))
	f.advanceLeaderClock(time.Hour, new(false))
	forkedAt := f.requireCommit(f.buildPut(bucket, "before-rollback")).ModifiedAt
	for _, mayHaveForked := range []*bool{new(true), nil, new(true)} {
		f.advanceLeaderClock(time.Hour, mayHaveForked)
		f.requireCommit(f.buildPut(bucket, "after-rollback"))
	}
	require.Equal(t, forkedAt, f.resolveFork(t).ForkTime)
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
