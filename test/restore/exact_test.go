package restore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/index"
	"photostore/test/harness"
	"photostore/test/history"
)

// recoverableCluster has one gateway without a cache, and a bucket with versioning.
type recoverableCluster struct {
	*harness.Cluster
	t      *testing.T
	photos *harness.Bucket
}

func startRecoverableCluster(t *testing.T, options harness.Options) *recoverableCluster {
	t.Parallel()
	options.GatewayCount, options.PartitionCount, options.GCGrace = 1, 16, 4*time.Second
	arguments := map[string][]string{"gateway": {"--cache-size=0"}}
	maps.Copy(arguments, options.Arguments)
	options.Arguments = arguments
	cluster := harness.StartCluster(t, options)
	cluster.WaitUntilRecoverable()
	return &recoverableCluster{cluster, t, cluster.CreateVersionedBucket("photos")}
}

// makeChanges leaves a change of every kind that the data disks do not show. Its keys begin with prefix.
func (c *recoverableCluster) makeChanges(prefix string) {
	ctx, client, bucket := c.t.Context(), c.photos.Client, &c.photos.Name
	for _, name := range []string{"overwritten", "overwritten", "hidden", "tagged", "published"} {
		c.photos.PutRandomObject(prefix+name, 1000)
	}
	require.NoError(c.t, c.photos.DeleteObject(ctx, prefix+"hidden"))
	removed, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new(prefix + "removed")})
	require.NoError(c.t, err)
	_, err = client.DeleteObject(ctx,
		&s3.DeleteObjectInput{Bucket: bucket, Key: new(prefix + "removed"), VersionId: removed.VersionId})
	require.NoError(c.t, err)
	_, err = client.PutObjectAcl(ctx,
		&s3.PutObjectAclInput{Bucket: bucket, Key: new(prefix + "published"), ACL: "public-read"})
	require.NoError(c.t, err)
	_, err = client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
		Bucket: bucket, Key: new(prefix + "tagged"),
		Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("album"), Value: &prefix}}},
	})
	require.NoError(c.t, err)
	_, err = client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: bucket, Key: new(prefix + "overwritten"), IfNoneMatch: new("*"), Body: strings.NewReader("refused"),
	})
	require.Equal(c.t, http.StatusPreconditionFailed, harness.GetHTTPStatus(err))
	var revoked struct {
		ID string `json:"access_key_id"`
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.Run("key", "create", prefix, "--owner", "*", "--json")), &revoked))
	c.Run("key", "revoke", revoked.ID)
}

// describeState returns what clients and operators can see of the index.
func (c *recoverableCluster) describeState() (state []any) {
	listing, err := c.photos.Client.ListObjectVersions(c.t.Context(),
		&s3.ListObjectVersionsInput{Bucket: &c.photos.Name})
	require.NoError(c.t, err)
	for _, version := range listing.Versions {
		object, err := c.photos.Client.GetObject(c.t.Context(),
			&s3.GetObjectInput{Bucket: &c.photos.Name, Key: version.Key, VersionId: version.VersionId})
		require.NoError(c.t, err)
		content, err := io.ReadAll(object.Body)
		require.NoError(c.t, errors.Join(err, object.Body.Close()))
		acl, err := c.photos.Client.GetObjectAcl(c.t.Context(),
			&s3.GetObjectAclInput{Bucket: &c.photos.Name, Key: version.Key, VersionId: version.VersionId})
		require.NoError(c.t, err)
		state = append(state, version, model.ComputeCRC(content), object.TagCount, acl.Grants)
	}
	return append(state, listing.DeleteMarkers, c.Run("key", "list"), c.GetStatus().Settings)
}

// restoreAndCompare requires that the restored cluster shows expected, takes writes, and can be restored again.
func (c *recoverableCluster) restoreAndCompare(expected []any, arguments ...string) {
	c.t.Helper()
	require.Contains(c.t, c.Run(append([]string{"restore"}, arguments...)...), "Restored the exact index")
	require.Equal(c.t, expected, c.describeState())
	c.photos.PutRandomObject("after", 100)
	c.WaitUntilRecoverable()
}

// replaceCheckpoint returns once a rotation of the data key has caused a new checkpoint.
func (c *recoverableCluster) replaceCheckpoint() {
	countCheckpoints := func() (count int) {
		for _, name := range c.ListNames(harness.RoleMeta) {
			count += strings.Count(c.ReadLog(name), "stored a checkpoint")
		}
		return count
	}
	formerCount := countCheckpoints()
	c.Run("data-key", "rotate", "--now")
	harness.WaitUntil(c.t, func() error {
		if countCheckpoints() == formerCount {
			return errors.New("no checkpoint has followed the rotation")
		}
		return nil
	})
}

