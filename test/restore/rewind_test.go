package restore

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/rewind"
	"photostore/test/harness"
)

// markTime returns a flag for a time between the earlier and the later requests.
func markTime() string {
	const margin = 50 * time.Millisecond // The cluster time follows this host's clock only approximately.
	time.Sleep(margin)
	defer time.Sleep(margin)
	return "--until=" + time.Now().Format(time.RFC3339Nano)
}

func (c *archivedCluster) runRestore(arguments ...string) string {
	return c.Run(append([]string{"restore", c.directory, "--recovery-key", c.recoveryKey}, arguments...)...)
}

func (c *archivedCluster) rewindArchive(arguments ...string) (report rewind.Report) {
	require.NoError(c.t, json.Unmarshal([]byte(c.runRestore(append(arguments, "--json")...)), &report))
	return report
}

// describeObjects returns all that a client can read of each current object, except its date and version ID.
func (c *archivedCluster) describeObjects(bucketNames ...string) map[string]string {
	described, client, ctx := map[string]string{}, c.bucket.Client, c.t.Context()
	for _, name := range bucketNames {
		etags, err := harness.ListETags(ctx, client, name, "")
		require.NoError(c.t, err)
		for key, etag := range etags {
			object, err := client.GetObject(ctx,
				&s3.GetObjectInput{Bucket: &name, Key: &key, ChecksumMode: types.ChecksumModeEnabled})
			require.NoError(c.t, err)
			content, err := io.ReadAll(object.Body)
			require.NoError(c.t, err)
			tags, err := client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &name, Key: &key})
			require.NoError(c.t, err)
			acl, err := client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: &name, Key: &key})
			require.NoError(c.t, err)
			encoded, err := json.Marshal([]any{
				etag, fmt.Sprintf("%x", sha256.Sum256(content)), object.Metadata, object.ChecksumCRC32, tags.TagSet,
				len(acl.Grants),
			})
			require.NoError(c.t, err)
			described[name+"/"+key] = string(encoded)
		}
	}
	return described
}

func (c *archivedCluster) putInParts(bucket, key string, parts ...[]byte) {
	client, ctx := c.bucket.Client, c.t.Context()
	upload, err := client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32})
	require.NoError(c.t, err)
	var completed types.CompletedMultipartUpload
	for index, content := range parts {
		number := int32(index + 1)
		part, err := client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(content),
			ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		require.NoError(c.t, err)
		completed.Parts = append(completed.Parts,
			types.CompletedPart{ETag: part.ETag, PartNumber: &number, ChecksumCRC32: part.ChecksumCRC32})
	}
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &completed,
	})
	require.NoError(c.t, err)
}

// sendRandomChange ignores the refusal of a change to a key that does not exist.
func (c *archivedCluster) sendRandomChange(random *rand.Rand, bucket string) {
	client, ctx := c.bucket.Client, c.t.Context()
	key, text := fmt.Sprint("key-", random.IntN(5)), fmt.Sprint(random.Uint32())
	var err error
	switch random.IntN(9) {
	case 0, 1:
		_, err = client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &bucket, Key: &key, Body: strings.NewReader(strings.Repeat(text, random.IntN(3))),
			Metadata: map[string]string{"text": text},
		})
	case 2:
		c.putInParts(bucket, key, []byte(text))
	case 3:
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
	case 4:
		_, err = client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: &bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: &key, Value: &text}}},
		})
	case 5:
		acl := []types.ObjectCannedACL{types.ObjectCannedACLPublicRead, types.ObjectCannedACLPrivate}[random.IntN(2)]
		_, err = client.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: &bucket, Key: &key, ACL: acl})
	case 6:
		_, err = client.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &bucket, Key: &key, CopySource: new(bucket + "/" + key), Metadata: map[string]string{"text": text},
			MetadataDirective: types.MetadataDirectiveReplace,
		})
	case 7:
		var listed *s3.ListObjectVersionsOutput
		listed, err = client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: &key})
		if err == nil && len(listed.Versions) > 0 {
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{
				Bucket: &bucket, Key: &key, VersionId: listed.Versions[random.IntN(len(listed.Versions))].VersionId,
			})
		}
	case 8:
		if status := types.BucketVersioningStatus("").Values()[random.IntN(2)]; bucket == "switching" {
			_, err = client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
				Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
			})
		}
	}
	if err != nil {
		require.Contains(c.t, []string{"NoSuchKey", "MethodNotAllowed"}, harness.GetErrorCode(err), err)
	}
}

