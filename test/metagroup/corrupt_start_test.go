package metagroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberThatExitsAtCorruptFileHealsAtNextStart(t *testing.T) {
	cluster := startCluster(t)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 20, 100)
	// Pebble itself takes damage in the manifest's last record for an interrupted write.
	for pattern, selectOffset := range map[string]func([]byte) int{
		"*.sst":      func([]byte) int { return 10 },
		"MANIFEST-*": func(content []byte) int { return len(content) - 10 },
	} {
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
			content[selectOffset(content)] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		if pattern == "*.sst" {
			cluster.Start("meta-1")
			cluster.WaitForExit("meta-1")
		}

		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		cluster.Run("member", "verify")
		bucket.RequireObjects(objects)
	}
}
