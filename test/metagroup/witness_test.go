package metagroup

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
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

// waitForRollbackCheck waits until `status` is refused because the data nodes of silentNames have not reported.
func waitForRollbackCheck(t *testing.T, cluster *harness.Cluster, silentNames string) (output string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		result := cluster.TryRun("status")
		require.NotZero(t, result.ExitCode, result.Stdout)
		if output = result.Stdout + result.Stderr; !strings.Contains(output, "silent ("+silentNames+")") {
			return errors.New(output)
		}
		return nil
	})
	return output
}

// The data nodes hold the witness of the DELETE, and start late. An empty disk under a known name is no witness.
func TestRolledBackGroupRefusesWhileAllWitnessesAreDown(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	oldDisk := copyRunningDisk(cluster, "meta-1")
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Wipe("data-3")
	cluster.Start("meta-1", "gateway-1", "data-3")
	cluster.WaitForReadiness("meta-1")

	waitForRollbackCheck(t, cluster, "data-1, data-2, data-3")
	_, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
	cluster.Start("data-1", "data-2")
	waitForHistories(t, cluster, "fenced", 1)
}

// The gateway keeps the witness of the empty entry with which the rolled-back member began its unconfirmed term.
func TestKnownBugWitnessOfAnUnconfirmedTermFencesTheNewerDisk(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	oldDisk := copyRunningDisk(cluster, "meta-1")
	bucket.PutRandomObject("photo", 100)
	cluster.KillAll()
	newerDisk := cluster.SnapshotDisk("meta-1")
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1", "gateway-1")
	waitForRollbackCheck(t, cluster, "data-1, data-2, data-3")
	requireUnavailable(t, bucket, "photo")
	cluster.Start(cluster.ListNames(harness.RoleData)...)
	waitForHistories(t, cluster, "fenced", 1)

	cluster.RollBackDisk("meta-1", newerDisk)
	cluster.Start("meta-1")
	var violation error
	harness.WaitUntil(t, func() error {
		if strings.Contains(cluster.TryRun("member", "history", "--json").Stdout, `"fenced"`) {
			violation = errors.New("the member is fenced on its newer disk, although the old one took no write")
			return nil
		}
		_, err := bucket.GetObject(t.Context(), "photo")
		return err
	})
	knownbug.ExpectFailure(t, violation)
}

func TestRestartedGroupServesReadsFromOneOfThreeDataNodes(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	cluster.KillAll()
	cluster.Start(append(cluster.ListNames(harness.RoleMeta), "gateway-1", "data-1")...)
	harness.WaitUntil(t, func() error {
		_, err := bucket.GetObject(t.Context(), "photo")
		return err
	})
}

func TestOperatorConfirmsAGroupWhoseWitnessesStayDown(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	cluster.KillAll()
	cluster.Start(append(cluster.ListNames(harness.RoleMeta), "gateway-1")...)
	output := waitForRollbackCheck(t, cluster, "data-1, data-2, data-3")
	require.Contains(t, output, "waits for data nodes, or for 'photostore member confirm'")
	require.NotContains(t, output, "no leader")
	cluster.Run("backup", "--allow-stale", filepath.Join(t.TempDir(), "backup"))

	cluster.Run("member", "confirm")
	cluster.WaitForState("data-3", "down")
	cluster.Start("data-1")
	cluster.WaitForReadiness("gateway-1", "data-1")
	_, err := bucket.GetObject(t.Context(), "photo")
	require.NoError(t, err)
}

// Only data-3 was up for the DELETE, and only it stays down. The rolled-back member cannot tell that from an
// intact disk and one dead data node, with which it must serve.
func TestKnownBugRollbackIsUnnoticedIfOnlyUninformedNodesReturn(t *testing.T) {
	knownbug.ExpectFailure(t, checkRollbackWithUninformedNodes(t, "data-1", "data-2"))
}

// The member must also serve reads with an intact disk and two dead data nodes.
func TestKnownBugRollbackIsUnnoticedIfBothWitnessesStayDown(t *testing.T) {
	knownbug.ExpectFailure(t, checkRollbackWithUninformedNodes(t, "data-1"))
}

// checkRollbackWithUninformedNodes rolls back a DELETE that the data nodes of names have missed, and restarts only
// those. It returns an error if the object is listed.
func checkRollbackWithUninformedNodes(t *testing.T, names ...string) error {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	cluster.Pause("meta-1")
	cluster.Kill(names...)
	oldDisk := copyRunningDisk(cluster, "meta-1")
	for _, name := range names {
		cluster.WaitForState(name, "down")
	}
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start(append([]string{"meta-1", "gateway-1"}, names...)...)
	cluster.WaitForReadiness(append([]string{"meta-1", "gateway-1"}, names...)...)

	listing, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	if err == nil && len(listing.Contents) > 0 {
		return errors.New("a listing has the object whose DELETE was acknowledged")
	}
	return nil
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

func TestAdminCommandIsNotAcknowledgedWithoutWitness(t *testing.T) {
	cluster := startForkCluster(t, 1)
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNames...)
	result := cluster.TryRun("key", "create", "unwitnessed", "--read", "*")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "witness")

	cluster.Start(dataNames...)
	cluster.WaitUntilSettled()
	cluster.Run("key", "create", "witnessed", "--read", "*")
}

func TestCollectionIsTurnedOffWhileAllDataNodesAreDown(t *testing.T) {
	cluster := startForkCluster(t, 1)
	cluster.Kill(cluster.ListNames(harness.RoleData)...)
	cluster.Run("collection", "off")
	require.Regexp(t, `"collection_enabled":\s*false`, cluster.Run("status", "--json"))
}

func TestKnownBugCollectionOffIsRefusedWhileTheRestartedGroupWaits(t *testing.T) {
	cluster := startForkCluster(t, 1)
	dataNodes, members := cluster.ListNames(harness.RoleData), cluster.ListNames(harness.RoleMeta)
	cluster.Kill(dataNodes...)
	cluster.Kill(members...)
	cluster.Start(members...)
	var violation error
	if result := cluster.TryRun("collection", "off"); result.ExitCode != 0 {
		violation = fmt.Errorf("collection off exited with %d: %s", result.ExitCode, result.Stderr)
		cluster.Run("member", "confirm")
		cluster.Run("collection", "off")
	}
	cluster.Start(dataNodes...)
	cluster.WaitUntilSettled()
	require.Regexp(t, `"collection_enabled":\s*false`, cluster.Run("status", "--json"))
	knownbug.ExpectFailure(t, violation)
}

// A gateway that finds the upload completed cannot tell whether that commit got its witness.
func TestRepeatedCompletionIsNotAcknowledgedWithoutWitness(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket, key := cluster.CreateBucket("photos"), new("photo")
	upload, err := bucket.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &bucket.Name, Key: key})
	require.NoError(t, err)
	part, err := bucket.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &bucket.Name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		Body: strings.NewReader("content"),
	})
	require.NoError(t, err)
	completeUpload := func() error {
		parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}
		_, err := bucket.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: &bucket.Name, Key: key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		return err
	}
	require.NoError(t, completeUpload())
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNames...)
	err = completeUpload()
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)

	cluster.Start(dataNames...)
	cluster.WaitUntilSettled()
	require.NoError(t, completeUpload())
}
