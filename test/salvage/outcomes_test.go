package salvage

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// putConditionally sends If-None-Match for an empty ifMatch.
func (c *testCluster) putConditionally(key, text, ifMatch string) (etag string, err error) {
	input := &s3.PutObjectInput{Bucket: &c.photos.Name, Key: &key, Body: strings.NewReader(text), IfMatch: &ifMatch}
	if ifMatch == "" {
		input.IfMatch, input.IfNoneMatch = nil, new("*")
	}
	output, err := c.photos.Client.PutObject(c.t.Context(), input)
	if err != nil {
		return "", err
	}
	return *output.ETag, nil
}

func TestUploadWhoseClientGotAnErrorReplacesNothing(t *testing.T) {
	c := startCluster(t, 4)
	backup := c.takeBackup()
	finishPut := startDelayedPut(t, c.Cluster, "photo")
	acknowledged, err := c.photos.GetObject(t.Context(), "photo")
	require.NoError(t, err)
	_, err = c.photos.Client.PutObjectAcl(t.Context(),
		&s3.PutObjectAclInput{Bucket: &c.photos.Name, Key: new("photo"), ACL: "private"})
	require.NoError(t, err)
	finishPut()

	c.runDrill(backup)
	c.copyBackKeys(map[string][]byte{"photo": nil})
	c.photos.RequireObject("photo", acknowledged)
	require.Equal(t, "failed\tphotos/photo\n", c.Run("copy-back", "--dry-run"))
	require.Equal(t, http.StatusNotFound, c.getSignedStatus(c.openBucket("fragments-photos"), "photo"))
}

func TestConditionalUploadsReturnExactlyIfTheyWereAcknowledged(t *testing.T) {
	c := startCluster(t, 3)
	etag, err := c.putConditionally("edited", "first", "")
	require.NoError(t, err)
	c.putText(c.photos, "guarded", "original", "")
	backup := c.takeBackup()
	for _, text := range []string{"second", "third"} {
		etag, err = c.putConditionally("edited", text, etag)
		require.NoError(t, err)
	}
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3 * 2) })
	c.Run("collection", "off")
	c.putText(c.photos, "recreated", "deleted", "")
	require.NoError(t, c.photos.DeleteObject(t.Context(), "recreated"))
	_, err = c.putConditionally("recreated", "live", "")
	require.NoError(t, err)
	for _, ifMatch := range []string{"", etag} {
		_, err = c.putConditionally("guarded", "refused", ifMatch)
		require.Equal(t, "PreconditionFailed", harness.GetErrorCode(err))
	}

	c.runDrill(backup)
	expected := map[string][]byte{"edited": []byte("third"), "recreated": []byte("live"), "guarded": []byte("original")}
	c.photos.RequireObjects(expected)
	c.copyBackKeys(expected)
	c.photos.RequireObjects(expected)
}

func TestCompletionThatTheRestoredIndexRefusesIsNotCopiedBack(t *testing.T) {
	c := startCluster(t, 3)
	previous := c.photos.PutRandomObject("video", 100)
	upload := c.createUpload("video")
	part := upload.uploadPart(1, 100)
	backup := c.takeBackup()
	_, err := c.photos.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &c.photos.Name, Key: &upload.key, UploadId: upload.id, PartNumber: new(int32(1)),
		Body: bytes.NewReader(part),
	})
	require.NoError(t, err)
	c.WaitForGracePeriods(2)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3 * 2) })
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--open", backup)
	c.WaitForReadiness(c.listAllNames()...)
	_, err = c.photos.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &c.photos.Name, Key: &upload.key, UploadId: upload.id,
		MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: upload.etags[1]}},
		},
	})
	require.ErrorContains(t, err, "precedes the restore")

	c.Run("finish-restore")
	c.photos.RequireObject("video", previous)
}

func TestConfirmedKeysPublishNoObjectThatAClientHasWritten(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	c.putText(c.photos, "shared", "photo", "public-read")
	c.putText(c.photos, "overwritten", "photo", "public-read")
	c.runDrill(backup)
	for _, key := range []string{"vault", "overwritten"} {
		_, err := c.photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: &c.photos.Name, Key: &key, CopySource: new("photos/shared"), ACL: "private",
		})
		require.NoError(t, err)
	}

	c.copyBackKeys(map[string][]byte{"shared": nil, "vault": nil, "overwritten": nil})
	require.Equal(t, []int{http.StatusOK, http.StatusForbidden, http.StatusForbidden}, []int{
		c.getAnonymousStatus("photos/shared"), c.getAnonymousStatus("photos/vault"),
		c.getAnonymousStatus("photos/overwritten"),
	})
}

func TestBucketThatWasDeletedAfterTheRestoreReturnsOnlyWithConfirmedKeys(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	c.photos.PutRandomObject("deleted", 100)
	confirmed := map[string][]byte{"confirmed": c.photos.PutRandomObject("confirmed", 100)}
	c.restoreBackup(backup)
	_, err := c.photos.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &c.photos.Name})
	require.NoError(t, err)

	c.Run("finish-restore")
	_, err = c.photos.GetObject(t.Context(), "deleted")
	require.Equal(t, "NoSuchBucket", harness.GetErrorCode(err))
	c.copyBackKeys(confirmed)
	c.Run("copy-back")
	require.Equal(t, []string{"confirmed"}, listVersionKeys(t, c.photos))
}