func TestRestoreNeedsNoBackupAndCanBeRepeated(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{})
	require.Contains(t, c.TryRun("restore").Stderr, "has a majority and is not fenced")
	for round := range 3 {
		c.makeChanges(fmt.Sprint("round", round))
		if round == 1 {
			c.Run("data-key", "rotate")
		}
		expected := c.describeState()
		c.WipeMetadata()
		c.restoreAndCompare(expected)
		require.Contains(t, c.Run("restore"), "Nothing was changed")
	}
	c.Run("member", "verify")
	c.WaitForCleanFsck("--deep")
	require.Contains(t, c.Run("finish-restore"), "Nothing is left to do")
}

func TestRebuiltIndexHasTheChecksumOfTheLostOne(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	c.makeChanges("photo")
	require.Contains(t, c.Run("restore", "--dry-run"), "Nothing was changed")
	var rebuilt struct {
		LogIndex model.LogIndex `json:"log_index"`
		Checksum uint64         `json:"checksum,string"`
	}
	// The member may stop between the application of an entry and its frame.
	harness.WaitUntil(t, func() error {
		c.Terminate("meta-1")
		lostDisk := c.SnapshotDisk("meta-1")
		lost, err := index.Open(index.Config{Directory: filepath.Join(lostDisk, "index")})
		require.NoError(t, err)
		defer lost.Close()
		c.WipeMetadata()
		require.NoError(t, json.Unmarshal([]byte(c.Run("restore", "--dry-run", "--json")), &rebuilt))
		c.Run("restore")
		if lostIndex := lost.GetPosition().Index; lostIndex != rebuilt.LogIndex {
			return fmt.Errorf("the lost index ends at %d, and the recovery log at %d", lostIndex, rebuilt.LogIndex)
		}
		checksum, err := lost.ComputeRowChecksum(t.Context())
		require.NoError(t, err)
		require.Equal(t, checksum, rebuilt.Checksum)
		return nil
	})
}

func TestHistoryStaysLinearizableThroughRestores(t *testing.T) {
	// A short interval of erasure cuts a segment in each second.
	c := startRecoverableCluster(t, harness.Options{Arguments: map[string][]string{"meta": {"--erasure-interval=2s"}}})
	recording := c.StartRecording(history.Config{Seed: 1, ConcurrentGroupCount: 4})
	for range 3 {
		c.replaceCheckpoint()
		recording.WaitForService()
		c.WipeMetadata()
		c.Run("restore")
	}
	recording.WaitForService()
	recording.Stop()
	recording.CheckHistory()
	c.WaitForCleanFsck()
}

func TestRestoreWorksAfterAPowerLossWithTwoDeadDataNodes(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{})
	// The blobs of the recovery log move like any others.
	c.AddNodes(harness.RoleData, 1)
	c.Run("node", "retire", "--wait", "data-1")
	c.makeChanges("photo")
	expected := c.describeState()
	c.KillAll()
	c.WipeMetadata()
	c.Start("data-4", "data-5", "data-6", "data-7", "gateway-1")
	c.restoreAndCompare(expected)
}

func TestRestoreWorksWithADeadRack(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 9, RackCount: 3})
	c.WaitUntilSettled()
	c.makeChanges("photo")
	expected := c.describeState()
	c.Kill("data-1", "data-4", "data-7")
	c.WipeMetadata()
	c.restoreAndCompare(expected)
}

func TestRestoreReplacesMembersOnOldDisks(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{DataNodeCount: 3})
	members, oldDisks := c.ListNames(harness.RoleMeta), map[string]string{}
	c.Terminate(members...)
	for _, name := range members {
		oldDisks[name] = c.SnapshotDisk(name)
	}
	c.Start(members...)
	c.WaitForReadiness(members...)
	c.WaitUntilRecoverable()
	for round, loseDisks := range []func(){
		func() {
			for _, name := range members {
				c.RollBackDisk(name, oldDisks[name])
			}
		},
		func() {
			c.Wipe("meta-2")
			c.Wipe("meta-3")
		},
	} {
		c.makeChanges(fmt.Sprint("round", round))
		expected := c.describeState()
		c.Kill(members...)
		loseDisks()
		c.Start(members...)
		c.restoreAndCompare(expected)
	}
}

func TestRestoreOnNewAddressesNeedsTheFormerMembersStopped(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	c.makeChanges("photo")
	expected, backup := c.describeState(), filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	address := c.GetNode(c.AddNodes(harness.RoleMeta, 1)[0]).Address
	require.Contains(t, c.TryRun("restore", "--meta", address, "--former-members-stopped", backup).Stderr,
		"still form a majority")
	require.Equal(t, expected, c.describeState())

	c.Kill(c.ListNames(harness.RoleData, harness.RoleGateway)...)
	c.Kill("meta-1")
	c.Start(c.ListNames(harness.RoleData, harness.RoleGateway)...)
	require.Contains(t, c.TryRun("restore", "--meta", address).Stderr, "pass --former-members-stopped")
	c.restoreAndCompare(expected, "--meta", address, "--former-members-stopped")
}

