package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestErasureCheckNamesAForgottenIDAfterRestoringFormat3(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_3_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_3_0 to the binary of release 0.3.0")
	}
	t.Parallel()
	cluster := startOldCluster(t, oldBinary)
	harness.PutNumberedObjects(t, cluster.CreateBucket("photos"), "photo-", 20)
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", backup)
	upgradeAllNodes(cluster)
	newNames := cluster.AddNodes(harness.RoleData, 1)
	cluster.WaitUntilSettled()
	cluster.Kill(newNames...)

	members := cluster.ListNames(harness.RoleMeta)
	cluster.Kill(members...)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", backup)
	cluster.Run("finish-restore")
	cluster.Run("open")
	waitForNewestFormat(t, cluster)
	require.NoError(t, cluster.CheckUnregisteredDiskIsHolder())
	cluster.AddAndForgetNode()
	require.NoError(t, cluster.CheckUnregisteredDiskIsHolder())
}
