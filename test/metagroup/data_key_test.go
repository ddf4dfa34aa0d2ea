package metagroup

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestRotatedDataKeySealsOnlyOnceABackupHoldsIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObject("first", 100)
	client := cluster.ConnectMetadata()
	getSealingKey := func() model.DataKeyID {
		state, err := client.RefreshState(t.Context())
		require.NoError(t, err)
		return state.SealingKey
	}
	cluster.Run("backup", filepath.Join(t.TempDir(), "before"))
	firstKey := getSealingKey()
	cluster.Run("data-key", "rotate")
	require.Equal(t, firstKey, getSealingKey())
	require.Contains(t, cluster.Run("data-key", "reencrypt", "--dry-run"), firstKey.String())
	require.Equal(t, firstKey, getSealingKey())

	cluster.Run("backup", filepath.Join(t.TempDir(), "after"))
	secondKey := getSealingKey()
	require.NotEqual(t, firstKey, secondKey)

	cluster.Run("data-key", "rotate")
	cluster.Run("data-key", "reencrypt")
	thirdKey := getSealingKey()
	require.NotEqual(t, secondKey, thirdKey)

	cluster.Run("data-key", "rotate")
	cluster.StartBackupFollower(filepath.Join(t.TempDir(), "archive"))
	harness.WaitUntil(t, func() error {
		if getSealingKey() == thirdKey {
			return errors.New("the archive has not activated the fourth key")
		}
		return nil
	})
}
