package salvage

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/indexread"
	"photostore/test/harness"
)

const publicPrefixPolicy = `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
	"Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/public/*"}]}`

func (c *testCluster) putText(bucket *harness.Bucket, key, text string, acl types.ObjectCannedACL) (versionID *string) {
	output, err := bucket.Client.PutObject(c.t.Context(),
		&s3.PutObjectInput{Bucket: &bucket.Name, Key: &key, Body: strings.NewReader(text), ACL: acl})
	require.NoError(c.t, err)
	return output.VersionId
}

func (c *testCluster) getAnonymousStatus(path string) int {
	response, err := http.Get("http://" + c.GetNode("gateway-1").Address + "/" + path)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func (c *testCluster) getSignedStatus(bucket *harness.Bucket, key string) int {
	if _, err := bucket.GetObject(c.t.Context(), key); err != nil {
		return harness.GetHTTPStatus(err)
	}
	return http.StatusOK
}

func TestRestoreDrillKeepsEditsAndRepublishesNothing(t *testing.T) {
	c := startCluster(t, 3)
	ctx, photos, versioned := t.Context(), c.photos, c.CreateVersionedBucket("versioned")
	_, err := photos.Client.PutBucketPolicy(ctx,
		&s3.PutBucketPolicyInput{Bucket: &photos.Name, Policy: new(publicPrefixPolicy)})
	require.NoError(t, err)
	for _, key := range []string{"edited", "recently edited", "guarded", "deleted", "made private"} {
		c.putText(photos, key, "original", "public-read")
	}
	oldestVersion := c.putText(versioned, "photo", "oldest", "")
	c.putText(versioned, "photo", "healthy", "")
	aborted := c.createUpload("aborted")
	aborted.uploadPart(1, 100)
	backup := c.takeBackup()

	c.putText(photos, "edited", "blurred", "public-read")
	require.NoError(t, photos.DeleteObject(ctx, "deleted"))
	_, err = versioned.Client.DeleteObject(ctx,
		&s3.DeleteObjectInput{Bucket: &versioned.Name, Key: new("photo"), VersionId: oldestVersion})
	require.NoError(t, err)
	_, err = photos.Client.AbortMultipartUpload(ctx,
		&s3.AbortMultipartUploadInput{Bucket: &photos.Name, Key: &aborted.key, UploadId: aborted.id})
	require.NoError(t, err)
	c.WaitForGracePeriods(2)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3 * 5) })
	// The remaining changes are within the grace period before the loss.
	c.Run("collection", "off")
	c.putText(photos, "recently edited", "blurred", "")
	c.putText(photos, "new", "new", "")
	c.putText(photos, "new public", "new", "public-read")
	c.putText(photos, "public/kept", "new", "")
	for _, key := range []string{"public/takedown", "takedown"} {
		c.putText(photos, key, "new", "public-read")
		require.NoError(t, photos.DeleteObject(ctx, key))
	}
	_, err = photos.Client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &photos.Name, Key: new("guarded"), Body: strings.NewReader("refused"), IfNoneMatch: new("*"),
	})
	require.Equal(t, "PreconditionFailed", harness.GetErrorCode(err))

	c.wipeMembers()
	require.Contains(t, c.Run("restore", "--accept-loss", backup), "photostore finish-restore")
	c.WaitForReadiness("gateway-1")
	require.Equal(t, http.StatusServiceUnavailable, c.getSignedStatus(photos, "guarded"))
	require.Equal(t, http.StatusServiceUnavailable, c.getAnonymousStatus("photos/guarded"))
	require.Equal(t, statusapi.ServiceRefused, c.GetStatus().Clients.Reads.State)
	var audit fsck.Report
	require.NoError(t, json.Unmarshal([]byte(c.TryRun("fsck", "--json", "--collection-timeout=0").Stdout), &audit))
	require.True(t, slices.ContainsFunc(audit.Findings, func(finding fsck.Finding) bool {
		return finding.Kind == fsck.KindDangling && finding.VersionID == *oldestVersion
	}), "%+v", audit.Findings)
	require.Contains(t, c.Run("object", "locate", "versioned", "photo", "--version-id", *oldestVersion), "0 of 3")

	reportPath := filepath.Join(t.TempDir(), "report")
	require.Contains(t, c.Run("finish-restore", "--report", reportPath), "photostore open")
	report, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	require.Subset(t, strings.Split(string(report), "\n"),
		[]string{"copied\tphotos/edited", "copied-private\tphotos/new public", "dropped\tphotos/deleted"})
	c.Run("open", "--key", c.GetLayout().AccessKeyID)
	_, err = photos.Client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &photos.Name, Key: new("made private"), CopySource: new("photos/guarded"),
	})
	require.NoError(t, err)
	_, err = photos.Client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &photos.Name, Key: new("replayed"), Body: strings.NewReader("replayed"), IfNoneMatch: new("*"),
	})
	require.NoError(t, err, "the admitted key writes with a condition")
	require.Equal(t, http.StatusServiceUnavailable, c.getAnonymousStatus("photos/guarded"))
	c.Run("open")

	photos.RequireObjects(map[string][]byte{
		"edited": []byte("blurred"), "recently edited": []byte("blurred"), "guarded": []byte("original"),
		"new": []byte("new"), "new public": []byte("new"),
	})
	versioned.RequireObject("photo", []byte("healthy"))
	c.openBucket("replaced-photos").RequireObject("recently edited", []byte("original"))
	require.Equal(t, http.StatusNotFound, c.getSignedStatus(photos, "deleted"))
	listPublicPaths := func() []string {
		return slices.DeleteFunc([]string{
			"photos/edited", "photos/recently edited", "photos/made private", "photos/new public", "photos/takedown",
			"photos/public/kept", "photos/public/takedown", "replaced-photos/recently edited",
		}, func(path string) bool { return c.getAnonymousStatus(path) != http.StatusOK })
	}
	require.Equal(t, []string{"photos/edited"}, listPublicPaths())

	require.Contains(t, c.Run("copy-back", "--dry-run"), "public\tphotos/public/kept\n")
	keysPath := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(keysPath, []byte("photos/public/kept\r\n\"photos/new public\"\n"), 0o600))
	c.Run("copy-back", "--keys", keysPath)
	require.Equal(t, []string{"photos/edited", "photos/new public", "photos/public/kept"}, listPublicPaths())
	_, err = photos.Client.PutObjectAcl(ctx,
		&s3.PutObjectAclInput{Bucket: &photos.Name, Key: new("new public"), ACL: "private"})
	require.NoError(t, err)
	c.Run("copy-back", "--keys", keysPath)
	require.Equal(t, []string{"photos/edited", "photos/public/kept"}, listPublicPaths())
	c.WaitForCleanFsck("--deep")
	require.Equal(t, statusapi.SafetySafe, c.GetStatus().Safety)
}

