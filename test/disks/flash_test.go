package disks_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func sumDataNodeMetric(cluster *harness.Cluster, metricName string) (sum int) {
	for _, name := range cluster.ListNames(harness.RoleData) {
		sum += int(cluster.ReadMetric(name, metricName))
	}
	return sum
}

// startWarmFlashCluster returns objects that are each in one flash cache.
func startWarmFlashCluster(t *testing.T) (*harness.Cluster, *harness.Bucket, map[string][]byte) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 32, GCGrace: shortGrace,
		FlashBytes: 16 << 20, Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo", 60, 70_000)
	harness.WaitUntil(t, func() error {
		if count := sumDataNodeMetric(cluster, "photostore_flash_blobs"); count != len(objects) {
			return fmt.Errorf("the flash caches hold %d blobs, expected %d", count, len(objects))
		}
		return nil
	})
	return cluster, bucket, objects
}

func waitForFlashStatus(cluster *harness.Cluster, isExpected func(statusapi.Flash) bool) *statusapi.Status {
	return cluster.WaitForStatus(func(status *statusapi.Status) error {
		if !slices.ContainsFunc(status.DataNodes, func(node statusapi.DataNodeStatus) bool {
			return node.Name == "data-1" && node.Flash != nil && isExpected(*node.Flash)
		}) {
			return fmt.Errorf("the flash of data-1 is not as expected: %+v", status.DataNodes[0].Flash)
		}
		return nil
	})
}

func TestFlashHidesNoDamagedCopy(t *testing.T) {
	cluster, bucket, objects := startWarmFlashCluster(t)
	cluster.Run("background", "pause")
	cluster.Terminate("data-1")
	for _, content := range objects {
		cluster.CorruptBytes("data-1", content[:patternSize])
	}
	cluster.SetArguments("data-1", "--scrub-interval=1s")
	cluster.Start("data-1")
	waitForFlashStatus(cluster, func(flash statusapi.Flash) bool {
		bucket.RequireObjects(objects)
		return flash.HitRate > 0
	})
	require.Equal(t, len(objects), cluster.RunFsck("--deep").Corrupt)

	cluster.Run("background", "resume")
	cluster.WaitForCleanFsck("--deep")
	cluster.Kill("data-1", "data-2", "data-3")
	require.NoError(t, os.RemoveAll(cluster.Dev.GetFlashDirectory("data-1")))
	cluster.Start("data-1")
	cluster.WaitForReadiness("data-1")
	bucket.RequireObjects(objects)
}

func TestScrubFindsDamageBehindTheFlash(t *testing.T) {
	cluster, _, objects := startWarmFlashCluster(t)
	cluster.Terminate("data-1")
	for _, content := range objects {
		cluster.CorruptBytes("data-1", content[:patternSize])
	}
	cluster.SetArguments("data-1", "--scrub-interval=1s")
	cluster.Start("data-1")
	cluster.WaitForReadiness("data-1")
	harness.WaitUntil(t, func() error {
		if count := int(cluster.ReadMetric("data-1", "photostore_backfill_blobs_total")); count < len(objects) {
			return fmt.Errorf("data-1 has repaired %d blobs, expected %d", count, len(objects))
		}
		return nil
	})
	require.Positive(t, cluster.ReadMetric("data-1", "photostore_flash_blobs"))
}

func TestDeletedBytesLeaveTheFlashAndItsFailureIsReported(t *testing.T) {
	cluster, bucket, objects := startWarmFlashCluster(t)
	directory := cluster.Dev.GetFlashDirectory("data-1")
	cluster.Pause("data-1")
	require.NoError(t, os.Rename(directory, directory+".detached"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	cluster.Resume("data-1")
	bucket.RequireObjects(objects)
	status := waitForFlashStatus(cluster, func(flash statusapi.Flash) bool { return flash.Error != "" })
	require.True(t, slices.ContainsFunc(status.Advice, func(advice statusapi.Advice) bool {
		return strings.Contains(advice.Problem, "the flash cache has failed")
	}), "%+v", status.Advice)

	deleteObjects(t, bucket, objects)
	waitForCopyCount(t, cluster, 0, "data-1")
	cluster.Pause("data-1")
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Rename(directory+".detached", directory))
	cluster.Resume("data-1")
	harness.WaitUntil(t, func() error { return checkFlashErased(cluster, "*") })
}

func checkFlashErased(cluster *harness.Cluster, namePattern string) error {
	paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetFlashDirectory(namePattern), "*.blobs"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err != nil || len(bytes.Trim(content, "\x00")) > 0 {
			return errors.Join(fmt.Errorf("%s still holds bytes", path), err)
		}
	}
	return err
}

func TestFormerFlashAndTheFlashOfAFailedDiskAreErased(t *testing.T) {
	cluster, _, _ := startWarmFlashCluster(t)
	require.Error(t, checkFlashErased(cluster, "data-1"))
	require.Error(t, checkFlashErased(cluster, "data-2"))
	cluster.Kill("data-1")
	cluster.SetArguments("data-1", "--flash-dir", cluster.Dev.GetFlashDirectory("other"))
	cluster.Start("data-1")
	cluster.Pause("data-2")
	require.NoError(t, os.RemoveAll(cluster.Dev.GetNodeDirectory("data-2")))
	cluster.Resume("data-2")
	harness.WaitUntil(t, func() error { return checkFlashErased(cluster, "data-[12]") })
}

func TestErasureCheckFailsAfterTheListOfFlashDirectoriesWasDamaged(t *testing.T) {
	cluster, bucket, objects := startWarmFlashCluster(t)
	cluster.Terminate("data-1")
	listPath := filepath.Join(cluster.Dev.GetNodeDirectory("data-1"), ".flash-directories")
	require.NoError(t, os.Truncate(listPath, 5))
	cluster.SetArguments("data-1", "--flash-dir", cluster.Dev.GetFlashDirectory("other"))
	cluster.Start("data-1")
	cluster.WaitUntilSettled()
	deleteObjects(t, bucket, objects)
	before := time.Now()
	waitForCopyCount(t, cluster, 0, "data-1")
	waitUntilCleared := func(holder string) {
		harness.WaitUntil(t, func() error {
			holders := cluster.ListErasureHolders(before)
			if slices.Contains(holders, "grace_period:") || slices.Contains(holders, holder) {
				return fmt.Errorf("the holders are %q", holders)
			}
			return nil
		})
	}
	waitUntilCleared("data_node:data-2")
	require.Error(t, checkFlashErased(cluster, "data-1"))
	require.Contains(t, cluster.ListErasureHolders(before), "data_node:data-1")

	require.NoError(t, os.RemoveAll(cluster.Dev.GetFlashDirectory("data-1")))
	require.NoError(t, os.Remove(listPath+".damaged"))
	waitUntilCleared("data_node:data-1")
}
