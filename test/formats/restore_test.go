package formats

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// The backup has format 1, which cannot hold the data key of the uploads that followed the upgrade.
func TestBackupFromBeforeTheUpgradeLosesNoSealedUpload(t *testing.T) {
	cluster := startUpgradedCluster(t)
	content := cluster.OpenBucket(plainBucket, "gateway-1").PutRandomObject("sealed", 1000)
	members := cluster.ListNames(harness.RoleMeta)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", "--open", filepath.Join(cluster.Dev.Directory, backupDirectory))
	cluster.Kill(members[2]) // The cluster keeps its format while a member is down.
	cluster.WaitForStatus(checkPartitionsHaveAllCopies)

	const cause = "the restored index has format 1"
	require.Contains(t, cluster.TryRun("collection", "on", "--discard-uploads=1").Stderr, cause)
	require.Contains(t, cluster.TryRun("salvage").Stderr, cause)

	cluster.Start(members[2])
	waitForUpgrade(t, cluster)
	cluster.Run("salvage")
	cluster.OpenBucket("salvaged-"+plainBucket, "gateway-1").RequireObject("sealed", content)
}

func checkPartitionsHaveAllCopies(status *statusapi.Status) error {
	if counts := status.Partitions.ByCopyCount; counts[len(counts)-1] < status.Partitions.Total {
		return fmt.Errorf("the partitions by copy count are %v", counts)
	}
	return nil
}
