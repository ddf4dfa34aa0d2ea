package salvage

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func (c *testCluster) locateBlobs() map[string]string {
	blobs, err := c.NewInspector().LocateBlobs()
	require.NoError(c.t, err)
	holders := map[string]string{}
	for _, blob := range blobs {
		require.Len(c.t, blob.Holders, 1)
		holders[blob.Key] = blob.Holders[0].Name
	}
	return holders
}

// reencryptUntilBlobMoves returns the new holder of a key whose re-encryption is on another node.
// A gateway prefers the node that answers sooner, so one re-encryption may move no key.
func (c *testCluster) reencryptUntilBlobMoves() (newHolder string) {
	formerHolders := c.locateBlobs()
	harness.WaitUntil(c.t, func() error {
		c.rotateDataKey()
		c.runReencryption()
		for key, holder := range c.locateBlobs() {
			if newHolder = holder; holder != formerHolders[key] {
				return nil
			}
		}
		return errors.New("every re-encryption is on the node of the blob that it replaces")
	})
	return newHolder
}

// The late disk holds the newest re-encryption of an upload, and the other disk an earlier one. Both have the time of
// the version. The upload's own blob must be gone, because salvage prefers it and its time is mostly earlier.
func TestReencryptedUploadDoesNotReturnAgainFromALateDisk(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	objects := versioned.PutRandomObjects("photo", 60, 100)
	c.rotateDataKey()
	c.runReencryption()
	c.WaitForCollection("data-1", "data-2")
	c.Run("collection", "off")
	lateNode := c.reencryptUntilBlobMoves()
	c.Kill(lateNode)
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForState(lateNode, "down")
	c.runSalvage(1)
	c.Run("copy-back")
	c.Start(lateNode)
	c.WaitForReadiness(lateNode)
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	versioned.RequireObjects(objects)
	require.Len(t, listVersionKeys(t, versioned), len(objects))
}

// Both uploads are copied back under different data keys, so only the first is re-encrypted.
func TestReencryptionOfACollectedCopyKeepsTheOrderOfItsUpload(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	for _, stoppedNode := range []string{"data-2", "data-1"} {
		c.Kill(stoppedNode)
		c.putText(versioned, "photo", "written without "+stoppedNode, "")
		c.Start(stoppedNode)
		c.WaitUntilSettled()
	}
	c.Kill("data-2")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForState("data-2", "down")
	require.EqualValues(t, 1, c.runSalvage(1).WrittenCount)
	c.Start("data-2")
	c.WaitForReadiness("data-2")
	c.Run("data-key", "rotate", "--now")
	c.Run("finish-restore")
	require.EqualValues(t, 1, c.runReencryption().Reencrypted.VersionCount)
	c.WaitForCollection("data-1", "data-2")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(2) })

	c.runDrill(backup)
	versioned.RequireObject("photo", []byte("written without data-1"))
	require.Len(t, listVersionKeys(t, versioned), 2)
}

// The first salvage sees only the upload, which is then collected. The second sees its copy and the re-encryption.
// For other keys, the upload and the re-encryption have the opposite roles.
func TestSecondRestoreReturnsAnUploadOnceIfTheFirstMissedItsReencryption(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Run("collection", "off")
	objects := map[string][]byte{}
	harness.WaitUntil(t, func() error {
		added := versioned.PutRandomObjects(fmt.Sprint(len(objects), "-photo"), 20, 100)
		maps.Copy(objects, added)
		formerHolders := c.locateBlobs()
		c.rotateDataKey()
		c.runReencryption()
		for key, holder := range c.locateBlobs() {
			if added[key] != nil && formerHolders[key] == "data-1" && holder == "data-2" {
				return nil
			}
		}
		return errors.New("no upload on data-1 has its only re-encryption on data-2")
	})
	c.Kill("data-2")
	c.runDrill(backup)
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(int64(len(listVersionKeys(t, versioned)))) })

	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.Start("data-2")
	c.WaitForReadiness("data-2")
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	versioned.RequireObjects(objects)
	require.Len(t, listVersionKeys(t, versioned), len(objects))
}

// The generation of the upload is ahead of the restored index, so collection removes its salvaged copy first.
func TestSecondRestoreReturnsAnUploadOnceIfItsCopyWasReencrypted(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	c.Run("background", "gc-grace", "1s")
	c.WaitForGracePeriods(10)
	c.Run("background", "gc-grace", "15m")
	objects := versioned.PutRandomObjects("small", 1, 100)
	maps.Copy(objects, versioned.PutRandomObjects("large", 1, 9<<20))
	c.runDrill(backup)
	for range 2 {
		c.rotateDataKey()
		c.runReencryption()
	}
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error {
		if count := c.GetStatus().DataNodes[0].BlobCount; count > 6 {
			return fmt.Errorf("the disk has %d blobs, expected at most 3 uploaded and 3 re-encrypted ones", count)
		}
		return nil
	})

	c.runDrill(backup)
	versioned.RequireObjects(objects)
	require.Len(t, listVersionKeys(t, versioned), len(objects))
}

// The last salvage finds a re-encryption of the copied-back version, and the repair of the backup's salvaged copy.
// They name different salts, and the blobs between them are collected.
func TestThirdRestoreReturnsAnUploadOnceIfOnlyItsOriginJoinsItsCopies(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	firstBackup := c.takeBackup()
	objects := versioned.PutRandomObjects("photo", 1, 100)
	c.restoreBackup(firstBackup)
	c.runSalvage(0)
	c.rotateDataKey()
	c.runReencryption()
	secondBackup := c.takeBackup()
	c.Run("finish-restore")
	c.Run("copy-back", "--absent-keys")
	c.rotateDataKey()
	c.runReencryption()
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })
	c.wipeMembers()
	c.Run("restore", "--accept-loss", secondBackup)
	c.Run("background", "gc-grace", "15m")
	c.Run("finish-restore")

	c.runDrill(firstBackup)
	versioned.RequireObjects(objects)
	require.Len(t, listVersionKeys(t, versioned), len(objects))
}