func TestRestoreUntilReturnsToEachTimeOfARandomHistory(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.Run("collection", "off")
	buckets := []string{"photos", c.CreateVersionedBucket("versioned").Name, c.CreateBucket("switching").Name}
	c.putInParts("photos", "key-0", bytes.Repeat([]byte("large"), 2<<20), []byte("end"))
	random := rand.New(rand.NewPCG(1, 2))
	var times []string
	var states []map[string]string
	for range 4 {
		times, states = append(times, markTime()), append(states, c.describeObjects(buckets...))
		for range 90 {
			c.sendRandomChange(random, buckets[random.IntN(len(buckets))])
		}
	}
	times, states = append(times, markTime()), append(states, c.describeObjects(buckets...))
	c.WaitUntilArchived(c.directory)

	planned := c.rewindArchive(times[2], "--dry-run")
	require.Equal(t, states[4], c.describeObjects(buckets...))
	for round, index := range []int{2, 0, 3, 1, 4} {
		if report := c.rewindArchive(times[index]); round == 0 {
			require.Equal(t, planned, report)
		}
		require.Equal(t, states[index], c.describeObjects(buckets...), "state %d", index)
		require.Empty(t, c.rewindArchive(times[index]).ActionCounts, "the second run to state %d", index)
	}
	c.RunFsck()
}

func TestRestoreUntilKeepsLaterUploadsAndRevocations(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	kept := c.bucket.PutRandomObjects("kept-photo-", 3, 1000)
	collected, removed := c.bucket.PutRandomObject("collected", 1000), c.CreateVersionedBucket("removed")
	var key map[string]any
	require.NoError(t, json.Unmarshal([]byte(c.Run("key", "create", "--read=photos", "--json")), &key))
	original, current := removed.PutRandomObject("photo", 100), removed.PutRandomObject("photo", 200)
	until := markTime()

	c.Run("key", "revoke", key["access_key_id"].(string))
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "collected"))
	harness.WaitUntil(t, func() error {
		if holders := c.ListHolders(collected[:32]); len(holders) > 0 {
			return fmt.Errorf("%v still hold the deleted object", holders)
		}
		return nil
	})
	c.Run("collection", "off")
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "kept-photo-0"))
	later := map[string][]byte{
		"kept-photo-1": c.bucket.PutRandomObject("kept-photo-1", 10), "new": c.bucket.PutRandomObject("new", 10),
	}
	c.deleteBucketWithVersions(removed)
	c.WaitUntilArchived(c.directory)
	c.requireEncrypted("kept-photo-", c.GetLayout().SecretAccessKey)

	require.Contains(t, c.TryRun("restore", c.directory, until).Stderr, "pass --recovery-key")
	const expectedLoss = "lost\tphotos/collected\tversion null\n"
	plan := c.runRestore(until, "--dry-run")
	for _, line := range []string{expectedLoss, "undelete\tphotos/kept-photo-0\n", "delete\tphotos/new\n"} {
		require.Contains(t, plan, line)
	}
	require.Equal(t, map[rewind.Action]int64{rewind.ActionUndelete: 1},
		c.rewindArchive(until, "--only=photos/kept-photo-0").ActionCounts)
	c.WaitUntilRecoverable()
	c.WipeMetadata()
	result := c.TryRun("restore", c.directory, "--recovery-key", c.recoveryKey, until)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "1 versions cannot return")
	output := result.Stdout
	c.WaitForReadiness("gateway-1")
	require.Contains(t, output, expectedLoss)
	require.Regexp(t, fmt.Sprint("unchanged\taccess key ", key["access_key_id"], ".*revoked"), output)
	require.NotContains(t, c.Run("key", "list"), key["access_key_id"])

	c.bucket.RequireObjects(kept)
	require.Len(t, c.listKeys(""), len(kept))
	c.OpenBucket("salvaged-photos", "gateway-1").RequireObjects(later)
	removed.RequireObject("photo", current)
	c.OpenBucket("salvaged-removed", "gateway-1").RequireObject("photo", original)
}

