package formats

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// The backup has format 1, and so lacks the data key of the uploads that followed the upgrade.
func TestBackupFromBeforeTheUpgradeLosesNoSealedUpload(t *testing.T) {
	cluster := startUpgradedCluster(t)
	content := cluster.OpenBucket(plainBucket, "gateway-1").PutRandomObject("sealed", 1000)
	members := cluster.ListNames(harness.RoleMeta)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", "--accept-loss", "--open", filepath.Join(cluster.Dev.Directory, backupDirectory))
	cluster.WaitForStatus(checkPartitionsHaveAllCopies)
	cluster.Run("salvage")
	cluster.OpenBucket("salvaged-"+plainBucket, "gateway-1").RequireObject("sealed", content)
}

// Release 0.3.0 wrote the archive's backup with the objects "empty", a multipart upload of no bytes, and "deleted".
// It then deleted the second, re-encrypted the first and collected their blobs. The archive has no metadata node.
func TestDryRunAndRestoreKeepAReencryptedEmptyMultipartObject(t *testing.T) {
	cluster := extractCluster(t, "testdata/disasters/reencrypted-empty-multipart.zip")
	cluster.Start(cluster.ListNames(harness.RoleMeta, harness.RoleData)...)
	backup := filepath.Join(cluster.Dev.Directory, backupDirectory)
	cluster.Run("restore", "--accept-loss", "--open", backup)
	require.Regexp(t, "^no bytes: photos/deleted, version null\n1 of the 2 versions",
		cluster.Run("restore", "--accept-loss", "--dry-run", backup))
	require.Contains(t, cluster.Run("finish-restore"), "Dropped 1 version")
	cluster.Start("gateway-1")
	cluster.WaitForReadiness("gateway-1")
	cluster.OpenBucket(plainBucket, "gateway-1").RequireObject("empty", []byte{})
}

func checkPartitionsHaveAllCopies(status *statusapi.Status) error {
	if counts := status.Partitions.ByCopyCount; counts[len(counts)-1] < status.Partitions.Total {
		return fmt.Errorf("the partitions by copy count are %v", counts)
	}
	return nil
}
