package upgrade

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func waitForUpgradeState(
	cluster *harness.Cluster, state statusapi.UpgradeState, blockers ...statusapi.UpgradeBlocker,
) *statusapi.Status {
	return cluster.WaitForStatus(func(status *statusapi.Status) error {
		upgrade := status.Upgrade
		if upgrade == nil || upgrade.State != state || !slices.Equal(upgrade.Blockers, blockers) {
			return fmt.Errorf("the upgrade is %+v, expected %s with the blockers %v", upgrade, state, blockers)
		}
		return nil
	})
}

func restartNodes(cluster *harness.Cluster, names ...string) {
	for _, name := range names {
		cluster.Terminate(name)
		startUpgradedNode(cluster, name)
	}
}

func TestHeldUpgradeCanBeRevertedAndThenFinalized(t *testing.T) {
	runForEachRelease(t, revertAndFinalize)
}

func revertAndFinalize(t *testing.T, release oldRelease) {
	cluster := startOldCluster(t, release)
	currentBinary := cluster.Dev.Executable
	names := cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)
	stored := createStoredVersions(t, cluster)
	load := cluster.StartLoad(harness.LoadOptions{Rate: 50, Retries: 3})
	hold := statusapi.UpgradeBlocker{Cause: statusapi.BlockerHold, Role: "meta", Name: "meta-3"}
	if release.format >= model.Format5 {
		// Each release then trims the change log for the other, and reads the tables that its erasure has written.
		cluster.SetArguments("meta", "--erasure-interval=8s")
	}
	upgradeWithHold := func() {
		cluster.Dev.Executable = currentBinary
		cluster.SetArguments(hold.Name, release.formatHoldFlag())
		restartNodes(cluster, names...)
		waitForUpgradeState(cluster, statusapi.UpgradeHeld, hold)
		stored.putVersions(multiBlobSize)
	}

	upgradeWithHold()
	require.Contains(t, cluster.Run("status"), "photostore upgrade finalize")
	for _, err := range tryAccessFeatures(t, cluster, stored.buckets[0]) {
		require.ErrorContains(t, err, "upgrade")
	}
	requireNoLockOrQuota(t, cluster, stored.buckets[0])
	if release.format == model.Format5 {
		requireSelfCopyKeepsBlobs(t, cluster)
	}
	addDestination := []string{"notify", "add", "unused", "--webhook", "http://" + cluster.GetNode("gateway-1").Address}
	require.Contains(t, cluster.TryRun(addDestination...).Stderr, "finish the upgrade first")
	cluster.Dev.Executable = release.getBinary(t)
	cluster.SetArguments(hold.Name)
	restartNodes(cluster, names...)
	stored.putVersions(1000)
	stored.requireVersions()
	cluster.Run("member", "verify")
	cluster.WaitForCleanFsck("--deep")

	upgradeWithHold()
	cluster.Run("upgrade", "finalize")
	require.Equal(t, model.NewestFormat, readFormat(t, cluster))
	require.NoError(t, errors.Join(tryAccessFeatures(t, cluster, stored.buckets[0])...))
	cluster.Run(addDestination...)
	load.WaitForRequests(100)
	load.StopAndVerify()
	stored.requireVersions()
}

func TestStatusNamesEachProcessThatBlocksTheUpgrade(t *testing.T) {
	runForEachRelease(t, checkBlockers)
}

func checkBlockers(t *testing.T, release oldRelease) {
	cluster := startOldCluster(t, release)
	directory := filepath.Join(t.TempDir(), "archive")
	archive := cluster.NewCommand(release.getBinary(t), "backup", "--follow", directory)
	require.NoError(t, archive.Start())
	t.Cleanup(func() { _ = archive.Wait() }) // The end of the test kills it.
	expectedText := map[oldRelease]string{release040: "the leader runs 0.4.0", release050: "0.5.0-dev on"}[release]
	require.Contains(t, cluster.Run("status"), expectedText)
	require.Contains(t, cluster.TryRun("upgrade", "finalize").Stderr, "upgrade the metadata nodes first")

	restartNodes(cluster, "meta-1", "meta-2", "meta-3", "data-1", "data-2", "data-3", "gateway-1")
	status := waitForUpgradeState(cluster, statusapi.UpgradeBlocked,
		statusapi.UpgradeBlocker{Cause: statusapi.BlockerOutdated, Role: "data", Name: "data-4"},
		statusapi.UpgradeBlocker{Cause: statusapi.BlockerOutdated, Role: "gateway", Name: "gateway-2"})
	require.Contains(t, cluster.Run("status"), "do not run release "+model.Release+": data-4, gateway-2")
	releases := cluster.Run("upgrade") // The data nodes are in the order in which they joined.
	require.Regexp(t, `data-3 +data +`+model.Release, releases)
	require.Regexp(t, `data-4 +data +`+regexp.QuoteMeta(release.version), releases)
	require.EqualValues(t, 2, cluster.ReadMetric(status.Leader, "photostore_cluster_upgrade_blockers", "outdated"))
	require.EqualValues(t, 1, cluster.ReadMetric("data-1", "photostore_build_info", model.Release))
	require.Contains(t, cluster.TryRun("upgrade", "finalize").Stderr, "outdated or down")

	restartNodes(cluster, "gateway-2")
	cluster.Terminate("data-4")
	anonymous := statusapi.UpgradeBlocker{Cause: statusapi.BlockerOutdated, Role: "other", Name: "127.0.0.1"}
	waitForUpgradeState(cluster, statusapi.UpgradeBlocked,
		statusapi.UpgradeBlocker{Cause: statusapi.BlockerDown, Role: "data", Name: "data-4"}, anonymous)
	startUpgradedNode(cluster, "data-4")
	cluster.CreateBucket("photos")
	cluster.WaitUntilArchived(directory)
	waitForUpgradeState(cluster, statusapi.UpgradeBlocked, anonymous)

	require.NoError(t, archive.Process.Kill())
	waitForUpgradeState(cluster, statusapi.UpgradeComplete)
	cluster.Dev.Executable = release.getBinary(t)
	require.Contains(t, cluster.TryRun("status").Stderr,
		fmt.Sprintf("this process implements format %d: upgrade photostore", release.format))

	cluster.Terminate("data-4")
	cluster.Start("data-4")
	cluster.Dev.Executable = harness.GetBinary(t)
	harness.WaitUntil(t, func() error {
		text := cluster.TryRun("status").Stdout
		if !regexp.MustCompile(`"data-4" .* outdated release`).MatchString(text) {
			return fmt.Errorf("the status does not name the refused node: %s", text)
		}
		return nil
	})
}
