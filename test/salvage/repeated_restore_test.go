package salvage

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestLaterBackupGetsTheBytesOfItsSalvagedCopiesFromAnotherRestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	earlier := c.takeBackup()
	upload := c.createUpload("video")
	upload.uploadPart(1, 100)
	video := upload.completeUpload(1)
	for _, text := range []string{"same", "other", "same"} {
		c.putText(versioned, "photo", text, "")
	}
	c.putText(c.photos, "left", "left", "")
	c.restoreBackup(earlier)
	c.putText(c.photos, "left", "changed", "")
	c.Run("finish-restore")
	c.Run("copy-back", "--absent-keys")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(6) })
	later, expected := c.takeBackup(), c.describeVersions(versioned)
	c.runDrill(earlier)
	c.WaitForCollection("data-1")

	c.runDrill(later)
	c.photos.RequireObject("video", video)
	require.Equal(t, expected, c.describeVersions(versioned))
	c.openBucket("salvaged-photos").RequireObject("left", []byte("left"))
}

func TestLaterBackupGetsTheBytesOfAVersionThatAnotherRestoreHasRepaired(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	first := c.takeBackup()
	c.putText(c.photos, "photo", "photo", "")
	second := c.takeBackup()
	c.runDrill(first)
	c.WaitForCollection("data-1")
	third := c.takeBackup()
	c.runDrill(second)
	c.WaitForCollection("data-1")

	c.runDrill(third)
	c.photos.RequireObject("photo", []byte("photo"))
}

func TestLaterBackupGetsTheBytesOfItsReplacedObjectsFromAnotherRestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.Run("collection", "off")
	earlier := c.takeBackup()
	c.putText(c.photos, "photo", "replaced", "")
	c.putText(c.photos, "photo", "current", "")
	c.runDrill(earlier)
	c.WaitForCollection("data-1")
	later := c.takeBackup()
	c.runDrill(earlier)
	c.WaitForCollection("data-1")

	c.runDrill(later)
	c.photos.RequireObject("photo", []byte("current"))
	c.openBucket("replaced-photos").RequireObject("photo", []byte("replaced"))
}

func TestCopyBackLeavesNoPartsOfAnUploadThatWasCompletedAfterTheBackup(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	upload := c.createUpload("video")
	upload.uploadPart(1, 100)
	unfinished := c.createUpload("video")
	backup := c.takeBackup()
	video := upload.completeUpload(1)
	for range 2 {
		c.runDrill(backup)
		c.photos.RequireObject("video", video)
		listing, err := c.photos.Client.ListMultipartUploads(t.Context(),
			&s3.ListMultipartUploadsInput{Bucket: &c.photos.Name})
		require.NoError(t, err)
		require.Len(t, listing.Uploads, 1)
		require.Equal(t, unfinished.id, listing.Uploads[0].UploadId)
		harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })
	}
}

func TestErasureCheckAsksForTheBackupsAfterTheFirstOneWasRestored(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.runDrill(c.takeBackup())
	result := c.TryRun("check-erased", "--before", time.Now().UTC().Format(time.RFC3339))
	require.Contains(t, result.Stdout+result.Stderr, "--no-backups")
}

// A restore moves the generation back, so the client's blobs outlast the copies that salvage makes of them.
func TestLaterBackupGetsTheBytesOfACopyBesideItsOriginal(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	earlier := c.takeBackup()
	c.WaitForGracePeriods(4)
	objects := c.photos.PutRandomObjects("photo", 200, 100)
	c.runDrill(earlier)
	later := c.takeBackup()
	c.runDrill(earlier)
	c.WaitForCollection("data-1")

	c.runDrill(later)
	c.photos.RequireObjects(objects)
}
