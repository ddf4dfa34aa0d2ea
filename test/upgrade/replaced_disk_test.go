package upgrade

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestErasureCheckNamesADiskThatWasReplacedBeforeFormat4(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_3_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_3_0 to the binary of release 0.3.0")
	}
	t.Parallel()
	cluster := startOldCluster(t, oldBinary)
	before, client := time.Now(), cluster.ConnectMetadata()
	initialMap, err := client.RefreshMap(t.Context())
	require.NoError(t, err)
	replacedID := initialMap.FindNodeByName("data-1").ID
	cluster.Dev.Executable = oldBinary
	cluster.Wipe("data-1")
	cluster.Start("data-1")
	harness.WaitUntil(t, func() error {
		placementMap, err := client.RefreshMap(t.Context())
		if err == nil && placementMap.GetNode(replacedID) != nil {
			return fmt.Errorf("the first disk of data-1 is %s", placementMap.GetNode(replacedID).FormatState())
		}
		return err
	})
	cluster.Dev.Executable = harness.GetBinary(t)
	upgradeAllNodes(cluster)
	waitForNewestFormat(t, cluster)

	require.Contains(t, cluster.ListErasureHolders(before), "replaced_disk:unknown")
	require.NotContains(t, cluster.ListErasureHolders(before, "--wiped-replaced-disks"), "replaced_disk:unknown")
}
