package restore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// archivedCluster runs backup --follow, encrypted, into directory.
type archivedCluster struct {
	*harness.Cluster
	t                      *testing.T
	bucket                 *harness.Bucket
	directory, recoveryKey string
	follower               *exec.Cmd
}

func startArchivedCluster(t *testing.T, metaNodeCount int) *archivedCluster {
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: metaNodeCount, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: 4 * time.Second,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	c := &archivedCluster{
		Cluster: cluster, t: t, bucket: cluster.CreateBucket("photos"),
		directory: filepath.Join(t.TempDir(), "archive"), recoveryKey: filepath.Join(t.TempDir(), "recovery"),
	}
	c.Run("recovery-key", c.recoveryKey)
	c.startFollower()
	c.WaitUntilArchived(c.directory)
	return c
}

func (c *archivedCluster) startFollower() {
	c.follower = c.StartBackupFollower(c.directory, "--encrypt-to", c.recoveryKey+".pub")
}

func (c *archivedCluster) restoreArchive(arguments ...string) string {
	command := []string{"restore", "--accept-loss", c.directory, "--recovery-key", c.recoveryKey}
	return c.Run(append(command, arguments...)...)
}

func (c *archivedCluster) listKeys(prefix string) map[string]bool {
	keys := map[string]bool{}
	pages := s3.NewListObjectsV2Paginator(c.bucket.Client,
		&s3.ListObjectsV2Input{Bucket: &c.bucket.Name, Prefix: &prefix})
	for pages.HasMorePages() {
		page, err := pages.NextPage(c.t.Context())
		require.NoError(c.t, err)
		for _, object := range page.Contents {
			keys[*object.Key] = true
		}
	}
	return keys
}

// mutation is a PUT of a new key or a DELETE of an existing one, so each prefix of a client's mutations
// gives another set of keys. acknowledgedAt is zero without an answer.
type mutation struct {
	key                       string
	isDelete                  bool
	startedAt, acknowledgedAt time.Time
}

// recordMutations sends one mutation at a time until isStopped. It repeats one that a fault has failed.
func (c *archivedCluster) recordMutations(prefix string, count *atomic.Int64, isStopped *atomic.Bool) []mutation {
	var history []mutation
	for step := 0; !isStopped.Load(); step++ {
		next := mutation{key: fmt.Sprint(prefix, step), startedAt: time.Now()}
		send := func() error { return c.bucket.PutObject(c.t.Context(), next.key, []byte(next.key)) }
		if step%3 == 2 {
			next.key, next.isDelete = fmt.Sprint(prefix, step-2), true
			send = func() error { return c.bucket.DeleteObject(c.t.Context(), next.key) }
		}
		for next.acknowledgedAt.IsZero() && !isStopped.Load() {
			if send() == nil {
				next.acknowledgedAt = time.Now()
			}
		}
		history = append(history, next)
		count.Add(1)
	}
	return history
}

// countAppliedMutations returns the length of the prefix of history that gives keys.
func countAppliedMutations(t *testing.T, history []mutation, keys map[string]bool) int {
	expected := map[string]bool{}
	for index, applied := range history {
		if maps.Equal(expected, keys) {
			return index
		}
		if expected[applied.key] = true; applied.isDelete {
			delete(expected, applied.key)
		}
	}
	require.Equal(t, expected, keys, "no prefix of the history gives the restored keys")
	return len(history)
}

