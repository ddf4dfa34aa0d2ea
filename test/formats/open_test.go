package formats

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

func TestArchivedClustersOpenWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkArchive(t, path) })
	}
}

// checkArchive reads the archive from the members' directories, from the backup, and from the data disks alone.
func checkArchive(t *testing.T, path string) {
	cluster := startArchivedCluster(t, path)
	checkContent(t, cluster)
	cluster.Run("member", "verify")
	// A node that could not read its directory would have been refilled by the others.
	for _, name := range cluster.ListNames(harness.RoleData) {
		require.Zero(t, cluster.ReadMetric(name, "photostore_backfill_blobs_total"), name)
	}
	require.Len(t, cluster.GetStatus().DataNodes, 3)

	members := cluster.ListNames(harness.RoleMeta)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", "--accept-loss", "--open", filepath.Join(cluster.Dev.Directory, backupDirectory))
	cluster.WaitUntilSettled()
	cluster.WaitForReadiness("gateway-1")
	checkContent(t, cluster)
	if content := readFormat2Content(t, cluster); content != nil {
		checkSalvage(t, cluster, content.Size)
	}
}

// startArchivedCluster runs the archive's directories with a new gateway. An archive of format 1
// gets a new cluster secret.
func startArchivedCluster(t *testing.T, path string) *harness.Cluster {
	cluster := extractCluster(t, path)
	cluster.StartAll()
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleMeta, harness.RoleData)...)
	cluster.WaitUntilSettled()
	return cluster
}

func extractCluster(t *testing.T, path string) *harness.Cluster {
	return extractArchive(t, path, createCluster(t))
}

func extractArchive(t *testing.T, path string, cluster *harness.Cluster) *harness.Cluster {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(cluster.Dev.Directory, archive))
	encodedKey, err := os.ReadFile(filepath.Join(cluster.Dev.Directory, accessKeyFile))
	require.NoError(t, err)
	var key accessKey
	require.NoError(t, json.Unmarshal(encodedKey, &key))
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.IsInitialized, layout.AccessKeyID, layout.SecretAccessKey = true, key.ID, key.Secret
		return nil
	}))
	if content := readFormat2Content(t, cluster); content != nil {
		require.NoError(t, os.WriteFile(cluster.Dev.GetSecretPath(), content.ClusterSecret, 0o600))
	}
	return cluster
}

// checkContent reads everything that TestWriteArchive stored, and completes the open upload.
func checkContent(t *testing.T, cluster *harness.Cluster) {
	size, content := fullArchive, readFormat2Content(t, cluster)
	if content != nil {
		size = content.Size
	}
	report := cluster.RunFsck("--deep")
	require.Equal(t, len(size.listPlainObjects())+4, report.Objects)
	require.Zero(t, report.Dangling+report.UnderReplicated+report.Corrupt, "%+v", report)
	require.Contains(t, cluster.Run("key", "list"), "reader")

	if content != nil {
		checkFormat2Content(t, cluster, content)
	}
	bucket := cluster.OpenBucket(plainBucket, "gateway-1")
	checkPlainObjects(t, bucket, size)
	checkBucketDocuments(t, bucket)
	checkVersions(t, cluster.OpenBucket(versionedBucket, "gateway-1"))
	for key, expected := range map[string]int{
		"public/photo": http.StatusOK, "tagged": http.StatusOK, "empty": http.StatusForbidden,
	} {
		response, err := http.Head("http://" + cluster.GetNode("gateway-1").Address + "/" + plainBucket + "/" + key)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, "anonymous HEAD of %s", key)
	}

	uploads, err := bucket.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	finishUpload(t, bucket, size, "open", uploads.Uploads[0].UploadId)
	for _, key := range []string{"multipart", "open"} {
		bucket.RequireObject(key, size.joinParts(key))
	}
}

func checkPlainObjects(t *testing.T, bucket *harness.Bucket, size archiveSize) {
	listing, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.NoError(t, err)
	var keys []string
	for _, object := range listing.Contents {
		keys = append(keys, *object.Key)
	}
	require.ElementsMatch(t, append(slices.Collect(maps.Keys(size.listPlainObjects())), "multipart"), keys)
	for key, objectSize := range size.listPlainObjects() {
		bucket.RequireObject(key, generateContent(key, objectSize))
	}

	head, err := bucket.Client.HeadObject(t.Context(), &s3.HeadObjectInput{
		Bucket: &bucket.Name, Key: new("tagged"), ChecksumMode: "ENABLED",
	})
	require.NoError(t, err)
	digest := sha256.Sum256(generateContent("tagged", size.listPlainObjects()["tagged"]))
	require.Equal(t, new(base64.StdEncoding.EncodeToString(digest[:])), head.ChecksumSHA256)
	require.Equal(t, new("image/jpeg"), head.ContentType)
	require.Equal(t, map[string]string{"camera": "x100"}, head.Metadata)
	tags, err := bucket.Client.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{
		Bucket: &bucket.Name, Key: new("tagged"),
	})
	require.NoError(t, err)
	require.Len(t, tags.TagSet, 1)
	require.Equal(t, "album=summer", *tags.TagSet[0].Key+"="+*tags.TagSet[0].Value)
}

func checkBucketDocuments(t *testing.T, bucket *harness.Bucket) {
	policy, err := bucket.Client.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.JSONEq(t, publicPolicy, *policy.Policy)
	cors, err := bucket.Client.GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Equal(t, []string{"https://example.com"}, cors.CORSRules[0].AllowedOrigins)
	lifecycle, err := bucket.Client.GetBucketLifecycleConfiguration(t.Context(),
		&s3.GetBucketLifecycleConfigurationInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Equal(t, new(int32(7)), lifecycle.Rules[0].Expiration.Days)
}

func checkVersions(t *testing.T, bucket *harness.Bucket) {
	listing, err := bucket.Client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Len(t, listing.DeleteMarkers, 1)
	require.True(t, *listing.DeleteMarkers[0].IsLatest)
	var contents []string
	for _, version := range listing.Versions {
		object, err := bucket.Client.GetObject(t.Context(), &s3.GetObjectInput{
			Bucket: &bucket.Name, Key: version.Key, VersionId: version.VersionId,
		})
		require.NoError(t, err)
		content, err := io.ReadAll(object.Body)
		require.NoError(t, err)
		require.NoError(t, object.Body.Close())
		contents = append(contents, string(content))
	}
	require.Equal(t, []string{"second", "first", "null"}, contents)
	require.Equal(t, "null", *listing.Versions[2].VersionId)
	_, err = bucket.GetObject(t.Context(), "photo")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
}
