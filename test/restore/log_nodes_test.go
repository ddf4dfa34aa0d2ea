package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

func (c *recoverableCluster) readAppliedIndex() uint64 {
	state, err := c.ConnectMetadata().RefreshState(c.t.Context())
	require.NoError(c.t, err)
	return uint64(state.Index)
}

// waitForEvidence returns once getIndex gives at least expected for each of the named data nodes.
func (c *recoverableCluster) waitForEvidence(names []string, getIndex func(*wire.LogEvidence) uint64, expected uint64) {
	client := c.ConnectMetadata()
	placementMap, err := client.RefreshMap(c.t.Context())
	require.NoError(c.t, err)
	for node := range placementMap.Nodes() {
		if !slices.Contains(names, node.Name) {
			continue
		}
		harness.WaitUntil(c.t, func() error {
			evidence, err := wire.MethodReadLogEvidence.Call(
				c.t.Context(), client.GetTransport(), node.Address, &node.Disk)
			if err == nil && getIndex(evidence) < expected {
				return fmt.Errorf("%s knows of index %d, expected %d", node.Name, getIndex(evidence), expected)
			}
			return err
		})
	}
}

func getWitnessIndex(evidence *wire.LogEvidence) uint64 { return evidence.Witness.Index }

func getAnchorIndex(evidence *wire.LogEvidence) uint64 {
	if evidence.Anchor == nil {
		return 0
	}
	return evidence.Anchor.Last.Index
}

// One SSD can hold both the index and the log directories, so that only the hard disks know of the later changes.
func TestRestoreRefusesLogDirectoriesThatWereRolledBack(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: 16 << 20})
	dataNodes := c.ListNames(harness.RoleData)
	ssd, snapshot := filepath.Dir(c.Dev.GetSSDDirectory("data-1")), t.TempDir()
	earlier := c.photos.PutRandomObject("earlier", 100)
	c.Terminate(dataNodes...)
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(ssd)))
	c.Start(dataNodes...)
	c.WaitUntilSettled()
	later := c.photos.PutRandomObject("later", 100)
	c.waitForEvidence(dataNodes, getWitnessIndex, c.readAppliedIndex()) // They save their witnesses when they stop.
	c.Terminate(dataNodes...)
	c.WipeMetadata()
	require.NoError(t, os.RemoveAll(ssd))
	require.NoError(t, os.CopyFS(ssd, os.DirFS(snapshot)))
	c.Start(dataNodes...)

	refusal := c.TryRun("restore").Stderr
	require.Contains(t, refusal, "the recovery log has a gap")
	require.Contains(t, refusal, "--log-dir")

	c.restoreWithLoss()
	c.photos.RequireObject("earlier", earlier)
	c.requireSalvagedObject("later", later)
}

// Two of four log nodes know the end of the log, but are no write quorum.
func TestRestoreNeedsNoWriteQuorumOfLogNodes(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 4})
	c.WaitUntilSettled()
	c.makeChanges("photo")
	expected := c.describeState()
	c.KillAll()
	c.Wipe("data-1")
	c.Wipe("data-2")
	c.WipeMetadata()
	c.Start(slices.Concat(c.ListNames(harness.RoleData), []string{"gateway-1"})...)
	c.restoreAndCompare(expected)
}

func TestAcceptedLossFindsTheCheckpointWithoutAnyLogDirectory(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: 16 << 20})
	dataNodes := c.ListNames(harness.RoleData)
	earlier := c.photos.PutRandomObject("earlier", 100)
	earlierIndex := c.readAppliedIndex()
	c.replaceCheckpoint()
	c.waitForEvidence(dataNodes, getAnchorIndex, earlierIndex)
	later := c.photos.PutRandomObject("later", 100)
	harness.WaitUntil(t, func() error {
		if holders := c.ListHolders(later); !slices.Equal(holders, dataNodes) {
			return fmt.Errorf("only %v have copied the upload from their log directories", holders)
		}
		return nil
	})
	c.Kill(dataNodes...)
	c.WipeMetadata()
	require.NoError(t, os.RemoveAll(filepath.Dir(c.Dev.GetSSDDirectory("data-1"))))
	c.Start(dataNodes...)

	c.restoreWithLoss()
	c.photos.RequireObject("earlier", earlier)
	c.requireSalvagedObject("later", later)
}

func (c *recoverableCluster) restoreWithLoss() {
	c.Run("restore", "--accept-loss")
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
}

func (c *recoverableCluster) requireSalvagedObject(key string, expected []byte) {
	salvaged := *c.photos
	salvaged.Name = "salvaged-photos"
	salvaged.RequireObject(key, expected)
}

