package salvage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// restoreWithoutNewestDisk restores a backup from before the last data node joined, which is down.
func restoreWithoutNewestDisk(t *testing.T) (c *testCluster, backup string) {
	c = startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 10)
	backup = c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.runDrill(backup)
	return c, backup
}

func (c *testCluster) checkUnregisteredDiskIsHolder() error {
	var holders []string
	before := time.Now()
	harness.WaitUntil(c.t, func() error {
		holders = c.ListErasureHolders(before)
		for _, holder := range holders {
			if holder == "grace_period:" || strings.HasPrefix(holder, "data_node:") {
				return fmt.Errorf("the holders are %q", holders)
			}
		}
		return nil
	})
	if !slices.Contains(holders, "replaced_disk:unregistered") {
		return fmt.Errorf("the holders %q lack the unregistered disk", holders)
	}
	return nil
}

func TestErasureCheckNamesAnUnregisteredDiskAfterASecondRestore(t *testing.T) {
	c, backup := restoreWithoutNewestDisk(t)
	c.runDrill(backup)
	require.NoError(t, c.checkUnregisteredDiskIsHolder())
}

func TestErasureCheckNamesAnUnregisteredDiskAfterItsIDWasForgotten(t *testing.T) {
	c, _ := restoreWithoutNewestDisk(t)
	name := c.AddNodes(harness.RoleData, 1)[0]
	c.WaitUntilSettled()
	c.Run("node", "retire", name, "--wait")
	c.Kill(name)
	harness.WaitUntil(t, func() error {
		if result := c.TryRun("node", "forget", name); result.ExitCode != 0 {
			return fmt.Errorf("%s is not down yet: %+v", name, result)
		}
		return nil
	})
	require.NoError(t, c.checkUnregisteredDiskIsHolder())
}

func TestKnownBugErasureCheckMissesADiskWhoseIDWasReusedBeforeASecondRestore(t *testing.T) {
	c, _ := restoreWithoutNewestDisk(t)
	c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.runDrill(c.takeBackup())
	knownbug.ExpectFailure(t, c.checkUnregisteredDiskIsHolder())
}