func TestObjectsThatAreDeletedAfterARestoreAreNotSalvaged(t *testing.T) {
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

	c.Run("finish-restore")
	require.Equal(t, []string{"deleted later", "written later"}, listVersionKeys(t, c.openBucket("salvaged-photos")))
	require.Equal(t, []string{"written later"}, listVersionKeys(t, c.photos))
	c.photos.RequireObject("written later", newest)
}

// startLateDisks starts data nodes after a restore has been finished, and gives them time to collect.
func (c *testCluster) startLateDisks(names ...string) {
	c.Start(names...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		for _, advice := range status.Advice {
			if strings.HasPrefix(advice.Problem, strings.Join(names, ", ")+": missed the salvage") {
				return nil
			}
		}
		return fmt.Errorf("the advice is %+v", status.Advice)
	})
	c.WaitForGracePeriods(2)
}

func TestDisksThatStartAfterAnAdoptionKeepTheirUploads(t *testing.T) {
	c := startCluster(t, 6)
	objects, names := c.photos.PutRandomObjects("photo", 40, 100), c.ListNames(harness.RoleData)
	c.WaitForGracePeriods(2)
	var location fsck.Location
	require.NoError(t, json.Unmarshal([]byte(c.Run("object", "locate", "photos", "photo0", "--json")), &location))
	lateNames := location.Nodes
	c.Kill(lateNames...)
	c.adoptDisks(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(lateNames, name) })...)
	c.Run("finish-restore")
	require.Equal(t, http.StatusNotFound, c.getSignedStatus(c.photos, "photo0"))
	// The late disks have copies of most of these, which must not return.
	for _, key := range listVersionKeys(t, c.photos) {
		require.NoError(t, c.photos.DeleteObject(t.Context(), key))
		delete(objects, key)
	}

	c.startLateDisks(lateNames...)
	require.Contains(t, c.TryRun("collection", "on").Stderr, fmt.Sprint("would delete ", len(objects), " uploads"))
	c.Run("finish-restore")
	c.photos.RequireObjects(objects)
	require.Equal(t, 40, c.WaitForCleanFsck().Objects, "the versions, including those behind delete markers")
}

