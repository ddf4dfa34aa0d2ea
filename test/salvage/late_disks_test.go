package salvage

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

func TestLateDiskNeedsSalvageFromItsFirstReport(t *testing.T) {
	c := startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 40)
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.runDrill(backup)
	c.Start(newNames...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if node.Name == newNames[0] && node.IsUsageKnown {
				require.True(t, node.NeedsSalvage, "finish-restore would skip the disk")
				return nil
			}
		}
		return fmt.Errorf("%s has not reported", newNames[0])
	})
	require.Contains(t, c.Run("finish-restore"), "This run salvaged")
}

func TestDroppedObjectsAreExportedFromTheDisksThatTheBackupDidNotKnow(t *testing.T) {
	c := startCluster(t, 3)
	objects, oldNames := c.photos.PutRandomObjects("photo", 10, 100), c.ListNames(harness.RoleData)
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 3)
	c.WaitUntilSettled()
	c.Run(append([]string{"node", "retire", "--wait"}, oldNames...)...)
	c.Kill(newNames...)
	for _, name := range oldNames {
		c.Wipe(name)
	}
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", "--open", backup)
	c.Start(oldNames...)
	c.WaitForReadiness(oldNames...)
	require.Contains(t, c.Run("finish-restore"), "Dropped 10 versions")

	c.startLateDisks(newNames...)
	c.Run("finish-restore")
	require.Empty(t, listVersionKeys(t, c.photos), "a client may have deleted the dropped objects")
	c.openBucket("salvaged-photos").RequireObjects(objects)
}

func (c *testCluster) locateObject(key string) (nodeNames []string) {
	var location fsck.Location
	require.NoError(c.t, json.Unmarshal([]byte(c.Run("object", "locate", "photos", key, "--json")), &location))
	return location.Nodes
}

func TestDiskThatStartsAfterAnAdoptionKeepsItsUploads(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	objects := c.photos.PutRandomObjects("photo", 30, 100)
	var splitKey string
	var splitContent []byte
	for number := 0; splitKey == "" || len(c.locateObject(splitKey)) == 1; number++ {
		require.Less(t, number, 40, "no object has blobs on both disks")
		splitKey = fmt.Sprint("large", number)
		splitContent = c.photos.PutRandomObject(splitKey, 2*model.MaxContentSize)
	}
	c.Kill("data-2")
	c.adoptDisks("data-1")
	c.Run("finish-restore")

	c.startLateDisks("data-2")
	require.Contains(t, c.TryRun("collection", "on").Stderr, "would delete")
	c.WaitForCollection("data-1")
	c.Run("finish-restore")
	salvaged := c.openBucket("salvaged-photos")
	salvaged.RequireObjects(objects)
	// The second run may find a further copy of the blob that data-1 had, and then exports the whole object.
	if slices.Contains(listVersionKeys(t, salvaged), splitKey) {
		salvaged.RequireObject(splitKey, splitContent)
		return
	}
	fragments, joined := c.openBucket("fragments-photos"), []byte(nil)
	for _, key := range listVersionKeys(t, fragments) {
		content, err := fragments.GetObject(t.Context(), key)
		require.NoError(t, err)
		joined = append(joined, content...)
	}
	require.True(t, slices.Equal(splitContent, joined), "the fragments, in the order of their keys, form the object")
}

// Salvage exports only what precedes the restore, so the return of the disk would not undo this removal.
func TestForcedFinishKeepsTheUploadsAfterTheRestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	backup := c.takeBackup()
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", "--open", backup)
	c.WaitForReadiness("gateway-1", "data-1", "data-2")
	c.WaitForLogNodes(2) // The group must outlast the loss of either node.
	content := c.photos.PutRandomObject("photo", 100)
	holders := c.locateObject("photo")
	c.Kill(holders...)
	require.Contains(t, c.TryRun("finish-restore", "--force").Stderr, "were written after the restore")

	c.Start(holders...)
	c.WaitForReadiness(holders...)
	c.Run("finish-restore")
	c.photos.RequireObject("photo", content)
}
