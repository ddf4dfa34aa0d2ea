package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestBackupOfThePreviousReleaseRestoresTheUpgradedClusterExactly(t *testing.T) {
	cluster := startOldCluster(t)
	currentBinary, backup := cluster.Dev.Executable, filepath.Join(t.TempDir(), "backup")
	stored := createStoredVersions(t, cluster)
	cluster.Dev.Executable = getOldBinary(t)
	cluster.Run("backup", backup)
	stored.putVersions(1000)

	cluster.Dev.Executable = currentBinary
	restartNodes(cluster, cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
	cluster.WaitUntilRecoverable()
	stored.putVersions(1000)
	cluster.WipeMetadata()
	require.Contains(t, cluster.Run("restore", backup), "Restored the exact index")
	stored.requireVersions()
	cluster.WaitForCleanFsck("--deep")
}