func TestRestoredIndexIsAPrefixOfTheHistory(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 3)
	var histories [4][]mutation
	var mutationCount atomic.Int64
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	defer isStopped.Store(true)
	for client := range histories {
		clients.Go(func() {
			histories[client] = c.recordMutations(fmt.Sprint(client, "/"), &mutationCount, &isStopped)
		})
	}
	waitForMutations := func() {
		expectedCount := mutationCount.Load() + 50
		harness.WaitUntil(t, func() error {
			if count := mutationCount.Load(); count < expectedCount {
				return fmt.Errorf("the clients have sent %d mutations, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	for _, name := range c.ListNames(harness.RoleMeta) {
		c.Kill(name)
		waitForMutations()
		require.NoError(t, c.follower.Process.Kill())
		require.Error(t, c.follower.Wait())
		c.Start(name)
		c.WaitForReadiness(name)
		c.startFollower()
	}
	archivedBefore := time.Now()
	c.WaitUntilArchived(c.directory)
	waitForMutations()
	isStopped.Store(true)
	c.WipeMetadata()
	clients.Wait()

	require.Contains(t, c.restoreArchive("--open"), "finish-restore")
	c.WaitForReadiness("gateway-1")
	newestRestoredStart, oldestLostAnswer := archivedBefore, time.Now()
	for client, history := range histories {
		count := countAppliedMutations(t, history, c.listKeys(fmt.Sprint(client, "/")))
		t.Logf("client %d: %d of %d mutations were restored", client, count, len(history))
		if count > 0 && history[count-1].startedAt.After(newestRestoredStart) {
			newestRestoredStart = history[count-1].startedAt
		}
		if lost := history[count:]; len(lost) > 0 && !lost[0].acknowledgedAt.IsZero() &&
			lost[0].acknowledgedAt.Before(oldestLostAnswer) {
			oldestLostAnswer = lost[0].acknowledgedAt
		}
	}
	require.True(t, oldestLostAnswer.After(newestRestoredStart), "a lost mutation precedes a restored or archived one")
	c.Run("member", "verify")
}

func TestOnlyAnArchiveSetsTheTimeThatItsAlertReads(t *testing.T) {
	t.Parallel()
	const metric = "photostore_index_last_archive_timestamp_seconds"
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	cluster.Run("backup", filepath.Join(t.TempDir(), "backup"))
	require.Zero(t, cluster.ReadMetric("meta-1", metric))
	cluster.StartBackupFollower(filepath.Join(t.TempDir(), "archive"))
	harness.WaitUntil(t, func() error {
		if cluster.ReadMetric("meta-1", metric) == 0 {
			return fmt.Errorf("%s is 0", metric)
		}
		return nil
	})
}

func TestRestoreUntilATimeBeforeAMistake(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	kept := c.bucket.PutRandomObjects("kept-photo-", 3, 1000)
	collected := c.bucket.PutRandomObject("collected", 1000)
	var key map[string]any
	require.NoError(t, json.Unmarshal([]byte(c.Run("key", "create", "--read=photos", "--json")), &key))
	until := "--until=" + time.Now().Format(time.RFC3339Nano)
	c.Run("key", "revoke", key["access_key_id"].(string))
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "collected"))
	harness.WaitUntil(t, func() error {
		if holders := c.ListHolders(collected[:32]); len(holders) > 0 {
			return fmt.Errorf("%v still hold the deleted object", holders)
		}
		return nil
	})
	c.Run("collection", "off")
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "kept-photo-0"))
	c.bucket.PutRandomObject("kept-photo-1", 10)
	c.WaitUntilArchived(c.directory)
	c.requireEncrypted("kept-photo-", c.GetLayout().SecretAccessKey)

	const expectedLoss = "no bytes: photos/collected, version null\n1 of the 4 versions"
	require.Contains(t, c.restoreArchive(until, "--dry-run"), expectedLoss)
	c.WipeMetadata()
	require.Contains(t, c.TryRun("restore", "--accept-loss", c.directory).Stderr, "pass --recovery-key")
	require.Regexp(t, "(?s)^"+expectedLoss+".*finish-restore", c.restoreArchive(until))
	require.NotContains(t, c.ReadLog("meta-1"), "AGE-SECRET-KEY")
	require.Contains(t, c.Run("finish-restore"), "photostore open")
	c.Run("open")
	c.bucket.RequireObjects(kept)
	require.Contains(t, c.Run("key", "list"), key["access_key_id"])

	// The follower has outlasted the restore, and archives the new history.
	kept["new"] = c.bucket.PutRandomObject("new", 1000)
	c.WaitUntilArchived(c.directory)
	c.stopFollower()
	c.WipeMetadata()
	c.restoreArchive("--open")
	c.WaitForReadiness("gateway-1")
	c.bucket.RequireObjects(kept)
}

func TestLastResortRefusesTheListedTimeOfAnUpload(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	time.Sleep(time.Second) // The listed time then follows the first checkpoint.
	content := c.bucket.PutRandomObject("photo", 100)
	c.bucket.PutRandomObject("second", 100) // The first upload may have no milliseconds to omit.
	listing, err := c.bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &c.bucket.Name})
	require.NoError(t, err)
	listedAt := listing.Contents[0].LastModified.Truncate(time.Second)
	time.Sleep(time.Second)
	c.bucket.PutRandomObject("later", 100)
	c.WaitUntilArchived(c.directory)
	c.stopFollower()
	c.WipeMetadata()

	for _, mode := range []string{"--dry-run", "--open"} {
		require.Contains(t, c.TryRun("restore", "--accept-loss", c.directory, "--recovery-key", c.recoveryKey, mode,
			"--until", listedAt.Format(time.RFC3339)).Stderr, "is ambiguous", mode)
	}
	c.restoreArchive("--open", "--until", listedAt.Add(999*time.Millisecond).Format(time.RFC3339Nano))
	c.WaitForReadiness("gateway-1")
	c.bucket.RequireObject("photo", content)
}

