package formats

import (
	"fmt"
	"path/filepath"
	"testing"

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

func checkPartitionsHaveAllCopies(status *statusapi.Status) error {
	if counts := status.Partitions.ByCopyCount; counts[len(counts)-1] < status.Partitions.Total {
		return fmt.Errorf("the partitions by copy count are %v", counts)
	}
	return nil
}
