package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/devcluster"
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

// Without the log directories, only the anchors on the data disks show that the cluster has had a recovery log.
func TestBackupWithoutARecoveryLogIsRefusedOnceTheDisksHaveOne(t *testing.T) {
	cluster, backup := upgradeToLogDirectories(t)
	client := cluster.ConnectMetadata()
	placementMap, err := client.RefreshMap(t.Context())
	require.NoError(t, err)
	harness.WaitUntil(t, func() error {
		for node := range placementMap.Nodes() {
			evidence, err := wire.MethodReadLogEvidence.Call(
				t.Context(), client.GetTransport(), node.Address, &node.Disk)
			if err == nil && evidence.Anchor != nil {
				return nil
			}
		}
		return errors.New("no data disk has an anchor")
	})
	cluster.Kill(cluster.ListNames(harness.RoleData)...)
	requireRefusalWithoutLogDirectories(t, cluster, backup)
}

// A node writes its first anchor only after the first checkpoint. The test removes the anchors to return to that time.
func TestBackupWithoutARecoveryLogIsRefusedBeforeTheFirstAnchor(t *testing.T) {
	cluster, backup := upgradeToLogDirectories(t)
	cluster.Kill(cluster.ListNames(harness.RoleData)...)
	for _, name := range cluster.ListNames(harness.RoleData) {
		require.NoError(t, os.RemoveAll(filepath.Join(cluster.Dev.GetNodeDirectory(name), "log-anchor")))
	}
	requireRefusalWithoutLogDirectories(t, cluster, backup)
}

func upgradeToLogDirectories(t *testing.T) (_ *harness.Cluster, oldBackup string) {
	cluster := startOldCluster(t, release040)
	currentBinary, backup := cluster.Dev.Executable, filepath.Join(t.TempDir(), "backup")
	cluster.Dev.Executable = release040.getBinary(t)
	cluster.Run("backup", backup)

	cluster.Dev.Executable = currentBinary
	cluster.KillAll()
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.Options.LogBytes = 16 << 20
		return nil
	}))
	cluster.StartAll()
	waitForNewestFormat(t, cluster)
	cluster.WaitUntilRecoverable()
	return cluster, backup
}

// requireRefusalWithoutLogDirectories needs stopped data nodes.
func requireRefusalWithoutLogDirectories(t *testing.T, cluster *harness.Cluster, backup string) {
	dataNodes := cluster.ListNames(harness.RoleData)
	cluster.WipeMetadata()
	require.NoError(t, os.RemoveAll(filepath.Dir(cluster.Dev.GetSSDDirectory(dataNodes[0]))))
	cluster.Start(dataNodes...)

	result := cluster.TryRun("restore", backup)
	require.NotZero(t, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, "--accept-loss")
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
