package disks_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// Every data node starts on an empty directory, as it does when its disk is not mounted, and takes
// writes there. Then the disks return, and the interim directories start beside them under the same names.
func TestDisplacedDisksAreSourcesWhenTheyReturn(t *testing.T) {
	cluster := startCluster(t, 3)
	bucket, names, parked := cluster.CreateBucket("photos"), []string{"data-1", "data-2", "data-3"}, t.TempDir()
	objects := bucket.PutRandomObjects("before", 30, 5000)
	cluster.Kill(names...)
	for _, name := range names {
		require.NoError(t, os.Rename(cluster.Dev.GetNodeDirectory(name), filepath.Join(parked, name)))
	}
	cluster.Start(names...)
	cluster.WaitForReadiness(names...)
	cluster.WaitForReadiness("gateway-1")
	require.NoError(t, bucket.PutObject(t.Context(), "probe", []byte("probe")))
	maps.Copy(objects, bucket.PutRandomObjects("interim", 30, 5000))
	// The new nodes get the time to give up on the old blobs.
	cluster.WaitForCollection(names...)

	cluster.Kill(names...)
	interim := t.TempDir()
	for _, name := range names {
		directory := cluster.Dev.GetNodeDirectory(name)
		require.NoError(t, os.Rename(directory, filepath.Join(interim, name)))
		require.NoError(t, os.Rename(filepath.Join(parked, name), directory))
	}
	cluster.Start(names...)
	cluster.WaitForReadiness(names...)
	// The returned disks get the time to delete what they would take for moved.
	cluster.WaitForCollection(names...)
	for _, name := range names {
		command := cluster.NewCommand(harness.GetBinary(t), "data",
			"--name", name, "--dir", filepath.Join(interim, name))
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	}

	require.Equal(t, len(objects)+1, cluster.WaitForCleanFsck("--deep").Objects)
	cluster.WaitUntilSettled()
	bucket.RequireObjects(objects)
}

func TestDeletedObjectsLeaveNoBytesInAnyFile(t *testing.T) {
	cluster := startCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	kept := bucket.PutRandomObjects("kept", 10, 200_000)
	deleted := map[string][]byte{
		"deleted-small": bucket.PutRandomObject("deleted-small", 30_000),
		"deleted-large": bucket.PutRandomObject("deleted-large", 2<<20),
	}
	var patterns [][]byte
	for key, content := range deleted {
		location := cluster.FindBytes("data-1", content[:patternSize])[0]
		patterns = append(patterns, cluster.ReadStoredBytes(location, patternSize), []byte(key))
	}
	cluster.Run("background", "pause")
	deleteObjects(t, bucket, deleted)
	harness.WaitUntil(t, func() error {
		for _, name := range cluster.ListNames(harness.RoleData) {
			for _, pattern := range patterns {
				if locations := cluster.FindStoredBytes(name, pattern); len(locations) > 0 {
					return fmt.Errorf("%v still holds %q", locations, pattern)
				}
			}
		}
		return nil
	})
	bucket.RequireObjects(kept)
}
