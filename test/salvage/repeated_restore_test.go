package salvage

import (
	"testing"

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
