package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFsckWaitsForTheFirstSweepAfterARestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.Run("background", "gc-grace", "64s")
	backup := c.takeBackup()
	c.photos.PutRandomObjects("photo", 50, 10)
	c.runDrill(backup)
	c.runDrill(c.takeBackup())
	report := c.RunFsck("--collection-timeout=0s")
	require.True(t, report.IsClean(), "%+v", report)
}

func TestFinishNamesTheUploadsThatWereSalvagedBeforeCollectionResumed(t *testing.T) {
	c := startCluster(t, 3)
	former := c.photos.PutRandomObject("edited", 100)
	backup := c.takeBackup()
	uploads := map[string][]byte{
		"edited": c.photos.PutRandomObject("edited", 100), "added": c.photos.PutRandomObject("added", 100),
	}
	c.restoreBackup(backup)
	c.runSalvage(0)
	c.Run("collection", "on")

	report := c.Run("finish-restore")
	require.Contains(t, report, "only in salvaged-photos")
	require.NotContains(t, report, "Nothing is left to do")
	c.photos.RequireObject("edited", former)
	for key, content := range uploads {
		c.openBucket("salvaged-photos").RequireObject(key, content)
	}
}
