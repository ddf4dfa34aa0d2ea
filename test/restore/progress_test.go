package restore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// These tests require service while a fault remains, with the default repair delay and without an operator.

// startClusterWithoutZone starts a data node for each of racks, of which the first three are in zone a and the other
// three in zone b. It kills those of zone a.
func startClusterWithoutZone(t *testing.T, racks ...string) *recoverableCluster {
	arguments := map[string][]string{}
	for index, rack := range racks {
		name := fmt.Sprint("data-", index+1)
		arguments[name] = []string{"--zone=" + "ab"[index/3:][:1], "--rack=" + rack, "--host=host-" + name}
	}
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: len(racks), Arguments: arguments})
	c.WaitForLogNodes(len(racks))
	c.makeChanges("earlier")
	c.Kill(nodesOfZoneA...)
	return c
}

func (c *recoverableCluster) putObject(ctx context.Context) error {
	return c.photos.PutObject(ctx, "photo", []byte("content"))
}

// waitForProgress waits for check, and requires that it has passed before the repair delay of each of stoppedNames.
func (c *recoverableCluster) waitForProgress(stoppedNames []string, check func() error) {
	harness.WaitUntil(c.t, check)
	for _, name := range stoppedNames {
		c.WaitForState(name, "down") // The state of a stopped node never returns from "dead".
	}
}

var (
	firstTwoNodes = []string{"data-1", "data-2"}
	nodesOfZoneA  = []string{"data-1", "data-2", "data-3"}
)

func TestUploadsContinueInAZoneWithTwoRacks(t *testing.T) {
	c := startClusterWithoutZone(t, "r1", "r1", "r2", "r1", "r1", "r2")
	c.waitForProgress(nodesOfZoneA, func() error { return c.putObject(t.Context()) })
}

// requireMoveIsNoticed loses the metadata disks after the log has left the stopped data nodes in former. A restore must
// refuse to end on those alone, and be exact once the others run too.
func (c *recoverableCluster) requireMoveIsNoticed(former []string) {
	others := slices.DeleteFunc(c.ListNames(harness.RoleData),
		func(name string) bool { return slices.Contains(former, name) })
	harness.WaitUntil(c.t, func() error { return c.photos.DeleteObject(c.t.Context(), "earlier") })
	expected := c.describeState()
	c.Kill(others...)
	c.Kill("gateway-1")
	c.WipeMetadata()
	c.Start(former...)
	require.NotZero(c.t, c.TryRun("restore").ExitCode)
	c.Start(others...)
	c.Start("gateway-1")
	c.restoreAndCompare(expected)
}

// The log nodes' failure domains are racks, and a write quorum needs two of those.
func TestUploadsContinueInAZoneWithOneRack(t *testing.T) {
	c := startClusterWithoutZone(t, "r1", "r1", "r2", "r1", "r1", "r1")
	c.waitForProgress(nodesOfZoneA, func() error { return c.putObject(t.Context()) })
	c.requireMoveIsNoticed(nodesOfZoneA)
}

func TestChangesContinueAfterTheLossOfEveryLogNode(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 13, ReplicaCount: 2})
	c.WaitForLogNodes(8)
	c.WaitUntilSettled()
	harness.WaitUntil(t, func() error { return c.photos.PutObject(t.Context(), "photo", nil) })
	c.commitChange()
	logNodes, leader := c.listLogNodeNames(), c.GetStatus().Leader
	c.Kill(append(logNodes, leader)...)
	c.waitForProgress(logNodes, func() error { return c.photos.DeleteObject(t.Context(), "photo") })
	c.Start(leader)
	c.requireMoveIsNoticed(logNodes)
}

func TestChangesContinueOnTwoOfSixNodesWithOneReplica(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 6, ReplicaCount: 1})
	c.WaitForLogNodes(4)
	c.WaitUntilSettled()
	c.commitChange()
	c.waitForLaterFrame()
	logNodes := c.listLogNodeNames()
	c.Kill(logNodes...)
	c.waitForProgress(logNodes, func() error { return c.photos.DeleteObject(t.Context(), "photo") })
}