func TestRestoreLeavesOutARemovedMemberButNoOther(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3})
	c.Run("member", "transfer", "meta-2")
	c.Run("member", "remove", "meta-1")
	c.makeChanges("photo")
	expected := c.describeState()
	c.WipeMetadata()
	c.Kill("meta-1", "meta-3")
	require.Contains(t, c.TryRun("restore").Stderr, "no metadata node answers at")

	c.Start("meta-3")
	require.Contains(t, c.Run("restore"), "on 2 metadata nodes")
	c.WaitForReadiness("gateway-1")
	require.Equal(t, expected, c.describeState())
}

func TestInterruptedRestoreCanBeRepeated(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{DataNodeCount: 3})
	c.makeChanges("photo")
	expected := c.describeState()
	c.WipeMetadata()
	// Each attempt gets further than the one before, until one has created the group.
	for delay, isDone := 100*time.Millisecond, false; !isDone; delay = delay * 3 / 2 {
		command := c.NewCommand(harness.GetBinary(t), "restore")
		require.NoError(t, command.Start())
		time.Sleep(delay)
		c.Kill("meta-1")
		_ = command.Process.Kill() // It may have ended.
		isDone = command.Wait() == nil
		c.Start("meta-1")
		require.Less(t, delay, time.Minute)
	}
	c.Run("restore")
	c.WaitForReadiness("gateway-1")
	require.Equal(t, expected, c.describeState())
}

func TestRestoreOfABackupHasTheLaterChangesToo(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	c.makeChanges("first")
	expected := c.describeState()
	c.WipeMetadata()
	c.restoreAndCompare(expected, backup)
	require.NotContains(t, c.ReadLog("meta-1"), "does not continue the backup")

	// A checkpoint keeps the segment of its last entry, so the second one releases the entries after the backup.
	c.replaceCheckpoint()
	c.replaceCheckpoint()
	c.WaitForGracePeriods(1)
	c.WaitForCollection(c.ListNames(harness.RoleData)...)
	c.makeChanges("second")
	expected = c.describeState()
	c.WipeMetadata()
	c.restoreAndCompare(expected, backup)
	require.Contains(t, c.ReadLog("meta-1"), "does not continue the backup")
}

func TestBackupSuppliesTheKeysAfterTheLossOfTheSecret(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	c.makeChanges("photo")
	expected := c.describeState()
	c.KillAll()
	c.Wipe("meta-1")
	require.NoError(t, os.WriteFile(c.Dev.GetSecretPath(), []byte(c.Run("secret")), 0o600))
	c.Start(c.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
	c.restoreAndCompare(expected, backup)
}

func TestGapIsRefusedUnlessTheLossIsAccepted(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	content := c.photos.PutRandomObject("photo", 100)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	c.Kill("meta-1")
	// Every checkpoint begins with the magic number of its compression.
	c.CorruptEveryCopy([]byte("S2sTwO"))
	c.WipeMetadata()
	refusal := c.TryRun("restore").Stderr
	require.Contains(t, refusal, "the recovery log has a gap")
	require.Contains(t, refusal, "--accept-loss")

	require.Contains(t, c.Run("restore", "--accept-loss", backup),
		"Garbage collection is off, and the cluster is closed")
	require.Equal(t, statusapi.ServiceRefused, c.GetStatus().Clients.Reads.State)
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObject("photo", content)

	// The new lineage has a recovery log of its own.
	c.WaitUntilRecoverable()
	expected := c.describeState()
	c.WipeMetadata()
	c.restoreAndCompare(expected)
}

func TestMemberFromBeforeARestoreRejoins(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{DataNodeCount: 3})
	checkSafety := func(status *statusapi.Status) error {
		if status.Safety != statusapi.SafetySafe {
			return fmt.Errorf("the cluster is %s, with the members %+v", status.Safety, status.MetaNodes)
		}
		return nil
	}
	// The second group stores no checkpoint, so only the data nodes tell the third of it.
	var oldDisks []string
	for range 2 {
		c.Kill("meta-3")
		oldDisks = append(oldDisks, c.SnapshotDisk("meta-3"))
		c.WipeMetadata()
		c.Run("restore")
		c.WaitForStatus(checkSafety)
	}
	for position, oldDisk := range oldDisks {
		c.RollBackDisk("meta-3", oldDisk)
		c.photos.PutRandomObject(fmt.Sprint("photo", position), 100)
		c.Start("meta-3")
		c.WaitForReadiness("meta-3")
		c.WaitForStatus(checkSafety)
	}
	c.Run("member", "verify")
}
