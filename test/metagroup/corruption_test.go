package metagroup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// corruptLeaderTables flips a bit in every table of the index of meta-1, and leaves it the leader.
// The member does not notice, because it has cached the blocks that it needs.
func corruptLeaderTables(t *testing.T, cluster *harness.Cluster, bucket *harness.Bucket, objects map[string][]byte) {
	// A start flushes the write-ahead log to a table.
	cluster.Terminate("meta-1")
	cluster.Start("meta-1")
	cluster.WaitForReadiness("meta-1")
	cluster.Run("member", "transfer", "meta-1")
	cluster.Run("member", "verify")
	cluster.Run("member", "verify", "--resume")
	bucket.RequireObjects(objects)
	tables, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory("meta-1"), "index", "database-*", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	for _, table := range tables {
		content, err := os.ReadFile(table)
		require.NoError(t, err)
		offset := len(content) / 2
		cluster.OverwriteBytes(harness.Location{Path: table, Offset: int64(offset)}, []byte{content[offset] ^ 1})
	}
}

func TestCorruptTableIsNotCopiedAndItsMemberHeals(t *testing.T) {
	discoveries := map[string]func(*testing.T, *harness.Cluster){
		"backup": func(t *testing.T, cluster *harness.Cluster) {
			source := cluster.GetNode("meta-1").Address
			result := cluster.TryRun("backup", "--allow-stale", "--meta", source, filepath.Join(t.TempDir(), "backup"))
			require.NotZero(t, result.ExitCode)
			require.Contains(t, result.Stderr, "is corrupt")
		},
		"snapshot": func(_ *testing.T, cluster *harness.Cluster) {
			// The only other follower, which is the corrupt member, provides the snapshot.
			cluster.Run("member", "transfer", "meta-2")
			cluster.Wipe("meta-3")
			cluster.Start("meta-3")
			cluster.WaitForReadiness("meta-3")
		},
		"verify": func(t *testing.T, cluster *harness.Cluster) {
			require.NotZero(t, cluster.TryRun("member", "verify").ExitCode)
		},
	}
	for name, discover := range discoveries {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			bucket := cluster.CreateBucket("photos")
			objects := bucket.PutRandomObjects("photo-", 100, 100)
			corruptLeaderTables(t, cluster, bucket, objects)
			discover(t, cluster)
			harness.WaitUntil(t, func() error {
				if cluster.ReadMetric("meta-1", "photostore_raft_snapshot_installs_total") == 0 {
					return fmt.Errorf("meta-1 has installed no snapshot: %+v", listMembers(t, cluster))
				}
				return nil
			})
			cluster.WaitForReadiness(cluster.ListNames(harness.RoleMeta)...)
			cluster.Run("member", "verify")
			bucket.RequireObjects(objects)
		})
	}
}
