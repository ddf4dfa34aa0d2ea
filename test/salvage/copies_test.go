package salvage

import (
	"errors"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

// A copy that shares the blobs of its source leaves no descriptor on the data disks.
func TestKnownBugCopyAfterTheBackupIsNotSalvaged(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	content := c.photos.PutRandomObject("incoming", 300_000)
	_, err := c.photos.Client.CopyObject(t.Context(),
		&s3.CopyObjectInput{Bucket: &c.photos.Name, Key: new("album"), CopySource: new(c.photos.Name + "/incoming")})
	require.NoError(t, err)
	c.restoreBackup(backup)
	require.Contains(t, c.Run("finish-restore"), "Repeat such copies")

	salvaged := c.openBucket("salvaged-photos")
	salvaged.RequireObject("incoming", content)
	if !slices.Contains(listVersionKeys(t, salvaged), "album") {
		err = errors.New("no bucket has the key of the copy")
	}
	knownbug.ExpectFailure(t, err)
}
