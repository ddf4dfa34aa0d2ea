package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// The restore of a backup of format 3 cannot mark its retired nodes, so salvage assumes that they have the copies
// that collection has removed.
func TestKnownBugRetiredNodesOfAnOldBackupReviveACollectedUpload(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_3_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_3_0 to the binary of release 0.3.0")
	}
	t.Parallel()
	cluster := startOldCluster(t, oldBinary)
	cluster.AddNodes(harness.RoleData, 1)
	cluster.WaitUntilSettled()
	photos := cluster.CreateBucket("photos")
	photos.PutRandomObject("first", 100) // It creates the data key.
	cluster.Run("node", "retire", "--wait", "data-4", "data-5")
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", backup)
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)
	// A restarted gateway knows the new format.
	gateways := cluster.ListNames(harness.RoleGateway)
	cluster.Kill(gateways...)
	cluster.Start(gateways...)
	cluster.WaitForReadiness(gateways...)

	cluster.Kill("data-4", "data-5")
	photos.PutRandomObject("photo", 100)
	cluster.Kill("data-1")
	require.NoError(t, photos.DeleteObject(t.Context(), "photo"))
	cluster.WaitForCollection("data-2", "data-3")

	members := cluster.ListNames(harness.RoleMeta)
	cluster.Kill(members...)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", backup)
	cluster.Start("data-1")
	cluster.WaitForReadiness("data-1")
	cluster.Run("finish-restore")
	cluster.Run("open")
	cluster.WaitForReadiness(gateways...)
	violation := errors.New("the deleted and collected upload exists again")
	_, err := photos.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &photos.Name, Key: new("photo")})
	if err != nil {
		require.Equal(t, "NotFound", harness.GetErrorCode(err))
		violation = nil
	}
	knownbug.ExpectFailure(t, violation)
}
