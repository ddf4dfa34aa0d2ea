package deletions

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestObjectsThatWereBroughtBackAreHolders(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: gcGrace,
		Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	c.Run("collection", "off")
	plain, versioned := c.CreateBucket("plain"), c.CreateVersionedBucket("versioned")
	plain.PutRandomObject("user/photo", 100)
	versioned.PutRandomObject("user/photo", 100)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	beforeDeletes := markTime()
	require.NoError(t, plain.DeleteObject(t.Context(), "user/photo"))
	require.NoError(t, versioned.DeleteObject(t.Context(), "user/photo"))
	deletedAt := markTime()
	c.Run("undo", "versioned", "--deletes-only", "--to", beforeDeletes.Format(time.RFC3339Nano))
	c.Run("restore", "--revert", backup, "--only", "plain")
	c.Run("collection", "on")

	for _, before := range []time.Time{deletedAt, markTime()} {
		require.Subset(t, c.ListErasureHolders(before), []string{"restore:plain", "restore:versioned"})
	}
	require.NotContains(t, c.ListErasureHolders(deletedAt, "plain/other/"), "restore:plain")
	waitForHolders(t, c, deletedAt, nil, "plain", "--no-backups", "--keep-restored-objects")

	// The bytes now leave a grace period after this delete, and not after the first.
	tooEarly := "--versions-gone=" + markTime().Format(time.RFC3339Nano)
	require.NoError(t, plain.DeleteObject(t.Context(), "user/photo"))
	require.Contains(t, c.ListErasureHolders(deletedAt, "plain", "--no-backups"), "bucket:")
	require.Contains(t, c.ListErasureHolders(deletedAt, "plain", "--no-backups", tooEarly), "restore:")
	gone := "--versions-gone=" + markTime().Format(time.RFC3339Nano)
	waitForHolders(t, c, deletedAt, nil, "plain", "--no-backups", gone)
}
