package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func (f *fixture) advanceLeaderClock(elapsed time.Duration) {
	f.now = f.now.Add(elapsed)
	clock := &indexcmd.AdvanceClock{Uptime: f.state.Load().Uptime + elapsed, WallTime: f.now.UnixMilli()}
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{AdvanceClock: clock}})
}

func (f *fixture) restoreBackup(t *testing.T) indexquery.RestorePoint {
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	return f.query(indexquery.Query{Restores: true}).Restores.GetLastPoint()
}

func TestRestorePointKeepsTheFinishOfThePreviousRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.restoreBackup(t)
	f.advanceLeaderClock(time.Hour)
	require.Greater(t, f.restoreBackup(t).PreviousFinishedAt, f.now.UnixMilli(), "it was interrupted")
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{
		CollectionEnabled: new(true), AllowUnverifiedCopies: true, SalvagedLineage: f.GetState().Lineage,
	}})
	finishedAt := f.now
	f.advanceLeaderClock(time.Hour)
	require.WithinDuration(t, finishedAt, time.UnixMilli(f.restoreBackup(t).PreviousFinishedAt), time.Second)
}

func TestRestorePointKeepsTheKindOfAFinishedRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{
		CollectionEnabled: new(true), AllowUnverifiedCopies: true, SalvagedLineage: f.GetState().Lineage,
	}})
	f.restoreBackup(t)
	require.Equal(t, model.RestoreBackup, f.state.Load().RestorePoints[0].Kind)
}
