package salvage

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestSalvageRebuildsTheUploadsAfterABackup(t *testing.T) {
	c := startCluster(t, 4)
	old := map[string][]byte{
		"kept": c.photos.PutRandomObject("kept", 3000), "replaced": c.photos.PutRandomObject("replaced", 3000),
	}
	spanning := c.createUpload("spanning")
	spanning.uploadPart(1, minPartSize)
	// The replaced object must stay on the disks, so that the restored index has no dangling pointer.
	c.Run("collection", "off")
	backup := c.takeBackup()

	c.rotateDataKey()
	c.photos.PutRandomObject("replaced", 10)
	expected := map[string][]byte{
		"replaced": c.photos.PutRandomObject("replaced", 2000),
		"large":    c.photos.PutRandomObject("large", 2*model.MaxContentSize+1),
		"public":   []byte("public"),
	}
	_, err := c.photos.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &c.photos.Name, Key: new("public"), Body: bytes.NewReader(expected["public"]), ACL: "public-read",
		ContentType: new("image/jpeg"), Metadata: map[string]string{"camera": "x100"}, Tagging: new("album=summer"),
	})
	require.NoError(t, err)
	spanning.uploadPart(2, 100)
	expected["spanning"] = spanning.completeUpload(1, 2)
	selective := c.createUpload("selective")
	selective.uploadPart(2, minPartSize)
	selective.uploadPart(2, model.MaxContentSize+5)
	selective.uploadPart(3, 100)
	selective.uploadPart(7, 100)
	expected["selective"] = selective.completeUpload(2, 7)
	unfinishedPart := c.createUpload("unfinished").uploadPart(1, 500)
	_, err = c.photos.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &c.photos.Name, Key: new("bad digest"), Body: bytes.NewReader([]byte("jello")),
		ContentMD5: new("XUFAKrxLKna5cZ2REBfFkg=="),
	})
	require.Equal(t, "BadDigest", harness.GetErrorCode(err))

	c.restoreBackup(backup)
	old["large"] = c.photos.PutRandomObject("large", 10)
	require.Contains(t, c.TryRun("collection", "on", "--force").Stderr, "would delete 7 uploads")
	require.EqualValues(t, 7, c.runSalvage(0, "--dry-run").UnsalvagedCount)
	report := c.runSalvage(0)
	require.Equal(t, []int64{6, 1, 7, 0}, []int64{
		report.ObjectCount, report.FragmentCount, report.WrittenCount, report.UnsalvagedCount,
	})
	require.Zero(t, c.runSalvage(0).WrittenCount, "a second run writes nothing")
	c.Run("collection", "on")
	c.WaitForCleanFsck("--deep")

	c.photos.RequireObjects(old)
	require.Equal(t, []string{"kept", "large", "replaced"},
		listVersionKeys(t, c.photos), "nothing is replaced or resurrected")
	salvaged, fragments := c.openBucket("salvaged-photos"), c.openBucket("fragments-photos")
	salvaged.RequireObjects(expected)
	require.Equal(t, []string{"large", "public", "replaced", "replaced", "selective", "spanning"},
		listVersionKeys(t, salvaged))
	fragments.RequireObject(listVersionKeys(t, fragments)[0], unfinishedPart)

	head, err := salvaged.Client.HeadObject(t.Context(), &s3.HeadObjectInput{
		Bucket: &salvaged.Name, Key: new("public"),
	})
	require.NoError(t, err)
	require.Equal(t, []any{"image/jpeg", "x100", "public-read", int32(1)},
		[]any{*head.ContentType, head.Metadata["camera"], head.Metadata["salvage-acl"], *head.TagCount})
	head, err = salvaged.Client.HeadObject(t.Context(), &s3.HeadObjectInput{
		Bucket: &salvaged.Name, Key: new("spanning"),
	})
	require.NoError(t, err)
	require.Equal(t, "video/mp4", *head.ContentType)
	anonymous, err := http.Get("http://" + c.GetNode("gateway-1").Address + "/salvaged-photos/public")
	require.NoError(t, err)
	require.NoError(t, anonymous.Body.Close())
	require.Equal(t, http.StatusForbidden, anonymous.StatusCode)
}

