package metagroup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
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

func removeMemberFile(t *testing.T, cluster *harness.Cluster, name, pattern string) {
	paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory(name), pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
}

func TestMemberWithoutFormatMarkerHealsBeforeItsFirstFlush(t *testing.T) {
	t.Parallel()
	for name, directory := range map[string]string{"index": "index/*", "log": "raft/log"} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			bucket := cluster.CreateBucket("photos")
			objects := bucket.PutRandomObjects("photo-", 20, 100)
			cluster.Kill("meta-1")
			removeMemberFile(t, cluster, "meta-1", directory+"/marker.format-version.*")
			cluster.Start("meta-1")
			cluster.WaitForReadiness("meta-1")
			cluster.Run("member", "verify")
			bucket.RequireObjects(objects)
		})
	}
}

func TestMemberWithCorruptLogWaitsForALateElection(t *testing.T) {
	cluster := startCluster(t)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 20, 100)
	for _, name := range cluster.ListNames(harness.RoleMeta) {
		cluster.Kill(name)
	}
	removeMemberFile(t, cluster, "meta-1", "raft/log/marker.manifest.*")
	cluster.Start("meta-1")
	time.Sleep(4 * time.Second) // This exceeds metanode.leaderProbeTimeout.
	cluster.Start("meta-2")
	cluster.Start("meta-3")
	cluster.WaitForReadiness("meta-1")
	cluster.Run("member", "verify")
	bucket.RequireObjects(objects)
}

func TestStatusNamesMembersThatRunWithACorruptIndex(t *testing.T) {
	cluster := startCluster(t)
	cluster.Kill(cluster.ListNames(harness.RoleMeta)...)
	for _, name := range []string{"meta-1", "meta-2"} {
		removeMemberFile(t, cluster, name, "raft/log/marker.manifest.*")
	}
	cluster.Start(cluster.ListNames(harness.RoleMeta)...)
	result := cluster.TryRun("status")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout, "2 of 3 metadata nodes run with a corrupt index")
	require.NotContains(t, result.Stdout, "start them again")
}
