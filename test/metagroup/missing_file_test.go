package metagroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberWithTruncatedOrMissingFileHealsAtStart(t *testing.T) {
	cluster := startCluster(t)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 20, 100)
	for pattern, damageFile := range map[string]func(string) error{
		"index/*/*.sst":              func(path string) error { return os.Truncate(path, 100) },
		"raft/log/marker.manifest.*": os.Remove,
	} {
		// A start flushes the write-ahead log to a table.
		cluster.Terminate("meta-1")
		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		cluster.Terminate("meta-1")
		paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory("meta-1"), pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, damageFile(path))
		}

		cluster.Start("meta-1")
		cluster.WaitForReadiness("meta-1")
		cluster.Run("member", "verify")
		bucket.RequireObjects(objects)
	}
}
