package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// Instance storage is emptied like this at each stop.
func TestClusterStartsWithNewSSDsAfterACleanStop(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: 16 << 20})
	dataNodes := c.ListNames(harness.RoleData)
	replaceSSDs := func() {
		c.Terminate(dataNodes...)
		require.NoError(t, os.RemoveAll(filepath.Dir(c.Dev.GetSSDDirectory("data-1"))))
		c.Start(dataNodes...)
	}
	earlier := c.photos.PutRandomObject("earlier", 100)
	c.Terminate("meta-1")
	replaceSSDs()
	c.Start("meta-1")
	c.WaitUntilSettled()
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObject("earlier", earlier)

	c.makeChanges("photo")
	expected := c.describeState()
	c.WipeMetadata()
	replaceSSDs()
	c.restoreAndCompare(expected)
}
