package mirror

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestHiddenVersionLeavesNoPublicCopy(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket := s.source.CreateVersionedBucket("photos")
	putPublicObject := func(key string) *string {
		output, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &bucket.Name, Key: &key, Body: strings.NewReader("hello"), ACL: types.ObjectCannedACLPublicRead,
		})
		require.NoError(t, err)
		return output.VersionId
	}
	s.startMirror("photos")
	versions := map[string]*string{}
	for _, key := range []string{"current", "noncurrent", "destroyed"} {
		versions[key] = putPublicObject(key)
	}
	s.requireConvergence("photos")
	bucket.PutRandomObject("noncurrent", 10)
	s.requireConvergence("photos")

	for _, key := range []string{"current", "noncurrent"} {
		_, err := bucket.Client.PutObjectAcl(t.Context(), &s3.PutObjectAclInput{
			Bucket: &bucket.Name, Key: &key, VersionId: versions[key], ACL: types.ObjectCannedACLPrivate,
		})
		require.NoError(t, err)
	}
	_, err := bucket.Client.DeleteObject(t.Context(),
		&s3.DeleteObjectInput{Bucket: &bucket.Name, Key: new("destroyed"), VersionId: versions["destroyed"]})
	require.NoError(t, err)
	s.requireConvergence("photos")

	copies, err := s.destination.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(copies.Versions), 4)
	for _, copied := range copies.Versions {
		acl, err := s.destination.GetObjectAcl(t.Context(),
			&s3.GetObjectAclInput{Bucket: &bucket.Name, Key: copied.Key, VersionId: copied.VersionId})
		require.NoError(t, err)
		require.Len(t, acl.Grants, 1, "a version of %s has a grant beside its owner's", *copied.Key)
	}
}

func TestOverwriteLeavesNoPublicCopy(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket := s.source.CreateBucket("photos")
	overwritePhoto := func(body string) {
		_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &bucket.Name, Key: new("photo"), Body: strings.NewReader(body),
			ACL: types.ObjectCannedACLPublicRead,
		})
		require.NoError(t, err)
		s.requireConvergence("photos")
	}
	s.startMirror("photos")
	overwritePhoto("before versioning")
	_, err := s.destination.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket:                  &bucket.Name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	overwritePhoto("second")
	overwritePhoto("third")

	copies, err := s.destination.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(copies.Versions), 3)
	for _, copied := range copies.Versions {
		acl, err := s.destination.GetObjectAcl(t.Context(),
			&s3.GetObjectAclInput{Bucket: &bucket.Name, Key: copied.Key, VersionId: copied.VersionId})
		require.NoError(t, err)
		require.Equal(t, *copied.IsLatest, len(acl.Grants) > 1, "version %s", *copied.VersionId)
	}
}

func TestDelayedCopyUnderAPublicPolicyWaitsInAnUpload(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket, ctx := s.source.CreateBucket("photos"), t.Context()
	bodies := map[string]string{"a b+c": "content", "a b+c/longer": "other", "empty": "", "returned": "first"}
	putObject := func(key, body string) {
		_, err := bucket.Client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &bucket.Name, Key: &key, Body: strings.NewReader(body), ContentType: new("image/jpeg"),
			Tagging: new("album=summer"),
		})
		require.NoError(t, err)
	}
	listUploads := func() map[string]*string {
		page, err := s.destination.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &bucket.Name})
		require.NoError(t, err)
		uploadIDs := map[string]*string{}
		for _, upload := range page.Uploads {
			uploadIDs[*upload.Key] = upload.UploadId
		}
		return uploadIDs
	}
	for key, body := range bodies {
		putObject(key, body)
	}
	s.startMirror("photos", "--delete-delay=24h")
	s.requireConvergence("photos")
	_, err := s.destination.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: &bucket.Name, Policy: new(
		`{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
			"Resource": "arn:aws:s3:::photos/*"}]}`)})
	require.NoError(t, err)
	for key := range bodies {
		_, err := bucket.Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket.Name, Key: &key})
		require.NoError(t, err)
	}
	s.source.WaitForMirror(func(mirror statusapi.MirrorStatus) bool {
		return mirror.DelayedCount == int64(len(bodies)) && mirror.FailedCount == 0
	})
	require.Empty(t, s.describeBucket(s.destination, "photos"))
	require.Len(t, listUploads(), len(bodies))

	key, uploadID := "a b+c", listUploads()["a b+c"]
	parts, err := s.destination.ListParts(ctx, &s3.ListPartsInput{Bucket: &bucket.Name, Key: &key, UploadId: uploadID})
	require.NoError(t, err)
	_, err = s.destination.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &bucket.Name, Key: &key, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: parts.Parts[0].ETag}},
		},
	})
	require.NoError(t, err)
	recovered, err := s.destination.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket.Name, Key: &key})
	require.NoError(t, err)
	defer recovered.Body.Close()
	body, err := io.ReadAll(recovered.Body)
	require.NoError(t, err)
	require.Equal(t, []any{"content", "image/jpeg", int32(1)},
		[]any{string(body), *recovered.ContentType, *recovered.TagCount})

	putObject("returned", "second")
	s.killMirror()
	s.startMirror("photos")
	s.requireConvergence("photos")
	require.Empty(t, listUploads())
}

func TestTakedownPolicyAtTheDestinationBlocksNoChange(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket := s.source.CreateVersionedBucket("photos")
	keys := []string{"deleted", "reinstated"}
	for _, key := range keys {
		bucket.PutRandomObject(key, 400_000)
		_, err := bucket.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: &bucket.Name, Key: &key,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: new("removed")}}},
		})
		require.NoError(t, err)
	}
	s.startMirror("photos", "--delete-delay=1s")
	s.requireConvergence("photos")
	_, err := s.destination.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{
		Bucket: &bucket.Name, Policy: new(`{"Statement": {"Effect": "Deny", "Principal": "*",
			"Action": ["s3:GetObject", "s3:GetObjectVersion"], "Resource": "arn:aws:s3:::photos/*",
			"Condition": {"StringEquals": {"s3:ExistingObjectTag/state": "removed"}}}}`),
	})
	require.NoError(t, err)

	_, err = bucket.Client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket.Name, Key: &keys[0]})
	require.NoError(t, err)
	_, err = bucket.Client.DeleteObjectTagging(t.Context(),
		&s3.DeleteObjectTaggingInput{Bucket: &bucket.Name, Key: &keys[1]})
	require.NoError(t, err)
	harness.WaitUntil(t, func() error {
		copies, err := harness.DescribeBucket(t.Context(), s.destination, bucket.Name)
		if err == nil && len(copies) != 1 {
			return errors.New("the destination still has the deleted object")
		}
		return err
	})
	s.requireConvergence("photos")
}