func (c *archivedCluster) stopFollower() {
	require.NoError(c.t, c.follower.Process.Signal(syscall.SIGTERM))
	require.NoError(c.t, c.follower.Wait())
}

func TestFollowerContinuesAfterDamageAndWithANewKey(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	expected := map[string][]byte{}
	for _, pattern := range []string{"chain-*/checkpoint-*/backup.json", "chain-*/chain.json"} {
		c.stopFollower()
		paths, err := filepath.Glob(filepath.Join(c.directory, pattern))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.NoError(t, os.Truncate(paths[0], 10))
		key := filepath.Base(pattern)
		expected[key] = c.bucket.PutRandomObject(key, 1000)
		c.startFollower()
		harness.WaitUntil(t, func() error {
			checkpoints, err := filepath.Glob(filepath.Join(c.directory, "chain-*", "checkpoint-*"))
			if expectedCount := len(expected) + 1; len(checkpoints) != expectedCount {
				return fmt.Errorf("the archive has %d checkpoints, expected %d", len(checkpoints), expectedCount)
			}
			return err
		})
	}
	c.stopFollower()
	require.NoError(t, os.Truncate(filepath.Join(c.directory, "archive.json"), 10))
	expected["archive.json"] = c.bucket.PutRandomObject("archive.json", 1000)
	c.startFollower()
	c.WaitUntilArchived(c.directory)

	// The operator has lost the recovery key, and replaces it.
	c.stopFollower()
	c.recoveryKey = filepath.Join(t.TempDir(), "recovery")
	c.Run("recovery-key", c.recoveryKey)
	expected["new key"] = c.bucket.PutRandomObject("new key", 1000)
	c.startFollower()
	c.WaitUntilArchived(c.directory)
	c.WipeMetadata()
	c.restoreArchive("--open")
	c.WaitForReadiness("gateway-1")
	c.bucket.RequireObjects(expected)
}

func TestRestoreReportsThatTheArchiveEndsBeforeTheGivenTime(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	const expected = "The archived log ends at "
	coveredUntil := "--until=" + time.Now().Format(time.RFC3339Nano)
	c.bucket.PutRandomObject("photo", 1000)
	c.WaitUntilArchived(c.directory)
	c.stopFollower()
	lateUntil := "--until=" + time.Now().Format(time.RFC3339Nano)
	require.NotContains(t, c.restoreArchive("--dry-run"), expected)
	require.NotContains(t, c.restoreArchive(coveredUntil, "--dry-run"), expected)
	require.Contains(t, c.restoreArchive(lateUntil, "--dry-run"), expected)
	c.WipeMetadata()
	require.Contains(t, c.restoreArchive(lateUntil), expected)
}

func (c *archivedCluster) requireEncrypted(secrets ...string) {
	require.NoError(c.t, filepath.WalkDir(c.directory, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // The path may be a directory, or a temporary file that was renamed.
		for _, secret := range secrets {
			require.False(c.t, bytes.Contains(content, []byte(secret)), "%s holds %q", path, secret)
		}
		return err
	}))
}

func TestFollowerFillsAGapFromTheRecoveryLog(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 3)
	c.WaitUntilRecoverable()
	c.stopFollower()
	objects := c.bucket.PutRandomObjects("photo", 5, 100)
	// A change of the log nodes cuts a segment. A member that is refilled has no earlier entry.
	c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	for _, name := range c.ListNames(harness.RoleMeta) {
		c.Wipe(name)
		c.Start(name)
		c.WaitForReadiness(name)
		c.WaitForStatus(func(status *statusapi.Status) error {
			if status.Safety != statusapi.SafetySafe {
				return fmt.Errorf("the cluster is %s", status.Safety)
			}
			return nil
		})
	}
	c.startFollower()
	c.WaitUntilArchived(c.directory)
	chains, err := filepath.Glob(filepath.Join(c.directory, "chain-*"))
	require.NoError(t, err)
	require.Len(t, chains, 1)
	c.stopFollower()
	c.WipeMetadata()
	c.restoreArchive("--open")
	c.WaitForReadiness("gateway-1")
	c.bucket.RequireObjects(objects)
}
