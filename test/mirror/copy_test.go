package mirror

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// putVariedObjects stores every kind of content, attribute and key under prefix.
func putVariedObjects(t *testing.T, bucket *harness.Bucket, prefix string) {
	bucket.PutRandomObject(prefix+"empty", 0)
	bucket.PutRandomObject(prefix+"large", 9<<20)
	bucket.PutRandomObject(prefix+"järvi 1+1=2%&?#.jpg", 10)
	_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: new(prefix + "described"), Body: strings.NewReader("hello"),
		ACL: types.ObjectCannedACLPublicRead, Tagging: new("album=lake%20view&sum=1%2B1"),
		Metadata: map[string]string{"camera": "a,b", "lens": "50 mm"}, Expires: new(time.Unix(2e9, 0)),
		ContentType: new("image/png"), CacheControl: new("max-age=60"), ContentEncoding: new("br"),
		ContentDisposition: new(`inline; filename="a b.png"`), ContentLanguage: new("fi"),
	})
	require.NoError(t, err)

	key, parts := new(prefix+"multipart"), &types.CompletedMultipartUpload{}
	upload, err := bucket.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &bucket.Name, Key: key, ContentType: new("video/mp4")})
	require.NoError(t, err)
	for index, size := range []int{5<<20 + 1, 7} {
		number := new(int32(3 * (index + 1)))
		part, err := bucket.Client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: &bucket.Name, Key: key, UploadId: upload.UploadId, PartNumber: number,
			Body: bytes.NewReader(bytes.Repeat([]byte{byte(index)}, size)),
		})
		require.NoError(t, err)
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	_, err = bucket.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &bucket.Name, Key: key, UploadId: upload.UploadId, MultipartUpload: parts,
	})
	require.NoError(t, err)
}

// changeAttributes swaps the ACLs and the tags of two objects of putVariedObjects.
func changeAttributes(t *testing.T, bucket *harness.Bucket, prefix string) {
	for key, acl := range map[string]types.ObjectCannedACL{"described": "private", "large": "public-read"} {
		_, err := bucket.Client.PutObjectAcl(t.Context(),
			&s3.PutObjectAclInput{Bucket: &bucket.Name, Key: new(prefix + key), ACL: acl})
		require.NoError(t, err)
	}
	for key, tags := range map[string][]types.Tag{"described": {}, "large": {{Key: new("a"), Value: new("b")}}} {
		_, err := bucket.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: &bucket.Name, Key: new(prefix + key), Tagging: &types.Tagging{TagSet: tags},
		})
		require.NoError(t, err)
	}
}

func testFirstCopyAndChanges(t *testing.T, s *sites) *harness.Bucket {
	bucket := s.source.CreateVersionedBucket("photos")
	putVariedObjects(t, bucket, "old/")
	s.startMirror("photos")
	s.requireConvergence("photos")

	putVariedObjects(t, bucket, "new/")
	changeAttributes(t, bucket, "old/")
	require.NoError(t, bucket.DeleteObject(t.Context(), "old/empty"))
	bucket.PutRandomObject("old/multipart", 100)
	s.requireConvergence("photos")
	return bucket
}

// The second half follows "Fail over" in docs/mirror.md.
func TestFirstCopyChangesAndFailover(t *testing.T) {
	s, second := startSites(t, smallCluster)
	var key map[string]any
	require.NoError(t, json.Unmarshal([]byte(second.Run("key", "create", "--owner", "photos", "--json")), &key))
	s.credentials = aws.Credentials{
		AccessKeyID: key["access_key_id"].(string), SecretAccessKey: key["secret_access_key"].(string),
	}
	bucket := testFirstCopyAndChanges(t, s)
	require.Contains(t, s.source.Run("status"), "second to "+s.endpoint)

	second.Run("key", "revoke", s.credentials.AccessKeyID)
	bucket.PutRandomObject("edited", 100)
	bucket.PutRandomObject("unsent", 100)
	promoted := second.OpenBucket("photos", "gateway-1")
	edited := promoted.PutRandomObject("edited", 100)
	promoted.PutRandomObject("after", 100)
	s.source.WaitForStatus(func(status *statusapi.Status) error {
		if mirror := status.Mirrors[0]; !strings.Contains(mirror.LastError, "InvalidAccessKeyId") {
			return fmt.Errorf("the mirror is %+v", mirror)
		}
		return nil
	})
	s.killMirror()
	s.source.Run("mirror", "forget", "second")
	require.Empty(t, s.source.GetStatus().Mirrors)

	back := connectSites(t, second, bucket.Client)
	back.startMirror("photos")
	back.requireHeldChanges(`"replace","bucket":"photos","key":"edited"`, `"delete","bucket":"photos","key":"unsent"`)
	back.source.Run("mirror", "accept", "--dir", back.directory)
	back.requireConvergence("photos")
	bucket.RequireObject("edited", edited)
}

