package disasters

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// startRestoredCluster takes a backup, calls change, moves every blob to new nodes, and restores the backup.
func startRestoredCluster(t *testing.T, change func(*disaster)) *disaster {
	d := startDisaster(t, newRandom(), harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	d.putObjects(objectCount, 32<<10)
	oldNames, backup := d.ListNames(harness.RoleData), filepath.Join(t.TempDir(), "backup")
	// The backup holds a low cap, so that copying after the restore takes time, as it does at full size.
	d.Run("background", "cap", "100KiB")
	d.Run("backup", backup)
	d.Run("background", "cap", "0")
	change(d)

	newNames := d.AddNodes(harness.RoleData, 3+d.random.IntN(2))
	d.WaitUntilSettled()
	newNames = append(newNames, d.AddNodes(harness.RoleData, 2+d.random.IntN(3))...)
	d.Run(append([]string{"node", "retire", "--wait"}, oldNames...)...)
	d.inspector.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if node.State == "retired" && node.BlobCount > 0 {
				return fmt.Errorf("%s has %d blobs, expected 0", node.Name, node.BlobCount)
			}
		}
		return nil
	})

	d.Wipe("meta-1")
	d.Start("meta-1")
	d.Run("restore", "--accept-loss", "--open", backup)
	d.inspector = d.NewInspector()
	for _, name := range newNames {
		d.WaitForState(name, "up")
	}
	d.Run(append([]string{"node", "retire"}, oldNames...)...)
	return d
}

// The operator turns collection on at the first moment at which the command is accepted.
func TestCollectionAfterRestoreKeepsEveryObject(t *testing.T) {
	d := startRestoredCluster(t, func(*disaster) {})
	uncappedAt := time.Now().Add(3 * gcGrace)
	d.inspector.WaitForStatus(func(*statusapi.Status) error {
		if time.Now().After(uncappedAt) {
			d.Run("background", "cap", "0")
		}
		if result := d.TryRun("collection", "on"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	d.checkStatusFor(2 * gcGrace)
	d.Run("background", "cap", "0")
	d.inspector.WaitUntilSafe()
	require.Equal(t, len(d.objects), d.WaitForCleanFsck().Objects)
	d.bucket.RequireObjects(d.objects)
}

// Objects that were deleted and collected after the backup return to the index without bytes.
func TestStatusAfterRestoreIsNotSafeBesideDanglingObjects(t *testing.T) {
	var deletedKeys []string
	d := startRestoredCluster(t, func(d *disaster) {
		for _, number := range d.random.Perm(objectCount)[:5] {
			key := fmt.Sprint("photo-", number)
			require.NoError(t, d.bucket.DeleteObject(t.Context(), key))
			delete(d.objects, key)
			deletedKeys = append(deletedKeys, key)
		}
		d.WaitForCollection(d.ListNames(harness.RoleData)...)
		d.WaitForCleanFsck()
	})
	d.Run("background", "cap", "0")
	d.waitForRepair()
	d.checkStatusFor(2 * gcGrace)
	for _, key := range deletedKeys {
		require.NoError(t, d.bucket.DeleteObject(t.Context(), key))
	}
	d.inspector.WaitUntilSafe()
	d.bucket.RequireObjects(d.objects)
}
