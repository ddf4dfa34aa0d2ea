package metagroup

import (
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
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		// A start flushes the write-ahead log to a table.
		cluster.Terminate("meta-1")
		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		cluster.Terminate("meta-1")
		paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory("meta-1"), "index", "*", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[10] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		node := cluster.GetNode("meta-1")
		result := cluster.TryRun("meta", "--name", "meta-1", "--dir", cluster.Dev.GetNodeDirectory("meta-1"),
			"--listen", node.Address)
		require.NotZero(t, result.ExitCode)
		t.Log(result.Stderr)

		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		harness.WaitUntil(t, func() error {
			if listMembers(t, cluster)["meta-1"].IsLearner {
				return os.ErrNotExist
			}
			return nil
		})
		cluster.Run("member", "verify")
		bucket.RequireObjects(objects)
	}
}
