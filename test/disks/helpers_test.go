// Package disks_test checks, against real processes, that damaged disks are repaired and that
// garbage leaves them.
package disks_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const (
	replicaCount = 3
	shortGrace   = 2 * time.Second
	// patternSize is the length of the prefix by which a random object is found in the files.
	patternSize = 32
)

func startCluster(t *testing.T, dataNodeCount int) *harness.Cluster {
	t.Parallel()
	return harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: dataNodeCount, GatewayCount: 1, PartitionCount: 32, GCGrace: shortGrace,
	})
}

func deleteObjects(t *testing.T, bucket *harness.Bucket, objects map[string][]byte) {
	for key := range objects {
		require.NoError(t, bucket.DeleteObject(t.Context(), key))
	}
}

func requireAbsent(t *testing.T, bucket *harness.Bucket, objects map[string][]byte) {
	for key := range objects {
		_, err := bucket.GetObject(t.Context(), key)
		require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "GET %s: %v", key, err)
	}
}

// waitForCopyCount asks the named nodes themselves, so it never sees an old heartbeat.
func waitForCopyCount(t *testing.T, cluster *harness.Cluster, expected int, names ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		count := 0
		for _, name := range names {
			count += int(cluster.ReadMetric(name, "photostore_data_blobs"))
		}
		if count != expected {
			return fmt.Errorf("%v hold %d blobs, expected %d", names, count, expected)
		}
		return nil
	})
}

// measureDiskUse returns the bytes that the file system has allocated to the data nodes. It leaves out the tail
// files, which do not shrink on a log node. The tests of package logtail bound their size.
func measureDiskUse(t *testing.T, cluster *harness.Cluster) (total int64) {
	for _, name := range cluster.ListNames(harness.RoleData) {
		require.NoError(t,
			filepath.WalkDir(cluster.Dev.GetNodeDirectory(name), func(path string, _ fs.DirEntry, err error) error {
				var status syscall.Stat_t
				if err == nil && filepath.Base(path) != "tail" {
					err = syscall.Stat(path, &status)
				}
				total += status.Blocks * 512
				if os.IsNotExist(err) {
					return nil // A running node removed the file.
				}
				return err
			}))
	}
	return total
}

// waitForDiskUse leaves out the segments of the recovery log, which a failed log node causes and which stay until the
// next checkpoint. The clean fsck shows that the index names each of them.
func waitForDiskUse(t *testing.T, cluster *harness.Cluster, limit int64) {
	t.Helper()
	cluster.WaitForCleanFsck()
	harness.WaitUntil(t, func() error {
		used := measureDiskUse(t, cluster)
		for _, node := range cluster.GetStatus().DataNodes {
			used -= node.RecoveryBytes
		}
		if used > limit {
			return fmt.Errorf("the data nodes use %d bytes, expected at most %d", used, limit)
		}
		return nil
	})
}