func TestMirrorCannotHideAnotherCopy(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	s.source.CreateBucket("photos").PutRandomObject("photo", 100)
	s.source.CreateBucket("videos")
	s.startMirror("photos", "videos")
	s.requireConvergence("photos")
	s.killMirror()
	requireRefusal := func(expected string, arguments ...string) {
		command := s.newMirrorCommand(arguments...)
		timeout := time.AfterFunc(harness.Timeout, func() { _ = command.Process.Kill() })
		defer timeout.Stop()
		require.Contains(t, harness.RunCommand(t, command).Stderr, expected)
	}
	requireRefusal("also copies photos=photos", "videos")
	requireRefusal("belongs to the mirror from "+s.directory, "photos=copy", "--dir", t.TempDir())

	s.source.Run("mirror", "forget", "second")
	s.startMirror("videos")
	s.source.WaitForMirror(harness.IsMirrorComplete)
}

func TestBucketSettingThatHidesObjectsHidesTheirCopies(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket := s.source.CreateBucket("photos")
	putVariedObjects(t, bucket, "")
	s.startMirror("photos")
	s.requireConvergence("photos")
	_, err := bucket.Client.PutPublicAccessBlock(t.Context(), &s3.PutPublicAccessBlockInput{
		Bucket:                         &bucket.Name,
		PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{IgnorePublicAcls: new(true)},
	})
	require.NoError(t, err)
	s.requireConvergence("photos")
	described, exists := s.describeBucket(s.destination, "photos")["described"]
	require.True(t, exists)
	require.False(t, described.IsPublic)
}

func TestDeleteIsDelayedAcrossARestart(t *testing.T) {
	const delay = 4 * time.Second
	s, second := startSites(t, smallCluster)
	bucket, mirrored := s.source.CreateBucket("photos"), second.OpenBucket("photos", "gateway-1")
	bucket.PutRandomObject("deleted", 100)
	bucket.PutRandomObject("returned", 100)
	s.startMirror("photos", "--delete-delay", delay.String())
	s.requireConvergence("photos")

	deletedAt := time.Now()
	harness.DeleteKeys(t, bucket, []string{"deleted", "returned"})
	s.source.WaitForMirror(func(statusapi.MirrorStatus) bool { return true })
	s.killMirror()
	bucket.PutRandomObject("returned", 100)
	s.startMirror("photos", "--delete-delay", delay.String())
	waitUntilAbsent(t, mirrored, "deleted")
	require.Greater(t, time.Since(deletedAt), delay)
	s.requireConvergence("photos")
}

func waitUntilAbsent(t *testing.T, bucket *harness.Bucket, key string) {
	harness.WaitUntil(t, func() error {
		if _, err := bucket.GetObject(t.Context(), key); harness.GetErrorCode(err) != "NoSuchKey" {
			return fmt.Errorf("the GET of %s has the error code %q", key, harness.GetErrorCode(err))
		}
		return nil
	})
}

func TestWrongConfigurationIsRefusedByName(t *testing.T) {
	t.Parallel()
	source := harness.StartCluster(t, smallCluster)
	s := connectSites(t, source, source.CreateBucket("photos").Client)
	requireRefusal := func(expected string, arguments ...string) {
		result := harness.RunCommand(t, s.newMirrorCommand(arguments...))
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, expected)
	}
	requireRefusal(`no bucket "missing"`, "missing")
	requireRefusal("the source bucket itself", "photos")
	requireRefusal("repeats", "photos=copy", "videos=copy")
	requireRefusal("without credentials or a path", "photos", "--to", s.endpoint+"/copy")
	s.credentials.SecretAccessKey = "wrong"
	requireRefusal("SignatureDoesNotMatch", "photos=copy")
	require.Contains(t, source.TryRun("mirror", "accept", "--dir", s.directory).Stderr, "holds changes back")
}

func TestCheckErasedCoversTheMirror(t *testing.T) {
	const key = "Qz7kX2wVb9Lm4RtY"
	s, second := startSites(t, smallCluster)
	bucket := s.source.CreateBucket("photos")
	bucket.PutRandomObject(key, 100)
	s.startMirror("photos")
	s.requireConvergence("photos")
	s.killMirror()
	require.NoError(t, bucket.DeleteObject(t.Context(), key))
	deletedAt := time.Now()
	require.Contains(t, s.source.ListErasureHolders(deletedAt, "--checked-destinations"), "mirror:second")

	s.startMirror("photos")
	harness.WaitUntil(t, func() error {
		if holders := s.source.ListErasureHolders(deletedAt); !slices.Contains(holders, "destination:"+s.endpoint) {
			return fmt.Errorf("the holders are %q", holders)
		}
		return nil
	})
	_, err := second.OpenBucket("photos", "gateway-1").GetObject(t.Context(), key)
	require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err))
	require.Empty(t, harness.ListFilesContaining(t, key, s.directory))
	require.NotContains(t, s.source.ListErasureHolders(deletedAt, "--checked-destinations"), "destination:"+s.endpoint)
}
