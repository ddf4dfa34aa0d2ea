package restore

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// pauseAtRecord makes the next reader of the archive block until resume is called.
func (c *archivedCluster) pauseAtRecord() (waitForReader func() (resume func())) {
	path := filepath.Join(c.directory, "archive.json")
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.Rename(path, path+".regular"))
	require.NoError(c.t, syscall.Mkfifo(path, 0o600))
	return func() func() {
		var pipe *os.File
		harness.WaitUntil(c.t, func() (err error) {
			pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err
		})
		return func() {
			require.NoError(c.t, os.Rename(path+".regular", path))
			_, err := pipe.Write(content)
			require.NoError(c.t, err)
			require.NoError(c.t, pipe.Close())
		}
	}
}

func TestRestoreUntilKeepsWhatClientsDoWhileItBuildsTheFormerIndex(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.Run("collection", "off")
	expected := c.bucket.PutRandomObjects("photo-", 4, 100)
	until := markTime()
	for _, key := range []string{"photo-0", "photo-1"} {
		require.NoError(t, c.bucket.DeleteObject(t.Context(), key))
	}
	c.WaitUntilArchived(c.directory)
	c.stopFollower()

	waitForReader := c.pauseAtRecord()
	command := c.NewCommand(c.Dev.Executable, "restore", c.directory, "--recovery-key", c.recoveryKey, until)
	require.NoError(t, command.Start())
	resume := waitForReader()
	for _, key := range []string{"photo-1", "photo-2"} {
		require.NoError(t, c.bucket.DeleteObject(t.Context(), key))
		delete(expected, key)
	}
	for _, key := range []string{"photo-3", "photo-4"} {
		expected[key] = c.bucket.PutRandomObject(key, 100)
	}
	resume()
	require.NoError(t, command.Wait())
	requireOnlyExpected := func() {
		c.bucket.RequireObjects(expected)
		require.Len(t, c.listKeys("photo-"), len(expected))
	}
	requireOnlyExpected()

	require.Contains(t, c.runRestore(until, "--dry-run"), "4 skipped")
	require.Contains(t, c.runRestore(until), "4 skipped")
	requireOnlyExpected()
}

func TestRestoreUntilRefusesTheListedTimeOfADestroyedVersion(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.Run("collection", "off")
	time.Sleep(time.Second) // The archive must cover the start of the upload's second.
	var content []byte
	var writtenAt time.Time
	for writtenAt.Nanosecond() == 0 {
		content = c.bucket.PutRandomObject("photo", 100)
		writtenAt = time.UnixMilli(c.ResolveObject(c.bucket.Name, "photo").ModifiedAt)
	}
	listedTime := writtenAt.Truncate(time.Second)
	time.Sleep(time.Until(listedTime.Add(1100 * time.Millisecond)))
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "photo"))
	c.WaitUntilArchived(c.directory)

	result := c.TryRun("restore", c.directory, "--recovery-key", c.recoveryKey,
		"--until", listedTime.Format(time.RFC3339))
	endOfSecond := listedTime.Add(999 * time.Millisecond).UTC().Format(time.RFC3339Nano)
	require.Contains(t, result.Stderr, "give "+endOfSecond)
	c.runRestore("--until", endOfSecond)
	c.bucket.RequireObject("photo", content)
}
