package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestArchiveOfTheOldReleaseHoldsTheFormatBack(t *testing.T) {
	old := releases[len(releases)-1]
	oldBinary := os.Getenv(old.binaryVariable)
	if oldBinary == "" {
		t.Skip("set " + old.binaryVariable + " to the binary of release " + old.name)
	}
	t.Parallel()
	cluster := startOldCluster(t, oldBinary)
	directory := filepath.Join(t.TempDir(), "archive")
	follower := cluster.NewCommand(oldBinary, "backup", "--follow", directory)
	require.NoError(t, follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // The end of the test kills it.
	cluster.WaitUntilArchived(directory)
	for _, name := range cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway) {
		cluster.Terminate(name)
		startUpgradedNode(cluster, name)
	}
	time.Sleep(2 * observationTime) // The leader raises the format after 10 s without an outdated call.
	require.Equal(t, old.format, readFormat(t, cluster))
	cluster.CreateBucket("photos")
	cluster.WaitUntilArchived(directory)

	require.NoError(t, follower.Process.Kill())
	harness.WaitUntil(t, func() error {
		if format := readFormat(t, cluster); format != model.NewestFormat {
			return fmt.Errorf("the format is %d without the archive, expected %d", format, model.NewestFormat)
		}
		return nil
	})
}
