package formats

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

var (
	archivePath   = flag.String("archive", "", "new file to which TestWriteArchive writes a cluster")
	archiveBinary = flag.String("archive-binary", "", "release that TestWriteArchive runs, instead of the current code")
)

// TestWriteArchive writes an archive and checks it. With -archive it keeps a small archive, and one of the same name in
// featuresDirectory. Without, it checks a full one and one with the features, and keeps nothing.
func TestWriteArchive(t *testing.T) {
	path, size := *archivePath, smallArchive
	if path == "" {
		path, size = filepath.Join(t.TempDir(), "current.zip"), fullArchive
	}
	if t.Run("write", func(t *testing.T) { writeArchive(t, size, path) }) {
		t.Run("open", func(t *testing.T) { checkArchive(t, path) })
	}
	path = filepath.Join(filepath.Dir(path), featuresDirectory, filepath.Base(path))
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	if t.Run("write features", func(t *testing.T) { writeFeatureArchive(t, path) }) {
		checkFeatureArchive(t, path)
	}
}

// selectWriter makes cluster run the binary that writes an archive.
func selectWriter(cluster *harness.Cluster) *harness.Cluster {
	cluster.Dev.Executable = cmp.Or(*archiveBinary, cluster.Dev.Executable)
	return cluster
}

// writeArchive stores a cluster that has had one clean restart and ends with a crash, so that
// it has sealed and open segments, and a Raft log to replay.
func writeArchive(t *testing.T, size archiveSize, path string) {
	cluster, staging := selectWriter(createCluster(t)), t.TempDir()
	cluster.StartAll()
	cluster.WaitUntilSettled()
	cluster.Run("key", "create", "reader", "--read", plainBucket)
	plain := cluster.CreateBucket(plainBucket)
	plain.PutRandomObject("collected", 100)
	require.NoError(t, plain.DeleteObject(t.Context(), "collected"))
	writePlainObjects(t, plain, size)
	// The objects before and after this line have different data keys.
	cluster.Run("data-key", "rotate")
	writeUploads(t, plain, size)
	writeBucketDocuments(t, plain)
	writeVersions(t, cluster.CreateBucket(versionedBucket))
	writeFormat2Content(t, cluster, size, staging)
	harness.WaitUntil(t, func() error {
		if cluster.ReadMetric("data-1", "photostore_collected_blobs_total") == 0 {
			return errors.New("data-1 has recorded no deletion")
		}
		return nil
	})
	require.NoError(t, cluster.Dev.Stop(t.Context()))

	cluster.StartAll()
	cluster.WaitUntilSettled()
	logArchive := filepath.Join(staging, backupDirectory)
	follower := cluster.StartBackupFollower(logArchive)
	cluster.WaitUntilArchived(logArchive)
	require.NoError(t,
		plain.PutObject(t.Context(), "unflushed", generateContent("unflushed", size.listPlainObjects()["unflushed"])))
	plain.PutRandomObject("deleted", 100)
	require.NoError(t, plain.DeleteObject(t.Context(), "deleted"))
	cluster.WaitUntilArchived(logArchive)
	require.NoError(t, errors.Join(follower.Process.Signal(os.Interrupt), follower.Wait()))
	cluster.KillAll()

	for _, name := range cluster.ListNames(harness.RoleMeta, harness.RoleData) {
		require.NoError(t, os.Rename(cluster.Dev.GetNodeDirectory(name), filepath.Join(staging, name)))
	}
	packArchive(t, cluster, staging, path)
}

// packArchive adds the cluster's access key to the directory staging, and compresses that to the new file path.
func packArchive(t *testing.T, cluster *harness.Cluster, staging, path string) {
	layout := cluster.GetLayout()
	encodedKey, err := json.Marshal(accessKey{layout.AccessKeyID, layout.SecretAccessKey})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(staging, accessKeyFile), encodedKey, 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(staging)), archive.Close(), file.Close()))
}

