package restore

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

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
	time.Sleep(2 * time.Second) // The data nodes save their witnesses once a second, and when they stop.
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
	c.replaceCheckpoint()
	later := c.photos.PutRandomObject("later", 100)
	time.Sleep(2 * time.Second) // The data nodes record the newest segment once a second.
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
	time.Sleep(2 * time.Second) // The data nodes learn of that entry from their heartbeats.
	c.Terminate(informed...)
	c.KillAll()
	c.RollBackDisk("meta-1", oldDisk)
	c.Start(slices.Concat(uninformed, []string{"meta-1", "gateway-1"})...)
	c.WaitForReadiness("meta-1")
	c.Run("member", "confirm")
	c.WaitUntilRecoverable()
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
	time.Sleep(wire.AnnouncementDelay)

	require.Contains(t, c.TryRun("restore").Stderr, "went on from an older index")
	c.restoreWithLoss()
	c.requireSalvagedObject("later", later)
}

// The restore compares the witnesses only with the entries that it replays.
func TestKnownBugRestoreMissesAForkBeforeTheCheckpoint(t *testing.T) {
	c, informed, _ := startForkedCluster(t)
	c.replaceCheckpoint()
	c.replaceCheckpoint() // It begins only once a segment names the first, so a restore uses no earlier checkpoint.
	c.WipeMetadata()
	c.Start(informed...)
	time.Sleep(wire.AnnouncementDelay)

	var violation error
	if result := c.TryRun("restore"); !strings.Contains(result.Stderr, "went on from an older index") {
		require.Contains(t, result.Stdout, "Restored the exact index", result.Stderr)
		_, err := c.photos.Client.HeadObject(t.Context(),
			&s3.HeadObjectInput{Bucket: &c.photos.Name, Key: new("later")})
		require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
		violation = errors.New("the restore reports an exact index that lacks an acknowledged object")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugStatusIsRecoverableWhileEveryDataNodeIsDown(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, RepairDelay: time.Hour})
	dataNodes := c.ListNames(harness.RoleData)
	c.Kill(dataNodes...)
	for _, name := range dataNodes {
		c.WaitForState(name, "down")
	}
	var violation error
	if c.GetStatus().IsRecoverable {
		violation = errors.New("the status is recoverable although no blob of the recovery log is readable")
	}
	knownbug.ExpectFailure(t, violation)
}
