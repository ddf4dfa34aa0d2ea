package restore

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestWitnessOfALostBranchFencesTheRestoredGroup(t *testing.T) {
	c, informed, _ := startForkedCluster(t)
	c.restoreWithOneSilentNode(informed)
	c.Start(informed[len(informed)-1])
	c.waitForFence("its log has forked")
}

func (c *recoverableCluster) waitForFence(cause string) {
	harness.WaitUntil(c.t, func() error {
		if !strings.Contains(c.ReadLog("meta-1"), cause) {
			return errors.New("the restored group is not fenced")
		}
		return nil
	})
}

// The gateway runs through the loss, and knows of the entries that only the silent nodes hold.
func TestRestoreWithoutSilentNodesStartsALineage(t *testing.T) {
	c, former, later, content := startClusterWithMovedLog(t)
	before, err := c.ConnectMetadata().RefreshState(t.Context())
	require.NoError(t, err)
	c.Kill(later...)
	c.WipeMetadata()
	c.Start(former...)

	report := c.Run("restore", "--give-up-silent-nodes")
	require.NotContains(t, report, "exact")
	require.Contains(t, report, "It may lack acknowledged changes, because data-4, data-5, data-6 did not answer")
	after, err := c.ConnectMetadata().RefreshState(t.Context())
	require.NoError(t, err)
	require.Greater(t, after.Lineage, before.Lineage)
	harness.WaitUntil(t, func() error { return c.photos.DeleteObject(t.Context(), "absent") })

	c.Start(later...)
	for _, name := range later {
		c.WaitForState(name, "up")
	}
	c.Run("finish-restore")
	c.requireSalvagedObject("later", content)
}

func TestRestoreWithoutSilentNodesKeepsTheClusterClosed(t *testing.T) {
	c, _, later, _ := startClusterWithMovedLog(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)
	c.waitForLogNodes(later)
	// The second restore needs a checkpoint of the new lineage.
	c.replaceCheckpoint()
	c.replaceCheckpoint()
	c.WipeMetadata()

	report := c.Run("restore", "--give-up-silent-nodes")
	require.Contains(t, report, "It may lack acknowledged changes")
	require.Contains(t, report, "the cluster is closed to clients")
	require.True(t, c.GetStatus().Settings.IsClosed)
}

// The data nodes return to old disks together, so only the gateway knows of the later entries.
func TestRestoreReportsAFenceByTheWitnessOfAGateway(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 1, ReplicaCount: 1})
	c.Terminate("data-1")
	oldDisk := c.SnapshotDisk("data-1")
	c.Start("data-1")
	for range 30 {
		harness.WaitUntil(t, func() error { return c.photos.DeleteObject(t.Context(), "absent") })
	}
	c.Kill("data-1")
	c.WipeMetadata()
	c.RollBackDisk("data-1", oldDisk)
	c.Start("data-1")

	// The command must end. It succeeds only if the gateway is so slow that its witness arrives afterwards.
	if result := c.TryRun("restore"); result.ExitCode != 0 {
		require.Contains(t, result.Stderr, "has fenced itself")
	}
	c.waitForFence("this member is fenced")
}
