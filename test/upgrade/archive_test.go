package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

func startOldArchive(t *testing.T) (cluster *harness.Cluster, follower *exec.Cmd, directory string) {
	old := releases[len(releases)-1]
	oldBinary := os.Getenv(old.binaryVariable)
	if oldBinary == "" {
		t.Skip("set " + old.binaryVariable + " to the binary of release " + old.name)
	}
	t.Parallel()
	cluster = startOldCluster(t, oldBinary)
	directory = filepath.Join(t.TempDir(), "archive")
	follower = cluster.NewCommand(oldBinary, "backup", "--follow", directory)
	require.NoError(t, follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // The end of the test kills it.
	cluster.WaitUntilArchived(directory)
	return cluster, follower, directory
}

func upgradeAllNodes(cluster *harness.Cluster) {
	for _, name := range cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway) {
		cluster.Terminate(name)
		startUpgradedNode(cluster, name)
	}
}

func waitForNewestFormat(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, func() error {
		if format := readFormat(t, cluster); format != model.NewestFormat {
			return fmt.Errorf("the format is %d without the archive, expected %d", format, model.NewestFormat)
		}
		return nil
	})
}

func TestArchiveOfTheOldReleaseHoldsTheFormatBack(t *testing.T) {
	cluster, follower, directory := startOldArchive(t)
	upgradeAllNodes(cluster)
	time.Sleep(2 * observationTime) // The leader raises the format after 10 s without an outdated call.
	require.Equal(t, releases[len(releases)-1].format, readFormat(t, cluster))
	cluster.CreateBucket("photos")
	cluster.WaitUntilArchived(directory)

	require.NoError(t, follower.Process.Kill())
	waitForNewestFormat(t, cluster)
}

// The old release cannot archive the new format, so it must exit for its supervisor to report it.
func TestKnownBugPausedOldArchiveMissesTheUpgradeAndDoesNotExit(t *testing.T) {
	cluster, follower, _ := startOldArchive(t)
	require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)
	require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
	cluster.CreateBucket("photos")
	time.Sleep(5 * time.Second)
	require.NoError(t, follower.Process.Kill())
	var violation error
	if err := follower.Wait(); follower.ProcessState.ExitCode() < 0 {
		violation = fmt.Errorf("the archive still ran 5s after it was resumed in the new format: %w", err)
	}
	knownbug.ExpectFailure(t, violation)
}
