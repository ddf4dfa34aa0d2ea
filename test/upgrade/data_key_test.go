package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/test/knownbug"
)

func TestKnownBugBackupBeforeTheUpgradeLacksTheFirstDataKey(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_1_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_1_0 to the binary of release 0.1.0")
	}
	t.Parallel()
	cluster := startOldCluster(t, oldBinary)
	client := cluster.ConnectMetadata()
	countDataKeys := func() int {
		result, _, err := client.Query(t.Context(), indexquery.Query{DataKeys: true})
		require.NoError(t, err)
		return len(result.DataKeys)
	}
	cluster.Run("backup", filepath.Join(t.TempDir(), "backup"))
	stateAtBackup, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)
	require.Equal(t, 1, countDataKeys(), "the upgrade adds the key, so every later backup holds it")
	var violation error
	if client.GetState().SealingKey != stateAtBackup.SealingKey {
		violation = errors.New("uploads are sealed with a data key that the only backup does not hold")
	}
	knownbug.ExpectFailure(t, violation)
}