func TestCollectionDiscardsUploadsOnlyByTheirCount(t *testing.T) {
	c := startCluster(t, 3)
	require.Contains(t, c.TryRun("salvage").Stderr, "works only between")
	backup := c.takeBackup()
	c.photos.PutRandomObjects("photo", 5, 1000)
	c.restoreBackup(backup)

	turnOn := indexcmd.Command{
		UpdateSettings: &indexcmd.UpdateSettings{CollectionEnabled: new(true), AllowUnverifiedCopies: true},
	}
	_, err := c.ConnectMetadata().Commit(t.Context(), turnOn)
	require.ErrorContains(t, err, "photostore salvage", "the state machine refuses a client that has not searched")
	require.Contains(t, c.TryRun("collection", "on").Stderr, "--discard-uploads 5")
	require.Contains(t, c.TryRun("collection", "on", "--discard-uploads=6").Stderr, "--discard-uploads 5")
	dataNodes := c.ListNames(harness.RoleData)
	c.Kill(dataNodes...)
	require.NotZero(t, c.TryRun("collection", "on", "--discard-uploads=5").ExitCode)
	require.False(t, c.GetStatus().Settings.CollectionEnabled)
	c.StartAll()
	c.WaitForReadiness(dataNodes...)
	c.WaitUntilSettled()

	foreign := c.CreateBucket("salvaged-photos")
	content := foreign.PutRandomObject("photo0", 10)
	require.Contains(t, c.runSalvage(1).Failures[0], "did not create the bucket")
	foreign.RequireObject("photo0", content)

	require.GreaterOrEqual(t, c.RunFsck().Orphans, 5*3, "later segments of the recovery log are orphans too")
	c.Run("collection", "on", "--discard-uploads=5")
	c.Run("collection", "off")
	c.Run("collection", "on")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })
}

func TestSalvageRebuildsEverythingWithoutABackup(t *testing.T) {
	c := startCluster(t, 5)
	expected := c.photos.PutRandomObjects("photo", 30, 20_000)
	c.rotateDataKey()
	expected["large"] = c.photos.PutRandomObject("large", model.MaxContentSize+1)
	upload := c.createUpload("video")
	upload.uploadPart(1, minPartSize)
	upload.uploadPart(2, 0)
	expected["video"] = upload.completeUpload(1, 2)
	other := c.CreateBucket("other").PutRandomObject("photo0", 100)
	holders := c.WaitForHolders(expected["photo1"][:32], 3)
	for _, name := range holders[1:] {
		c.CorruptBytes(name, expected["photo1"][:32])
	}
	// Every process restarts, so that nothing is left but the data disks and the secret.
	c.KillAll()
	dataNodes := c.ListNames(harness.RoleData)
	c.Start(append(dataNodes, "gateway-1")...)

	c.adoptDisks(dataNodes...)
	require.Contains(t, c.TryRun("collection", "on").Stderr, "would delete 33 uploads")
	require.Contains(t, c.TryRun("node", "retire", "--wait", "data-5").Stderr, "keep it running")
	require.Equal(t, []string{"salvaged-other", "salvaged-photos"}, c.runSalvage(0).Buckets)
	c.Run("collection", "on")
	// Salvage writes the 33 objects in 34 blobs, and collection removes the originals.
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3 * 34) })
	c.openBucket("salvaged-photos").RequireObjects(expected)
	c.openBucket("salvaged-other").RequireObject("photo0", other)
}

func TestUnreadableUploadStaysUnsalvaged(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	intact, damaged := c.photos.PutRandomObject("intact", 1000),
		c.photos.PutRandomObject("damaged", model.MaxContentSize+1000)
	c.CorruptEveryCopy(damaged[model.MaxContentSize+100:][:32])
	c.restoreBackup(backup)
	require.EqualValues(t, 1, c.runSalvage(1).UnsalvagedCount)
	require.Equal(t, []string{"intact"}, listVersionKeys(t, c.openBucket("salvaged-photos")),
		"no truncated object is written")
	c.openBucket("salvaged-photos").RequireObject("intact", intact)
	// The nodes report the corrupt copies as lost. Until they have verified that partition again,
	// collection is refused for that reason.
	harness.WaitUntil(t, func() error {
		result := c.TryRun("collection", "on")
		require.NotZero(t, result.ExitCode)
		if !strings.Contains(result.Stderr, "would delete 1 uploads") {
			return errors.New(result.Stderr)
		}
		return nil
	})
}
