package salvage

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/reencrypt"
	"photostore/test/harness"
	"photostore/test/history"
)

func (c *testCluster) runReencryption(arguments ...string) (report reencrypt.Report) {
	output := c.Run(append([]string{"data-key", "reencrypt", "--json"}, arguments...)...)
	require.NoError(c.t, json.Unmarshal([]byte(output), &report))
	return report
}

// describeVersions returns the listing, and the response to a GET of the whole and the first part of each version.
func (c *testCluster) describeVersions(bucket *harness.Bucket) (responses []any) {
	for _, version := range harness.ListVersions(c.t, bucket) {
		for _, partNumber := range []*int32{nil, new(int32(1))} {
			response, err := bucket.Client.GetObject(c.t.Context(), &s3.GetObjectInput{
				Bucket: &bucket.Name, Key: version.Key, VersionId: version.VersionId,
				PartNumber: partNumber, ChecksumMode: types.ChecksumModeEnabled,
			})
			require.NoError(c.t, err)
			content, err := io.ReadAll(response.Body)
			require.NoError(c.t, err)
			response.Body, response.ResultMetadata = nil, middleware.Metadata{}
			responses = append(responses, version, response, model.ComputeCRC(content))
		}
	}
	return responses
}

func TestReencryptionChangesNothingThatClientsSeeAndSurvivesARestore(t *testing.T) {
	c := startCluster(t, 3)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "older", "")
	c.putText(versioned, "photo", "newer", "")
	c.putText(c.photos, "empty", "", "")
	_, err := c.photos.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &c.photos.Name, Key: new("public"), Body: strings.NewReader("photo"), ACL: "public-read",
		ContentType: new("image/jpeg"), Metadata: map[string]string{"camera": "x100"}, Tagging: new("album=summer"),
	})
	require.NoError(t, err)
	upload := c.createUpload("video")
	upload.uploadPart(1, minPartSize)
	upload.uploadPart(2, minPartSize)
	upload.completeUpload(1, 2)
	describeBuckets := func() []any { return append(c.describeVersions(c.photos), c.describeVersions(versioned)...) }
	expected := describeBuckets()

	formerKey := c.listDataKeys()[0]["id"].(string)
	c.rotateDataKey()
	require.EqualValues(t, 5, c.runReencryption("--dry-run").Outdated[formerKey].VersionCount)
	report := c.runReencryption()
	require.Equal(t, []int64{5, 5}, []int64{report.Reencrypted.VersionCount, report.Current.VersionCount})
	require.Empty(t, report.Outdated)
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3 * 6) })
	require.Equal(t, expected, describeBuckets())
	require.Equal(t, http.StatusOK, c.getAnonymousStatus("photos/public"))

	c.WaitUntilRecoverable()
	c.WipeMetadata()
	c.Run("restore")
	c.WaitForReadiness("gateway-1")
	require.Equal(t, expected, describeBuckets())
}

func TestReencryptionKeepsTheHistoryLinearizableThroughFaults(t *testing.T) {
	c := startClusterWithMembers(t, 3, 4)
	recording := c.StartRecording(history.Config{Seed: 1, ConcurrentGroupCount: 4})
	for _, victim := range []string{c.GetStatus().Leader, "data-1"} {
		recording.WaitForService()
		c.Run("data-key", "rotate")
		command := c.NewCommand(harness.GetBinary(t), "data-key", "reencrypt", "--concurrency=1")
		require.NoError(t, command.Start())
		recording.WaitForService()
		c.Kill(victim)
		recording.WaitForService()
		c.Start(victim)
		require.NoError(t, command.Wait())
		c.WaitForReadiness(victim)
	}
	recording.Stop()
	require.Empty(t, c.runReencryption().Outdated)
	recording.CheckHistory()
	c.WaitForCleanFsck("--deep")
}

func TestSalvageExportsAReencryptedUploadOnce(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup := c.takeBackup()
	c.Run("collection", "off") // The disk keeps the blobs that the re-encryptions replace.
	content := c.photos.PutRandomObject("photo", 100)
	for range 2 {
		c.rotateDataKey()
		require.EqualValues(t, 1, c.runReencryption().Reencrypted.VersionCount)
	}
	c.runDrill(backup)

	salvaged := c.openBucket("salvaged-photos")
	salvaged.RequireObject("photo", content)
	require.Len(t, listVersionKeys(t, salvaged), 1)
}

func TestVersionsOfTheBackupSurviveTheirLaterReencryption(t *testing.T) {
	c := startCluster(t, 3)
	expected := c.photos.PutRandomObjects("photo-", 3, 100)
	expected["large"] = c.photos.PutRandomObject("large", model.MaxBlobSize+100)
	var formerBlobs []model.BlobRef
	for key := range expected {
		formerBlobs = append(formerBlobs, c.ResolveObject(c.photos.Name, key).Blobs...)
	}
	responses, backup := c.describeVersions(c.photos), c.takeBackup()
	c.rotateDataKey()
	require.EqualValues(t, len(expected), c.runReencryption().Reencrypted.VersionCount)
	c.WaitUntilCollected(formerBlobs)
	c.runDrill(backup)

	c.photos.RequireObjects(expected)
	require.Equal(t, responses, c.describeVersions(c.photos))
	require.NotContains(t, c.Run("bucket", "list"), "salvaged-photos")
	c.WaitForCleanFsck("--deep")
}
