package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestRestoredFirstBackupIsRecorded(t *testing.T) {
	t.Parallel()
	for kind, isBackup := range map[model.RestoreKind]bool{
		model.RestoreBackup: true, model.RestoreRollback: true, model.RestoreUnknown: false,
	} {
		f := newFixture(t, 1)
		require.NoError(t, f.StartLineage(f.GetPosition(), kind))
		require.Equal(t, isBackup, f.GetSettings().LastBackupAt != 0, "kind %d", kind)
	}
}

func TestRestoreForgetsThatTheFormerDisksWereFull(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{IndexFull: new(true)}})
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	require.False(t, f.GetSettings().IndexFull)
}

func TestSlowMemberDoesNotBackdateABackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
		AdvanceClock:   &indexcmd.AdvanceClock{Uptime: time.Second, WallTime: f.now.Add(-day).UnixMilli()},
		LatestWallTime: f.now.UnixMilli(),
	}})
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{LastBackupAt: f.now.UnixMilli()}})
	require.Equal(t, f.now.UnixMilli(), f.GetSettings().LastBackupAt)
}
