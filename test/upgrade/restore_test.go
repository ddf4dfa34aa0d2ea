package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestBackupOfThePreviousReleaseRestoresTheUpgradedClusterExactly(t *testing.T) {
	runForEachRelease(t, restoreOldBackup)
}

func restoreOldBackup(t *testing.T, release oldRelease) {
	cluster := startOldCluster(t, release)
	currentBinary, backup := cluster.Dev.Executable, filepath.Join(t.TempDir(), "backup")
	stored := createStoredVersions(t, cluster)
	cluster.Dev.Executable = release.getBinary(t)
	cluster.Run("backup", backup)
	stored.putVersions(1000)

	cluster.Dev.Executable = currentBinary
	restartNodes(cluster, cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
	waitForNewestFormat(t, cluster)
	cluster.WaitUntilRecoverable()
	stored.putVersions(1000)
	cluster.WipeMetadata()
	require.Contains(t, cluster.Run("restore", backup), "Restored the exact index")
	stored.requireVersions()
	cluster.WaitForCleanFsck("--deep")
}

// Each restore reads checkpoints, segments and frames that the other release has written.
func TestRecoveryLogOfFormat5RestoresExactlyUnderBothReleases(t *testing.T) {
	cluster := startOldCluster(t, release050)
	currentBinary, names := cluster.Dev.Executable, cluster.ListNames(harness.RoleData, harness.RoleGateway)
	stored := createStoredVersions(t, cluster)
	cluster.SetArguments("meta-1", release050.formatHoldFlag())
	for _, binary := range []string{currentBinary, release050.getBinary(t), currentBinary} {
		cluster.WaitUntilRecoverable()
		stored.putVersions(1000)
		cluster.KillAll()
		cluster.Dev.Executable = binary
		cluster.WipeMetadata()
		cluster.Start(names...)
		require.Contains(t, cluster.Run("restore"), "Restored the exact index")
		cluster.WaitForReadiness(names...)
		require.Equal(t, model.Format5, readFormat(t, cluster))
		stored.requireVersions()
	}
	waitForUpgradeState(cluster, statusapi.UpgradeHeld,
		statusapi.UpgradeBlocker{Cause: statusapi.BlockerHold, Role: "meta", Name: "meta-1"})
	cluster.Run("upgrade", "finalize")
	stored.putVersions(1000)
	cluster.WaitUntilRecoverable()
	cluster.WipeMetadata()
	require.Contains(t, cluster.Run("restore"), "Restored the exact index")
	cluster.WaitForReadiness(names...)
	require.Equal(t, model.NewestFormat, readFormat(t, cluster))
	stored.requireVersions()
	cluster.Run("member", "verify")
	cluster.WaitForCleanFsck("--deep")
}
