package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestRestorePointKeepsTheFinishOfThePreviousRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.resolveFork(t)
	f.advanceLeaderClock(time.Hour, nil)
	require.Greater(t, f.resolveFork(t).PreviousFinishedAt, f.now.UnixMilli(), "it was interrupted")
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{
		CollectionEnabled: new(true), AllowUnverifiedCopies: true, SalvagedLineage: f.GetState().Lineage,
	}})
	finishedAt := f.now
	f.advanceLeaderClock(time.Hour, nil)
	require.WithinDuration(t, finishedAt, time.UnixMilli(f.resolveFork(t).PreviousFinishedAt), time.Second)
}

func TestRestorePointKeepsTheKindOfAFinishedRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{
		CollectionEnabled: new(true), AllowUnverifiedCopies: true, SalvagedLineage: f.GetState().Lineage,
	}})
	f.resolveFork(t)
	require.Equal(t, model.RestoreBackup, f.state.Load().RestorePoints[0].Kind)
}
