package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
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

func TestPausedOldArchiveContinuesItsLogAfterTheUpgrade(t *testing.T) {
	cluster, follower, directory := startOldArchive(t)
	require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)
	require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
	photos := cluster.CreateBucket("photos")
	content := photos.PutRandomObject("photo", 100)
	cluster.WaitUntilArchived(directory)
	require.NoError(t, follower.Process.Kill())

	members := cluster.ListNames(harness.RoleMeta)
	cluster.Kill(members...)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", "--open", directory)
	cluster.WaitForReadiness("gateway-1")
	photos.RequireObject("photo", content)

	// The calls that the archive needs do not make a gateway of its release ready.
	cluster.Kill("gateway-1")
	cluster.Dev.Executable = os.Getenv(releases[len(releases)-1].binaryVariable)
	cluster.Start("gateway-1")
	harness.WaitUntil(t, func() error {
		response, err := http.Get("http://" + cluster.GetNode("gateway-1").Address + "/-/ready")
		if err != nil {
			return err
		}
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		return response.Body.Close()
	})
}
