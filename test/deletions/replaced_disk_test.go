package deletions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestErasureCheckNamesAReplacedDiskThatHasLeftTheMap(t *testing.T) {
	c := startSmallCluster(t)
	// The disk has the only copy of the recovery log, whose blobs stay in the index for the grace period.
	c.Run("background", "gc-grace", "2s")
	before, client := markTime(), c.ConnectMetadata()
	require.NotContains(t, c.ListErasureHolders(before), "replaced_disk:data-1")
	c.Kill("data-1")
	c.Wipe("data-1")
	c.Start("data-1")
	harness.WaitUntil(t, func() error {
		placementMap, err := client.RefreshMap(t.Context())
		if err == nil && placementMap.GetNode(1) != nil {
			return fmt.Errorf("the first disk is %s", placementMap.GetNode(1).FormatState())
		}
		return err
	})
	require.Contains(t, c.ListErasureHolders(before), "replaced_disk:data-1")
	require.NotContains(t, c.ListErasureHolders(before, "--wiped-replaced-disks"), "replaced_disk:data-1")
}
