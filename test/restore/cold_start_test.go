package restore

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc/rpctest"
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

// A data node without --listen has another port after each start.
func TestMembersFromBeforeARestoreFindDataNodesOnNewPorts(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	dataNodes := c.ListNames(harness.RoleData)
	c.Kill("meta-1")
	oldDisk := c.SnapshotDisk("meta-1")
	c.WipeMetadata()
	c.Run("restore")
	c.makeChanges("photo")
	expected := c.describeState()
	c.Terminate(dataNodes...) // They save the witnesses of the restored group.
	c.RollBackDisk("meta-1", oldDisk)
	for _, name := range dataNodes {
		address := rpctest.ReserveAddress(t)
		c.SetArguments(name, "--listen", address, "--advertise", address)
	}
	c.Start(append(dataNodes, "meta-1")...)
	harness.WaitUntil(t, func() error {
		if !strings.Contains(c.ReadLog("meta-1"), "this member is fenced") {
			return errors.New("meta-1 is not fenced")
		}
		return nil
	})
	require.Contains(t, c.Run("restore"), "Restored the exact index")
	// The gateway learns the new addresses once the data nodes have registered.
	harness.WaitUntil(t, func() error {
		_, err := c.photos.GetObject(t.Context(), "phototagged")
		return err
	})
	require.Equal(t, expected, c.describeState())
}
