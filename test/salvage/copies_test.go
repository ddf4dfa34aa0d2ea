package salvage

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func (c *testCluster) copyObject(sourceKey, key string) {
	_, err := c.photos.Client.CopyObject(c.t.Context(), &s3.CopyObjectInput{
		Bucket: &c.photos.Name, Key: &key, CopySource: new(c.photos.Name + "/" + sourceKey),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"title": key},
	})
	require.NoError(c.t, err)
}

func TestSharedCopiesAfterTheBackupAreSalvaged(t *testing.T) {
	c := startCluster(t, 3)
	oldContent := c.photos.PutRandomObject("old", 300_000)
	c.copyObject("old", "indexed-copy")
	backup := c.takeBackup()
	newContent := c.photos.PutRandomObject("new", model.MaxContentSize+1)
	c.copyObject("new", "copy-of-new")
	c.copyObject("indexed-copy", "copy-of-old")
	c.copyObject("copy-of-old", "moved")
	require.NoError(t, c.photos.DeleteObject(t.Context(), "new"))
	c.restoreBackup(backup)
	require.Zero(t, c.runSalvage(0).UnsalvagedCount)
	require.Zero(t, c.runSalvage(0).WrittenCount, "a second run exports nothing")
	c.Run("finish-restore")

	salvaged := c.openBucket("salvaged-photos")
	keys := slices.DeleteFunc(listVersionKeys(t, salvaged), func(key string) bool { return key == "new" })
	require.Equal(t, []string{"copy-of-new", "copy-of-old", "moved"}, keys)
	salvaged.RequireObjects(map[string][]byte{"copy-of-new": newContent, "copy-of-old": oldContent})
	salvaged.RequireObject("moved", oldContent)
	head, err := salvaged.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &salvaged.Name, Key: new("moved")})
	require.NoError(t, err)
	require.Equal(t, "moved", head.Metadata["title"])
}

func TestRestoreKeepsACopyWhoseRecordWasCollected(t *testing.T) {
	c := startCluster(t, 3)
	content := c.photos.PutRandomObject("source", 1000)
	c.copyObject("source", "copy")
	backup := c.takeBackup()
	harness.WaitUntil(t, func() error { return c.checkCopyCount(6) })
	require.NoError(t, c.photos.DeleteObject(t.Context(), "copy"))
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })
	c.runDrill(backup)
	c.WaitUntilSettled()
	c.photos.RequireObjects(map[string][]byte{"source": content, "copy": content})
	c.Run("fsck")
}

func TestCopyOntoItselfWithOtherMetadataIsSalvagedWithItsTags(t *testing.T) {
	c := startCluster(t, 3)
	c.photos.PutRandomObject("source", 1000)
	backup := c.takeBackup()
	_, err := c.photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: &c.photos.Name, Key: new("copy"), CopySource: new(c.photos.Name + "/source"),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"title": "draft"},
		TaggingDirective: types.TaggingDirectiveReplace, Tagging: new("album=summer"),
	})
	require.NoError(t, err)
	c.copyObject("copy", "copy")
	c.runDrill(backup)

	salvaged := c.openBucket("salvaged-photos")
	tagging, err := salvaged.Client.GetObjectTagging(t.Context(),
		&s3.GetObjectTaggingInput{Bucket: &salvaged.Name, Key: new("copy")})
	require.NoError(t, err)
	require.Equal(t, []types.Tag{{Key: new("album"), Value: new("summer")}}, tagging.TagSet)
}

func TestDropLostNeedsForceWhileAReplacedDiskMayHoldTheRecordOfACopy(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	content := c.photos.PutRandomObject("source", 1000)
	objects, replacedName := map[string][]byte{"source": content}, "data-1"
	for index := range 40 { // Each record is on the other node than the source with a probability of one half.
		key := fmt.Sprint("copy-", index)
		c.copyObject("source", key)
		objects[key] = content
	}
	if strings.Contains(c.Run("object", "locate", "photos", "source"), replacedName) {
		replacedName = "data-2"
	}
	c.Wipe(replacedName)
	c.Start(replacedName)
	c.WaitForReadiness(replacedName)

	require.Contains(t, c.TryRun("object", "drop-lost").Stderr, "give --force")
	require.Empty(t, c.Run("object", "drop-lost", "--force"))
	c.WaitUntilSettled()
	c.photos.RequireObjects(objects)
}