func (c *archivedCluster) deleteBucketWithVersions(bucket *harness.Bucket) {
	listed, err := bucket.Client.ListObjectVersions(c.t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	require.NoError(c.t, err)
	for _, version := range listed.Versions {
		_, err := bucket.Client.DeleteObject(c.t.Context(),
			&s3.DeleteObjectInput{Bucket: &bucket.Name, Key: version.Key, VersionId: version.VersionId})
		require.NoError(c.t, err)
	}
	_, err = bucket.Client.DeleteBucket(c.t.Context(), &s3.DeleteBucketInput{Bucket: &bucket.Name})
	require.NoError(c.t, err)
}

func TestRevertReturnsToABackupOnceItsBytesAreReachable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, ReplicaCount: 1,
	})
	bucket, backup := cluster.CreateBucket("photos"), filepath.Join(t.TempDir(), "backup")
	expected := bucket.PutRandomObjects("photo-", 3, 1000)
	cluster.Run("backup", backup)
	var location struct{ Nodes []string }
	require.NoError(t,
		json.Unmarshal([]byte(cluster.Run("object", "locate", "photos", "photo-0", "--json")), &location))
	require.NoError(t, bucket.DeleteObject(t.Context(), "photo-0"))

	cluster.Kill(location.Nodes...)
	result := cluster.TryRun("restore", "--revert", backup)
	require.Contains(t, result.Stdout, "failed\tphotos/photo-0")
	require.Contains(t, result.Stderr, "run the command again")

	cluster.Start(location.Nodes...)
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.Run("restore", "--revert", backup), "3 keys, of which 1 undeleted")
	bucket.RequireObjects(expected)
}

func TestRestoreUntilRefusesATimeThatTheArchiveDoesNotReach(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.stopFollower()
	content := c.bucket.PutRandomObject("photo", 1000)
	result := c.TryRun("restore", c.directory, "--recovery-key", c.recoveryKey, markTime())
	require.Contains(t, result.Stderr, "give an earlier time")
	c.bucket.RequireObject("photo", content)
}

func TestArchiveContinuesThroughAnExactRestore(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.Run("collection", "off") // The overwritten versions must outlast the grace period.
	c.WaitUntilRecoverable()
	c.stopFollower()
	first := c.bucket.PutRandomObject("photo", 100)
	beforeRestore := markTime()
	c.WipeMetadata()
	c.Run("restore")
	c.startFollower()
	c.WaitUntilArchived(c.directory)
	// The follower keeps running through the second restore.
	c.WipeMetadata()
	c.Run("restore")
	second := c.bucket.PutRandomObject("photo", 100)
	afterRestore := markTime()
	c.bucket.PutRandomObject("photo", 100)
	c.WaitUntilArchived(c.directory)

	chains, err := filepath.Glob(filepath.Join(c.directory, "chain-*"))
	require.NoError(t, err)
	require.Len(t, chains, 1)
	c.Run("restore", c.directory, "--recovery-key", c.recoveryKey, afterRestore)
	c.bucket.RequireObject("photo", second)
	c.Run("restore", c.directory, "--recovery-key", c.recoveryKey, beforeRestore)
	c.bucket.RequireObject("photo", first)
}