func TestDroppedObjectsReturnWithTheDisksThatTheBackupDidNotKnow(t *testing.T) {
	c := startCluster(t, 3)
	objects, oldNames := c.photos.PutRandomObjects("photo", 10, 100), c.ListNames(harness.RoleData)
	c.WaitForGracePeriods(2)
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 3)
	c.WaitUntilSettled()
	c.Run(append([]string{"node", "retire", "--wait"}, oldNames...)...)
	c.Kill(newNames...)
	for _, name := range oldNames {
		c.Wipe(name)
	}
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--open", backup)
	c.Start(oldNames...)
	c.WaitForReadiness(oldNames...)
	require.Contains(t, c.Run("finish-restore"), "Dropped 10 versions")

	c.startLateDisks(newNames...)
	c.Run("finish-restore")
	require.Empty(t, listVersionKeys(t, c.photos), "a client may have deleted the dropped objects")
	c.openBucket("salvaged-photos").RequireObjects(objects)
	c.copyBackKeys(objects)
	c.photos.RequireObjects(objects)
}

func TestSecondRestoreOfOneBackupReturnsEachUploadOnce(t *testing.T) {
	c := startCluster(t, 3)
	versioned, backup := c.CreateVersionedBucket("versioned"), c.takeBackup()
	c.putText(versioned, "photo", "first", "")
	c.putText(versioned, "photo", "second", "")
	for range 2 {
		c.wipeMembers()
		c.Run("restore", "--accept-loss", backup)
		c.Run("finish-restore")
	}
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	require.Equal(t, []string{"photo", "photo"}, listVersionKeys(t, versioned))
	versioned.RequireObject("photo", []byte("second"))
}

// The load keeps a record of every acknowledged PUT, and reads each of them back at the end.
func TestEveryAcknowledgedUploadReturnsThroughFaultsInTheDrill(t *testing.T) {
	c := startClusterWithMembers(t, 3, 4)
	load := c.StartLoad(harness.LoadOptions{Mix: "get:1,put:4"})
	backup := c.takeBackup()
	load.WaitForRequests(500)
	c.wipeMembers()
	load.Stop()
	c.Run("restore", "--accept-loss", backup)

	client := c.ConnectMetadata()
	interrupted := c.NewCommand(harness.GetBinary(t), "finish-restore", "--concurrency=1", "--work-dir", t.TempDir())
	require.NoError(t, interrupted.Start())
	harness.WaitUntil(t, func() error {
		bucket, err := indexread.FindBucket(t.Context(), client, "salvaged-load")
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
	load.ReadBack()
}

// The first small PUT after a rotation is stored twice, and only its second blob is committed.
func TestFailedAttemptDoesNotBringBackAnObjectThatTheBackupHasDeleted(t *testing.T) {
	c := startCluster(t, 3)
	c.Run("collection", "off")
	client := c.ConnectMetadata()
	for range 5 {
		_, err := client.Commit(t.Context(),
			indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: model.GenerateDataKey()}})
		require.NoError(t, err)
		c.photos.PutRandomObject("photo", 100)
	}
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	backup := c.takeBackup()
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.Run("finish-restore")
	c.Run("open")
	require.Equal(t, http.StatusNotFound, c.getSignedStatus(c.photos, "photo"))
}

// The branch that is kept runs without the data nodes until its floor has passed the other branch's uploads.
func TestUploadsOfADiscardedBranchReturnWhateverTheirAge(t *testing.T) {
	c := startCluster(t, 3)
	c.Terminate("meta-1")
	oldDisk := c.SnapshotDisk("meta-1")
	c.Start("meta-1")
	c.WaitForReadiness(c.listAllNames()...)
	discarded := c.photos.PutRandomObjects("photo", 3, 100)
	c.WaitForGracePeriods(1) // The data nodes learn of this branch from their heartbeats.
	c.Terminate(c.ListNames(harness.RoleData, harness.RoleGateway)...)
	c.RollBackDisk("meta-1", oldDisk)
	c.Start("meta-1")
	c.WaitForReadiness("meta-1")
	c.Run("member", "confirm")
	c.WaitForGracePeriods(3)
	c.Start(c.ListNames(harness.RoleData, harness.RoleGateway)...)
	c.waitForFence()
	c.Run("member", "resolve", "meta-1")
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(discarded)
}
