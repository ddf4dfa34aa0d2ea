package salvage

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/indexread"
	"photostore/test/harness"
)

func TestEveryAcknowledgedUploadIsExportedThroughFaults(t *testing.T) {
	c := startClusterWithMembers(t, 3, 4)
	backup := c.takeBackup()
	objects := map[string][]byte{}
	for _, key := range harness.PutNumberedObjects(t, c.photos, "photo-", 400) {
		objects[key] = []byte(key)
	}
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)

	client := c.ConnectMetadata()
	interrupted := c.NewCommand(harness.GetBinary(t), "finish-restore", "--concurrency=1", "--work-dir", t.TempDir())
	require.NoError(t, interrupted.Start())
	harness.WaitUntil(t, func() error {
		bucket, err := indexread.FindBucket(t.Context(), client, "salvaged-photos")
		if err == nil && bucket == nil {
			return errors.New("the salvage has not begun to write")
		}
		return err
	})
	leader := c.GetStatus().Leader
	c.Kill(leader, "data-1")
	require.NoError(t, interrupted.Process.Kill())
	_ = interrupted.Wait() // It may have finished first.
	c.Start(leader, "data-1")
	c.WaitForReadiness(leader, "data-1")
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForCleanFsck("--deep")
	c.WaitForReadiness("gateway-1")
	c.openBucket("salvaged-photos").RequireObjects(objects)
}

// The export cannot tell such an object from a dropped one, so the check of erasure must name the copies.
func TestObjectsThatAreDeletedAfterARestoreReturnOnlyInTheExport(t *testing.T) {
	c := startCluster(t, 3)
	objects := c.photos.PutRandomObjects("photo", 20, 100)
	backup := c.takeBackup()
	c.photos.PutRandomObject("deleted later", 100)
	c.photos.PutRandomObject("written later", 100)
	c.restoreBackup(backup)
	for key := range objects {
		require.NoError(t, c.photos.DeleteObject(t.Context(), key))
	}
	require.NoError(t, c.photos.DeleteObject(t.Context(), "deleted later"))
	newest := c.photos.PutRandomObject("written later", 100)
	c.WaitForGracePeriods(2)
	deletedBefore := time.Now()

	c.Run("finish-restore")
	require.Subset(t, listVersionKeys(t, c.openBucket("salvaged-photos")), []string{"deleted later", "written later"})
	require.Contains(t, c.ListErasureHolders(deletedBefore, "--versions-gone=0s"), "bucket:salvaged-photos")
	require.Equal(t, []string{"written later"}, listVersionKeys(t, c.photos))
	c.photos.RequireObject("written later", newest)
}

// requireKeptOrExported requires each of objects in the bucket photos, or else in its salvage bucket.
func (c *testCluster) requireKeptOrExported(objects map[string][]byte) {
	c.t.Helper()
	keptKeys := listVersionKeys(c.t, c.photos)
	for key, content := range objects {
		bucket := c.photos
		if !slices.Contains(keptKeys, key) {
			bucket = c.openBucket("salvaged-photos")
		}
		bucket.RequireObject(key, content)
	}
}

// The backup names only blobs that have been collected since, although no client has deleted their objects.
func TestRewrittenObjectsKeepTheirBytesThroughTheLastResort(t *testing.T) {
	t.Parallel()
	for name, rewriteBlobs := range map[string]func(*testCluster, []string){
		"re-encryption": func(c *testCluster, _ []string) {
			c.rotateDataKey()
			c.runReencryption()
		},
		"copy onto itself": func(c *testCluster, keys []string) {
			for _, key := range keys {
				_, err := c.photos.Client.CopyObject(c.t.Context(), &s3.CopyObjectInput{
					Bucket: &c.photos.Name, Key: &key, CopySource: new("photos/" + key), MetadataDirective: "REPLACE",
				})
				require.NoError(c.t, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUnreplicatedCluster(t, 1)
			objects := map[string][]byte{
				"photo": c.photos.PutRandomObject("photo", 100), "empty": c.photos.PutRandomObject("empty", 0),
			}
			video, emptyVideo := c.createUpload("video"), c.createUpload("empty video")
			video.uploadPart(1, minPartSize)
			video.uploadPart(3, minPartSize)
			emptyVideo.uploadPart(1, 0)
			objects[video.key], objects[emptyVideo.key] = video.completeUpload(1, 3), emptyVideo.completeUpload(1)
			backup := c.takeBackup()
			rewriteBlobs(c, slices.Collect(maps.Keys(objects)))
			objects["later empty"] = c.photos.PutRandomObject("later empty", 0)
			c.WaitForGracePeriods(2)
			c.WaitForCollection("data-1")

			c.runDrill(backup)
			c.WaitForCleanFsck("--deep")
			c.requireKeptOrExported(objects)
		})
	}
}

// The second restore forgets the export of the first, whose originals have been collected.
func TestSecondRestoreOfOneBackupExportsEachUploadAgain(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup := c.takeBackup()
	objects := c.photos.PutRandomObjects("photo", 3, 100)
	c.runDrill(backup)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })
	c.runDrill(backup)
	c.openBucket("salvaged-salvaged-photos").RequireObjects(objects)
}

// The restore loses a delete, which a client repeats after `open`. No record then has its original time.
func TestDeleteThatWasRepeatedAfterOpenIsNeitherUndoneNorReportedAsErased(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	versioned.PutRandomObject("photo", 100)
	backup := c.takeBackup()
	require.NoError(t, versioned.DeleteObject(t.Context(), "photo"))
	time.Sleep(10 * time.Millisecond) // The index has times in milliseconds.
	deletedBefore := time.Now()
	c.runDrill(backup)
	require.NoError(t, versioned.DeleteObject(t.Context(), "photo"))

	require.Contains(t, c.ListErasureHolders(deletedBefore, "--versions-gone=0s"), "bucket:versioned")
	undone := c.TryRun("undo", "versioned", "--to", deletedBefore.Format(time.RFC3339Nano))
	require.Contains(t, undone.Stderr, "--assume-no-lost-changes")
	_, err := versioned.GetObject(t.Context(), "photo")
	require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
}