func (c *recoverableCluster) listLogNodeNames() (names []string) {
	for _, node := range c.GetStatus().LogNodes.Nodes {
		names = append(names, node.Name)
	}
	return names
}

// waitForLaterFrame returns once the idle cluster has stored a frame after those of the acknowledged changes.
func (c *recoverableCluster) waitForLaterFrame() {
	acknowledgedIndex := c.readStoredIndex()
	harness.WaitUntil(c.t, func() error {
		if c.readStoredIndex() <= acknowledgedIndex {
			return fmt.Errorf("no frame follows entry %d", acknowledgedIndex)
		}
		return nil
	})
}

// waitForReads returns once the object "photo" can be read and listed without firstTwoNodes.
func (c *recoverableCluster) waitForReads(content []byte) {
	c.waitForProgress(firstTwoNodes, func() error {
		_, headErr := c.photos.Client.HeadObject(c.t.Context(),
			&s3.HeadObjectInput{Bucket: &c.photos.Name, Key: new("photo")})
		_, listErr := c.photos.Client.ListObjectsV2(c.t.Context(), &s3.ListObjectsV2Input{Bucket: &c.photos.Name})
		return errors.Join(headErr, listErr)
	})
	c.photos.RequireObject("photo", content)
}

// rclone sends such a CreateBucket before an upload. It is applied if it arrives before the leader misses the nodes.
func TestReadsContinueBesideACreateBucketWithoutAWriteQuorum(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3})
	other := c.CreateVersionedBucket("other")
	content := c.photos.PutRandomObject("photo", 100)
	c.Pause(firstTwoNodes...)
	_, err := other.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &other.Name})
	t.Log("CreateBucket:", err)
	c.waitForReads(content)
	c.Resume(firstTwoNodes...)
}

// The admin command is applied although the log nodes cannot store it.
func TestReadsContinueBesideAnUnstoredAccessKey(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3})
	content := c.photos.PutRandomObject("photo", 100)
	c.Kill("data-1", "data-2")
	c.WaitForState("data-1", "down")
	c.WaitForState("data-2", "down")
	address := c.GetNode(c.GetStatus().Leader).Address
	state, err := c.ConnectMetadata().RefreshState(t.Context())
	require.NoError(t, err)
	_, err = wire.MethodCommit.Call(t.Context(), c.ConnectMetadata().GetTransport(), address, &wire.CommitRequest{
		AcceptsPending: true,
		Batch: codec.Marshal(indexcmd.Batch{
			Version: indexcmd.BatchVersion, Cluster: state.Cluster, Lineage: state.Lineage,
			Generation: state.Generation,
			Commands:   []indexcmd.Command{{CreateAccessKey: &model.AccessKey{ID: "unstored", Secret: "secret"}}},
		}),
	})
	require.NoError(t, err)
	c.waitForReads(content)
	c.Start("data-1")
	harness.WaitUntil(t, func() error { return c.photos.DeleteObject(t.Context(), "photo") })
	require.Contains(t, c.Run("key", "list"), "unstored")
}

func TestReadsContinueAfterARestoreWithoutAWriteQuorum(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 4})
	c.WaitForLogNodes(4)
	content := c.photos.PutRandomObject("photo", 100)
	c.waitForLaterFrame()
	c.Kill(firstTwoNodes...)
	c.waitForReads(content)
	c.WipeMetadata()
	c.Run("restore")
	c.waitForReads(content)
}

func TestLogOfARestoredBackupIsNotOnASingleNode(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	c.Kill("data-1", "data-2")
	c.WipeMetadata()
	c.Run("restore", backup, "--accept-loss", "--open")
	c.WaitForState("data-2", "down")
	c.Start("data-1")
	c.commitChange()
	c.Kill("data-3")
	c.Start("data-2")
	c.commitChange()
}
