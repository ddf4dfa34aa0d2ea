package formats

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const format2File = "format-2.json"

// format2Content is the content of format2File, which an archive of format 1 lacks.
type format2Content struct {
	Size archiveSize
	// ClusterSecret wraps the data keys on the data disks. It is valid only in its archive.
	ClusterSecret []byte
	// VersionIDs and UploadID are those that a client was given. They are encrypted with a stored key.
	VersionIDs []string
	UploadID   string
}

// listStoredIDs fills in the IDs of the versions and of the open upload.
func listStoredIDs(t *testing.T, client *s3.Client) (content format2Content) {
	versions, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(versionedBucket)})
	require.NoError(t, err)
	for _, version := range versions.Versions {
		content.VersionIDs = append(content.VersionIDs, *version.VersionId)
	}
	uploads, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(plainBucket)})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	content.UploadID = *uploads.Uploads[0].UploadId
	return content
}

// writeFormat2Content stores the settings that format 1 lacks, and writes format2File to directory.
func writeFormat2Content(t *testing.T, cluster *harness.Cluster, size archiveSize, directory string) {
	cluster.Run("key", "create", "restricted", "--write", plainBucket, "--prefix", "incoming/", "--deny-deletes")
	client := cluster.NewS3Client("gateway-1")
	_, err := client.PutPublicAccessBlock(t.Context(), &s3.PutPublicAccessBlockInput{
		Bucket: new(versionedBucket), PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{
			BlockPublicPolicy: new(true),
		},
	})
	require.NoError(t, err)
	cluster.Run("data-key", "sync")

	content := listStoredIDs(t, client)
	content.Size = size
	content.ClusterSecret, err = os.ReadFile(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	encoded, err := json.Marshal(content)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, format2File), encoded, 0o600))
}

// readFormat2Content returns nil for an archive of format 1.
func readFormat2Content(t *testing.T, cluster *harness.Cluster) (content *format2Content) {
	encoded, err := os.ReadFile(filepath.Join(cluster.Dev.Directory, format2File))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &content))
	return content
}

func checkFormat2Content(t *testing.T, cluster *harness.Cluster, expected *format2Content) {
	client := cluster.NewS3Client("gateway-1")
	actual := listStoredIDs(t, client)
	require.Equal(t, expected.VersionIDs, actual.VersionIDs)
	require.Equal(t, expected.UploadID, actual.UploadID)

	for _, key := range append(slices.Collect(maps.Keys(expected.Size.listPlainObjects())), "multipart") {
		if key == "empty" {
			continue // It has no blob to seal.
		}
		head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(plainBucket), Key: &key})
		require.NoError(t, err)
		require.Equal(t, types.ServerSideEncryptionAes256, head.ServerSideEncryption, key)
	}
	block, err := client.GetPublicAccessBlock(t.Context(), &s3.GetPublicAccessBlockInput{Bucket: new(versionedBucket)})
	require.NoError(t, err)
	require.Equal(t, new(true), block.PublicAccessBlockConfiguration.BlockPublicPolicy)
	require.Contains(t, cluster.Run("key", "list", "--json"), "incoming/")

	type bucketUsage struct {
		Name           string
		Objects, Bytes int
	}
	expectedUsage := bucketUsage{Name: plainBucket, Objects: 1, Bytes: len(expected.Size.joinParts("multipart"))}
	for _, size := range expected.Size.listPlainObjects() {
		expectedUsage.Objects, expectedUsage.Bytes = expectedUsage.Objects+1, expectedUsage.Bytes+size
	}
	var usage []bucketUsage
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("bucket", "list", "--json")), &usage))
	require.Equal(t, []bucketUsage{expectedUsage, {Name: versionedBucket}}, usage)
}

// checkSalvage shows that the descriptors and the key files on the data disks are still understood.
func checkSalvage(t *testing.T, cluster *harness.Cluster, size archiveSize) {
	salvageWithoutBackup(t, cluster)
	salvaged := cluster.OpenBucket("salvaged-"+plainBucket, "gateway-1")
	for key, objectSize := range size.listPlainObjects() {
		// An empty object has no blob.
		if objectSize > 0 {
			salvaged.RequireObject(key, generateContent(key, objectSize))
		}
	}
	salvaged.RequireObject("multipart", size.joinParts("multipart"))
}
