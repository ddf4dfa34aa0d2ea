package salvage

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

// startUnreplicatedCluster keeps one copy of each blob, so the blobs of an object lie on disjoint disks.
func startUnreplicatedCluster(t *testing.T, dataNodeCount int) *testCluster {
	return startClusterWithOptions(t, harness.Options{MetaNodeCount: 1, DataNodeCount: dataNodeCount, ReplicaCount: 1})
}

// putMultipartObjects returns objects of two blobs: a part and the completion.
func (c *testCluster) putMultipartObjects(count int) map[string][]byte {
	objects := map[string][]byte{}
	for number := range count {
		upload := c.createUpload(fmt.Sprint("video", number))
		upload.uploadPart(1, 100)
		objects[upload.key] = upload.completeUpload(1)
	}
	return objects
}

func (c *testCluster) isSplit(key string) bool {
	var location fsck.Location
	require.NoError(c.t, json.Unmarshal([]byte(c.Run("object", "locate", "photos", key, "--json")), &location))
	return len(location.Nodes) > 1
}

func (c *testCluster) copyBackKeys(objects map[string][]byte) {
	path := filepath.Join(c.t.TempDir(), "keys")
	lines := "photos/" + strings.Join(slices.Collect(maps.Keys(objects)), "\nphotos/")
	require.NoError(c.t, os.WriteFile(path, []byte(lines), 0o600))
	c.Run("copy-back", "--keys", path)
}

func TestUploadThatEarlyAndLateDisksShareIsJoined(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	objects := c.putMultipartObjects(30)
	for number := 0; number == 0 || !c.isSplit(fmt.Sprint("large", number)); number++ {
		require.Less(t, number, 40, "no object has blobs on both disks")
		key := fmt.Sprint("large", number+1)
		objects[key] = c.photos.PutRandomObject(key, 2*model.MaxContentSize)
	}
	c.Kill("data-2")
	c.adoptDisks("data-1")
	c.Run("finish-restore")
	require.NotEmpty(t, listVersionKeys(t, c.openBucket("fragments-photos")))
	c.WaitForCollection("data-1")

	c.startLateDisks("data-2")
	c.Run("finish-restore")
	c.photos.RequireObjects(objects)
	require.Empty(t, listVersionKeys(t, c.openBucket("fragments-photos")), "a DELETE would not erase fragments")
}

func TestDroppedObjectKeepsTheBlobsThatTheEarlyDisksHold(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	objects := c.putMultipartObjects(30)
	backup := c.takeBackup()
	c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(2 * 30) })
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(objects)), c.isSplit))
	c.Kill("data-2")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--open", backup)
	c.Run("finish-restore")
	c.WaitForCollection("data-1")

	c.startLateDisks("data-2")
	c.Run("finish-restore")
	c.copyBackKeys(objects)
	c.photos.RequireObjects(objects)
}

// The copy back links the backup's salvaged copies, whose blobs are collected, and writes their receipts.
func TestLateDiskReturnsTheReencryptionOfADroppedCopy(t *testing.T) {
	t.Parallel()
	for _, reencryptedBucket := range []string{"photos", "salvaged-photos"} {
		t.Run(reencryptedBucket, func(t *testing.T) {
			c := startUnreplicatedCluster(t, 1)
			firstBackup := c.takeBackup()
			objects := c.photos.PutRandomObjects("photo", 30, 100)
			c.wipeMembers()
			c.Run("restore", "--accept-loss", firstBackup)
			c.WaitUntilSettled()
			c.runSalvage(0)
			secondBackup := c.takeBackup()
			if reencryptedBucket == "photos" {
				c.Run("finish-restore")
			}
			c.Run("data-key", "rotate", "--now")
			c.runReencryption()
			c.Run("finish-restore")
			c.AddNodes(harness.RoleData, 1)
			c.WaitUntilSettled()
			c.WaitForCollection("data-1")
			harness.WaitUntil(t, func() error { return c.checkCopyCount(30) })
			c.Kill("data-2")
			c.wipeMembers()
			c.Run("restore", "--accept-loss", secondBackup)
			c.Run("finish-restore")

			c.startLateDisks("data-2")
			c.Run("finish-restore")
			c.copyBackKeys(objects)
			c.Run("open")
			c.WaitForReadiness("gateway-1")
			c.photos.RequireObjects(objects)
		})
	}
}
