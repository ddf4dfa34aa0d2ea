package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestLateDiskNeedsSalvageFromItsFirstReport(t *testing.T) {
	c := startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 40)
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.runDrill(backup)
	c.Start(newNames...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if node.Name == newNames[0] && node.IsUsageKnown {
				require.True(t, node.NeedsSalvage, "finish-restore would skip the disk")
				return nil
			}
		}
		return fmt.Errorf("%s has not reported", newNames[0])
	})
	require.Contains(t, c.Run("finish-restore"), "This run salvaged")
}
