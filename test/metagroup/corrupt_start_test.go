package metagroup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestMemberThatExitsAtCorruptFileHealsAtNextStart(t *testing.T) {
	cluster := startCluster(t)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 20, 100)
	// Pebble itself takes damage in the manifest's last record for an interrupted write.
	for _, damage := range []struct {
		pattern string
		// offset counts from the end of the file if it is negative.
		offset int
	}{{"*.sst", 10}, {"MANIFEST-*", 10}, {"MANIFEST-*", -10}} {
		// A start flushes the write-ahead log to a table.
		cluster.Terminate("meta-1")
		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		cluster.Terminate("meta-1")
		paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory("meta-1"), "index", "*", damage.pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[(len(content)+damage.offset)%len(content)] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		if damage.pattern == "*.sst" {
			cluster.Start("meta-1")
			cluster.WaitForExit("meta-1")
		}

		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		harness.WaitUntil(t, func() error {
			if listMembers(t, cluster)["meta-1"].IsLearner {
				return fmt.Errorf("meta-1 is still a learner after the damage %+v", damage)
			}
			return nil
		})
		cluster.Run("member", "verify")
		bucket.RequireObjects(objects)
	}
}