// Each key has two uploads on random disks, so some have only the first on the early disk, and some only the second.
func TestLateDiskLeavesEachKeyWithItsNewestUpload(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	c.Run("collection", "off")
	backup := c.takeBackup()
	c.photos.PutRandomObjects("photo", 40, 1000)
	newest := c.photos.PutRandomObjects("photo", 40, 1000)
	c.Kill("data-2")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForState("data-2", "down")
	c.runSalvage(1)
	c.Run("copy-back")

	c.Start("data-2")
	c.WaitForReadiness("data-2")
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(newest)
}

func TestSecondRestoreKeepsFragmentsInTheirBucket(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	part := c.createUpload("video").uploadPart(1, 100)
	c.runDrill(backup)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })
	c.runDrill(backup)
	fragments := c.openBucket("fragments-photos")
	fragments.RequireObject(listVersionKeys(t, fragments)[0], part)

	backup = c.takeBackup()
	c.createUpload("other video").uploadPart(1, 100)
	c.runDrill(backup)
	require.Len(t, listVersionKeys(t, fragments), 2)
}

func TestReencryptedUploadReturnsAsOneVersion(t *testing.T) {
	c := startCluster(t, 3)
	c.Run("collection", "off")
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "old", "old", "")
	backup := c.takeBackup()
	for _, text := range []string{"same", "same", "newest"} {
		c.putText(versioned, "photo", text, "")
	}
	for range 2 {
		c.rotateDataKey()
		c.runReencryption()
	}

	c.runDrill(backup)
	require.Equal(t, []string{"old", "photo", "photo", "photo"}, listVersionKeys(t, versioned))
	versioned.RequireObjects(map[string][]byte{"old": []byte("old"), "photo": []byte("newest")})
}

func TestRestoreOfALaterBackupRepairsVersionsFromTheCopiesOfAnEarlierRestore(t *testing.T) {
	c := startCluster(t, 3)
	versioned := c.CreateVersionedBucket("versioned")
	earlier := c.takeBackup()
	c.putText(versioned, "photo", "content", "")
	later, expected := c.takeBackup(), c.describeVersions(versioned)
	c.runDrill(earlier)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })

	c.runDrill(later)
	require.Equal(t, expected, c.describeVersions(versioned))
}

func TestConcurrentRunsReturnEachUploadOnce(t *testing.T) {
	c := startCluster(t, 3)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	objects := versioned.PutRandomObjects("photo", 100, 100)
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitUntilSettled()
	results := make(chan harness.CommandResult)
	for run := range 3 {
		go func() { results <- c.TryRun("finish-restore", fmt.Sprint("--concurrency=", 64>>(2*run))) }()
	}
	for range 3 {
		result := <-results
		require.Zero(t, result.ExitCode, "%+v", result)
	}

	c.Run("open")
	c.WaitForReadiness("gateway-1")
	require.Len(t, listVersionKeys(t, versioned), len(objects))
	require.Empty(t, listVersionKeys(t, c.openBucket("salvaged-versioned")))
}

func TestClientsOwnSalvageMetadataReturnsAndHasNoEffect(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup := c.takeBackup()
	metadata := map[string]string{"salvage-title": "rebuilt", "salvage-acl": "public-read", "salvage-bucket": "other"}
	_, err := c.photos.Client.PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &c.photos.Name, Key: new("car"), Body: strings.NewReader("car"), Metadata: metadata})
	require.NoError(t, err)

	c.runDrill(backup)
	c.copyBackKeys(map[string][]byte{"car": nil})
	head, err := c.photos.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &c.photos.Name, Key: new("car")})
	require.NoError(t, err)
	require.Equal(t, metadata, head.Metadata)
	require.Equal(t, http.StatusForbidden, c.getAnonymousStatus("photos/car"))
}

func TestCopyThatWasReencryptedInASalvageBucketReturnsToItsOriginalBucket(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup := c.takeBackup()
	content := c.photos.PutRandomObject("photo", 100)
	c.restoreBackup(backup)
	c.runSalvage(0)
	c.rotateDataKey()
	c.runReencryption()
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })
	c.Run("collection", "on")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })

	c.runDrill(backup)
	c.photos.RequireObject("photo", content)
}

func TestObjectThatIsDroppedTwiceReturnsTwice(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	objects := c.photos.PutRandomObjects("photo", 1, 100)
	c.restoreBackup(c.takeBackup())
	for range 2 {
		c.Kill("data-1")
		c.Run("object", "drop-lost", "--force")
		c.Start("data-1")
		c.WaitForReadiness("data-1")
		c.WaitUntilSettled()
		c.runSalvage(0)
		c.copyBackKeys(objects)
		c.photos.RequireObjects(objects)
	}
}
