package upgrade

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The steps are those of the manual of release 0.4.0, during a held upgrade.
func TestRestoreUntilATimeOfFormat4NamesItsFlagAndChangesNothing(t *testing.T) {
	cluster := startOldCluster(t, release040)
	cluster.SetArguments("meta-1", "--hold-format=4")
	restartNodes(cluster, cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
	bucket, directory := cluster.CreateBucket("photos"), filepath.Join(t.TempDir(), "archive")
	archive := cluster.NewCommand(cluster.Dev.Executable, "backup", "--follow", directory)
	require.NoError(t, archive.Start())
	t.Cleanup(func() { _ = archive.Wait() }) // The end of the test kills it.
	content := bucket.PutRandomObject("photo", 100)
	cluster.WaitUntilArchived(directory)
	until := "--until=" + time.Now().Format(time.RFC3339Nano)
	time.Sleep(2 * time.Second) // Format 4 records the leader's clock once a second.
	bucket.PutRandomObject("photo", 200)
	cluster.WaitUntilArchived(directory)

	require.Contains(t, cluster.TryRun("restore", until, directory).Stderr, "--accept-loss")
	cluster.WipeMetadata()
	require.Contains(t, cluster.TryRun("restore", until, directory).Stderr, "--accept-loss")
	cluster.Run("restore", "--accept-loss", "--open", until, directory)
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleData, harness.RoleGateway)...)
	bucket.RequireObject("photo", content)
}
