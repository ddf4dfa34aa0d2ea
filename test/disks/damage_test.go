package disks_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestDiskWipedUnderARunningNodeIsRepaired(t *testing.T) {
	cluster := startCluster(t, 4)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo", 60, 5000)
	cluster.Pause("data-1") // Otherwise it could create a file during the removal.
	require.NoError(t, os.RemoveAll(cluster.Dev.GetNodeDirectory("data-1")))
	cluster.Resume("data-1")
	maps.Copy(objects, bucket.PutRandomObjects("later", 20, 5000))

	waitForCopyCount(t, cluster, len(objects)*replicaCount, "data-2", "data-3", "data-4")
	cluster.WaitUntilSettled()
	cluster.Kill("data-1", "data-2", "data-3")
	bucket.RequireObjects(objects)
}

func TestRolledBackDiskCatchesUpAndRevivesNothing(t *testing.T) {
	for name, isRunning := range map[string]bool{"stopped": false, "running": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3)
			bucket := cluster.CreateBucket("photos")
			objects, deleted := bucket.PutRandomObjects("old", 20, 5000), bucket.PutRandomObjects("deleted", 20, 5000)
			cluster.Pause("data-1")
			snapshot := cluster.SnapshotDisk("data-1")
			cluster.Resume("data-1")
			cluster.WaitUntilSettled()
			maps.Copy(objects, bucket.PutRandomObjects("new", 30, 5000))
			deleteObjects(t, bucket, deleted)
			waitForCopyCount(t, cluster, len(objects), "data-1")

			if isRunning {
				directory := cluster.Dev.GetNodeDirectory("data-1")
				cluster.Pause("data-1")
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.Rename(snapshot, directory))
				cluster.Resume("data-1")
				cluster.WaitForState("data-1", "dead")
				cluster.Kill("data-1")
			} else {
				cluster.RollBackDisk("data-1", snapshot)
			}
			cluster.Start("data-1")
			cluster.WaitForReadiness("data-1")
			waitForCopyCount(t, cluster, len(objects), "data-1")
			require.Equal(t, len(objects), cluster.WaitForCleanFsck("--deep").Objects)
			require.EqualValues(t, 30, cluster.ReadMetric("data-1", "photostore_backfill_blobs_total"))

			cluster.Kill("data-2", "data-3")
			bucket.RequireObjects(objects)
			requireAbsent(t, bucket, deleted)
		})
	}
}

func TestScrubRepairsCopiesThatNobodyReads(t *testing.T) {
	cluster := startCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo", 20, 5000)
	cluster.Terminate("data-1")
	for _, key := range []string{"photo3", "photo11"} {
		cluster.CorruptBytes("data-1", objects[key][:patternSize])
	}
	cluster.SetArguments("data-1", "--scrub-interval", "2s")
	cluster.Start("data-1")
	cluster.WaitForReadiness("data-1")
	harness.WaitUntil(t, func() error {
		if count := cluster.ReadMetric("data-1", "photostore_backfill_blobs_total"); count != 2 {
			return fmt.Errorf("%v blobs were repaired, expected 2", count)
		}
		return nil
	})
	cluster.Kill("data-2", "data-3")
	bucket.RequireObjects(objects)
}

func TestFullDisksRefuseWritesAndRecoverAfterDeletes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 32, GCGrace: shortGrace,
		Arguments: map[string][]string{"data": {"--capacity", "4MiB"}},
	})
	bucket, content := cluster.CreateBucket("photos"), make([]byte, 100_000)
	objects := map[string][]byte{}
	var err error
	for err == nil {
		key := fmt.Sprint("photo", len(objects))
		err = bucket.PutObject(t.Context(), key, content)
		if err == nil {
			objects[key] = content
		}
		require.Less(t, len(objects), 100)
	}
	require.GreaterOrEqual(t, harness.GetHTTPStatus(err), http.StatusInternalServerError)
	require.ErrorContains(t, err, "full")
	cluster.WaitForState("data-1", "full")
	bucket.RequireObjects(objects)

	deleteObjects(t, bucket, objects)
	for _, name := range cluster.ListNames(harness.RoleData) {
		harness.WaitUntil(t, func() error {
			if available := cluster.ReadMetric(name, "photostore_data_available_bytes"); available < 1<<20 {
				return fmt.Errorf("%s has %.0f available bytes, expected at least 1 MiB", name, available)
			}
			return nil
		})
		cluster.WaitForState(name, "up")
	}
	require.NoError(t, bucket.PutObject(t.Context(), "later", content))
	bucket.RequireObject("later", content)
}

func TestOneFullDiskSendsWritesElsewhere(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1, PartitionCount: 32,
		Arguments: map[string][]string{"data": {"--weight", "1"}, "data-1": {"--capacity", "1MiB"}},
	})
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo", 60, 100_000)
	cluster.WaitForState("data-1", "full")
	bucket.RequireObjects(objects)
}
