package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestFollowerReplacesADamagedSegmentAndADamagedCheckpoint(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	listPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(c.directory, pattern))
		require.NoError(t, err)
		return paths
	}
	for index, pattern := range []string{"chain-*/log-*", "chain-*/checkpoint-*/index/MANIFEST-*"} {
		c.bucket.PutRandomObject(fmt.Sprint("photo-", index), 1000)
		c.WaitUntilArchived(c.directory)
		c.stopFollower()
		require.NoError(t, os.Truncate(slices.Max(listPaths(pattern)), 10))
		require.NotZero(t, c.TryRun("restore", "--dry-run", "--recovery-key", c.recoveryKey, c.directory).ExitCode)
		c.startFollower()
		harness.WaitUntil(t, func() error {
			if count := len(listPaths("chain-*/checkpoint-*")); count != index+2 {
				return fmt.Errorf("the archive has %d checkpoints, expected %d", count, index+2)
			}
			return nil
		})
		require.Contains(t, c.restoreArchive("--dry-run"), fmt.Sprintf("%d version", index+1))
	}
}
