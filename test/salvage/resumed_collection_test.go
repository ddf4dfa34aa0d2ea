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