// startForkedCluster returns a cluster that has lost the object "later" through a wrong `member confirm`. Only the
// data nodes in informed, which are stopped, know of that object.
func startForkedCluster(t *testing.T) (c *recoverableCluster, informed []string, later []byte) {
	c = startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 6})
	informed, uninformed := []string{"data-1", "data-2", "data-3"}, []string{"data-4", "data-5", "data-6"}
	c.WaitUntilSettled()
	c.Kill(uninformed...)
	c.photos.PutRandomObject("earlier", 100)
	c.Pause("meta-1")
	oldDisk := c.SnapshotDisk("meta-1")
	c.Resume("meta-1")
	later = c.photos.PutRandomObject("later", 100)
	c.waitForEvidence(informed, getWitnessIndex, c.readAppliedIndex())
	c.Terminate(informed...)
	c.KillAll()
	c.RollBackDisk("meta-1", oldDisk)
	c.Start(slices.Concat(uninformed, []string{"meta-1", "gateway-1"})...)
	c.WaitForReadiness("meta-1")
	c.Run("member", "confirm")
	c.waitForLogNodes(uninformed)
	// The new branch becomes longer than the lost one.
	for range 30 {
		harness.WaitUntil(t, func() error { return c.photos.DeleteObject(t.Context(), "absent") })
	}
	return c, informed, later
}

func TestRestoreRefusesALogThatForkedAtAWrongConfirmation(t *testing.T) {
	c, informed, later := startForkedCluster(t)
	c.WipeMetadata()
	c.Start(informed...)

	require.Contains(t, c.TryRun("restore").Stderr, "went on from an older index")
	c.restoreWithLoss()
	c.requireSalvagedObject("later", later)
}

func TestRestoreRefusesAForkBeforeTheCheckpoint(t *testing.T) {
	c, informed, _ := startForkedCluster(t)
	c.replaceCheckpoint()
	c.replaceCheckpoint() // It begins only once a segment names the first, so a restore uses no earlier checkpoint.
	c.WipeMetadata()
	c.Start(informed...)
	require.Contains(t, c.TryRun("restore").Stderr, "went on from an older index")
}

// restoreWithOneSilentNode empties all but the last of the stopped data nodes in silent, and restores without that one.
func (c *recoverableCluster) restoreWithOneSilentNode(silent []string) (report string) {
	for _, name := range silent[:len(silent)-1] {
		c.Wipe(name)
		c.Start(name)
		c.WaitForState(name, "up")
	}
	c.replaceCheckpoint()
	c.replaceCheckpoint()
	c.WipeMetadata()
	return c.Run("restore")
}

func TestIndexIsNotExactAfterAConfirmation(t *testing.T) {
	c, informed, _ := startForkedCluster(t)
	report := c.restoreWithOneSilentNode(informed)
	require.NotContains(t, report, "exact")
	require.Contains(t, report, "It may lack acknowledged changes, because `photostore member confirm`")
	require.Contains(t, c.Run("restore", "--json"), `"exact": false`)
}

// startClusterWithMovedLog returns a cluster whose log has left the stopped data nodes in former. Only those in later
// know of the object "later".
func startClusterWithMovedLog(t *testing.T) (c *recoverableCluster, former, later []string, content []byte) {
	c = startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 6, RepairDelay: time.Second})
	former, later = []string{"data-1", "data-2", "data-3"}, []string{"data-4", "data-5", "data-6"}
	c.Kill(later...)
	c.waitForLogNodes(former)
	// The first checkpoint may be only on the later nodes, and the restore would then stop at that gap.
	c.replaceCheckpoint()
	c.replaceCheckpoint()
	c.Kill(former...)
	c.Start(later...)
	c.waitForLogNodes(later)
	return c, former, later, c.photos.PutRandomObject("later", 100)
}

func TestRestoreRefusesLogNodesThatTheLogHasLeft(t *testing.T) {
	c, former, later, content := startClusterWithMovedLog(t)
	c.Kill(later...)
	c.WipeMetadata()
	c.Start(former...)
	require.Contains(t, c.TryRun("restore").Stderr, "may end later on the silent data nodes (data-4, data-5, data-6)")

	// The refusal has sealed nothing, so the true end still outranks the early one.
	c.Start(later...)
	require.Contains(t, c.Run("restore"), "Restored the exact index")
	c.photos.RequireObject("later", content)
}

// waitForLogNodes returns once the log has moved to the nodes in expected, and uploads are possible.
func (c *recoverableCluster) waitForLogNodes(expected []string) {
	c.WaitForStatus(func(status *statusapi.Status) error {
		var names []string
		for _, node := range status.LogNodes.Nodes {
			names = append(names, node.Name)
		}
		if !slices.Equal(names, expected) || status.LogNodes.IsChanging || status.Partitions.Writable == 0 {
			return fmt.Errorf("the log nodes are %+v, expected %v", status.LogNodes, expected)
		}
		return nil
	})
}

func TestStatusIsRecoverableOnlyWhileARestoreHasItsDataNodes(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, RepairDelay: time.Hour})
	c.WaitUntilSettled()
	dataNodes := c.ListNames(harness.RoleData)
	for killedCount, name := range dataNodes {
		c.Kill(name)
		c.WaitForState(name, "down")
		if killedCount == 0 {
			c.WaitUntilRecoverable()
		} else {
			require.False(t, c.GetStatus().IsRecoverable)
		}
	}
	c.Start(dataNodes...)
	c.WaitUntilRecoverable()
}
