package metagroup

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// requireUnavailable requires status 503 in the first response of a gateway that may not listen yet.
func requireUnavailable(t *testing.T, bucket *harness.Bucket, key string) {
	t.Helper()
	var err error
	harness.WaitUntil(t, func() error {
		if _, err = bucket.GetObject(t.Context(), key); errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
}

// The leader and the only gateway crash right after a DELETE, which one follower has missed and the other loses.
func TestRolledBackFollowerDoesNotForkWhileDataNodesRun(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	leader, followers := splitMetadataNodes(cluster)
	cluster.Kill(followers[0])
	oldDisk := copyRunningDisk(cluster, followers[1])
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.Kill(leader, "gateway-1", followers[1])
	cluster.RollBackDisk(followers[1], oldDisk)

	cluster.Start(append(followers, "gateway-1")...)
	harness.WaitUntil(t, func() error {
		if !strings.Contains(cluster.ReadLog(followers[1]), "relying on witnesses") {
			return errors.New("the rolled-back member still waits for witnesses")
		}
		return nil
	})
	requireUnavailable(t, bucket, "deleted")

	cluster.Start(leader)
	cluster.WaitForReadiness("gateway-1")
	_, err := bucket.GetObject(t.Context(), "deleted")
	require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
}

// Every process crashes right after a DELETE, and the metadata disks lose it. No heartbeat has carried its witness.
func TestShortRollbackOfAllMembersIsNoticed(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	metaNames := cluster.ListNames(harness.RoleMeta)
	cluster.Pause(metaNames...)
	oldDisks := map[string]string{}
	for _, name := range metaNames {
		oldDisks[name] = cluster.SnapshotDisk(name)
	}
	cluster.Resume(metaNames...)
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	for _, name := range metaNames {
		cluster.RollBackDisk(name, oldDisks[name])
	}

	cluster.Start(slices.Concat(cluster.ListNames(harness.RoleData, harness.RoleGateway), metaNames)...)
	waitForHistories(t, cluster, "fenced", 3)
	requireUnavailable(t, bucket, "deleted")
}

// The data nodes hold the witness of the DELETE, but stay down. The rolled-back member cannot tell that from a
// cluster with an intact disk and dead data nodes, which must serve.
func TestKnownBugRollbackIsUnnoticedWhileAllWitnessesAreDown(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	oldDisk := copyRunningDisk(cluster, "meta-1")
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1", "gateway-1")
	cluster.WaitForReadiness("meta-1", "gateway-1")

	var violation error
	listing, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	if err == nil && len(listing.Contents) > 0 {
		violation = errors.New("a listing has the object whose DELETE was acknowledged")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestDeleteIsNotAcknowledgedWithoutWitness(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNames...)
	err := bucket.DeleteObject(t.Context(), "deleted")
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)

	cluster.Start(dataNames...)
	cluster.WaitUntilSettled()
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
}

func TestDeleteWaitsForSlowWitnesses(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	const syncDelay = 1100 * time.Millisecond
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	for _, name := range cluster.ListNames(harness.RoleData) {
		defer cluster.TamperWithSyncs(name, fmt.Sprintf("delay_enter=%dms", syncDelay.Milliseconds()))()
	}
	// The deletes are quick until the tracers have attached. Each of them must succeed.
	slowCount := 0
	harness.WaitUntil(t, func() error {
		startedAt := time.Now()
		require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
		if time.Since(startedAt) >= syncDelay {
			slowCount++
		}
		if slowCount < 3 {
			return fmt.Errorf("%d deletes have waited for a slow sync, expected 3", slowCount)
		}
		return nil
	})
}

// An admin command must work without data nodes, because it may be needed to bring them back.
func TestKnownBugRollbackOfAdminCommandWithoutDataNodesIsUnnoticed(t *testing.T) {
	cluster := startForkCluster(t, 1)
	oldDisk := copyRunningDisk(cluster, "meta-1")
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.Kill(append(dataNames, "gateway-1")...)
	cluster.Run("key", "create", "rolled-back", "--read", "*")
	cluster.Kill("meta-1")
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start(append(dataNames, "meta-1")...)
	cluster.WaitForReadiness("meta-1")

	var violation error
	result := cluster.TryRun("key", "list")
	if result.ExitCode == 0 && !strings.Contains(result.Stdout, "rolled-back") {
		violation = errors.New("the list lacks the access key whose creation was acknowledged")
	}
	knownbug.ExpectFailure(t, violation)
}
