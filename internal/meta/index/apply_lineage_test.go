package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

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