func writePlainObjects(t *testing.T, bucket *harness.Bucket, size archiveSize) {
	for key, objectSize := range size.listPlainObjects() {
		body := bytes.NewReader(generateContent(key, objectSize))
		input := &s3.PutObjectInput{Bucket: &bucket.Name, Key: &key, Body: body}
		switch key {
		case "unflushed":
			continue
		case "tagged":
			input.ContentType, input.Metadata, input.Tagging = new("image/jpeg"),
				map[string]string{"camera": "x100"}, new("album=summer")
			input.ACL, input.ChecksumAlgorithm = types.ObjectCannedACLPublicRead, types.ChecksumAlgorithmSha256
		}
		_, err := bucket.Client.PutObject(t.Context(), input)
		require.NoError(t, err)
	}
}

// writeUploads completes the upload "multipart", and leaves the upload "open" with one part.
func writeUploads(t *testing.T, bucket *harness.Bucket, size archiveSize) {
	for _, key := range []string{"multipart", "open"} {
		upload, err := bucket.Client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
			Bucket: &bucket.Name, Key: &key,
		})
		require.NoError(t, err)
		uploadPart(t, bucket, key, upload.UploadId, 1, size.listParts(key)[0])
		if key == "multipart" {
			finishUpload(t, bucket, size, key, upload.UploadId)
		}
	}
}

func uploadPart(t *testing.T, bucket *harness.Bucket, key string, uploadID *string, number int32, content []byte) {
	_, err := bucket.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &bucket.Name, Key: &key, UploadId: uploadID, PartNumber: &number, Body: bytes.NewReader(content),
	})
	require.NoError(t, err)
}

// finishUpload adds the parts that follow the first, and completes the upload.
func finishUpload(t *testing.T, bucket *harness.Bucket, size archiveSize, key string, uploadID *string) {
	for index, content := range size.listParts(key)[1:] {
		uploadPart(t, bucket, key, uploadID, int32(index+2), content)
	}
	listed, err := bucket.Client.ListParts(t.Context(), &s3.ListPartsInput{
		Bucket: &bucket.Name, Key: &key, UploadId: uploadID,
	})
	require.NoError(t, err)
	var parts types.CompletedMultipartUpload
	for _, part := range listed.Parts {
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	_, err = bucket.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &bucket.Name, Key: &key, UploadId: uploadID, MultipartUpload: &parts,
	})
	require.NoError(t, err)
}

func writeBucketDocuments(t *testing.T, bucket *harness.Bucket) {
	_, err := bucket.Client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{
		Bucket: &bucket.Name, Policy: new(publicPolicy),
	})
	require.NoError(t, err)
	_, err = bucket.Client.PutBucketCors(t.Context(),
		&s3.PutBucketCorsInput{Bucket: &bucket.Name, CORSConfiguration: &types.CORSConfiguration{
			CORSRules: []types.CORSRule{
				{AllowedOrigins: []string{"https://example.com"}, AllowedMethods: []string{"GET"}},
			},
		}})
	require.NoError(t, err)
	// The rule matches no key, so the archive does not age.
	_, err = bucket.Client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &bucket.Name, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{
				Prefix: new("temporary/"),
			}, Expiration: &types.LifecycleExpiration{Days: new(int32(7))},
		}}},
	})
	require.NoError(t, err)
}

// writeVersions gives the key "photo" a null version, two more versions and then a delete marker.
func writeVersions(t *testing.T, bucket *harness.Bucket) {
	require.NoError(t, bucket.PutObject(t.Context(), "photo", []byte("null")))
	_, err := bucket.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &bucket.Name, VersioningConfiguration: &types.VersioningConfiguration{
			Status: types.BucketVersioningStatusEnabled,
		},
	})
	require.NoError(t, err)
	require.NoError(t, bucket.PutObject(t.Context(), "photo", []byte("first")))
	require.NoError(t, bucket.PutObject(t.Context(), "photo", []byte("second")))
	require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
}
