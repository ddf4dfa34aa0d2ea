package deletions

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/undo"
	"photostore/test/harness"
)

func startSmallCluster(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16,
	})
}

func TestRemovedVersionsAreNotOverlooked(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	photos.PutRandomObject("photo", 10)
	marker, err := photos.Client.DeleteObject(t.Context(),
		&s3.DeleteObjectInput{Bucket: &photos.Name, Key: new("photo")})
	require.NoError(t, err)
	deletedAt := markTime()
	current := photos.PutRandomObject("photo", 10)
	removeVersions(t, photos, marker.VersionId)

	gone := "--versions-gone=" + markTime().Format(time.RFC3339Nano)
	require.Contains(t, c.ListErasureHolders(deletedAt, gone), "bucket:photos")
	require.EqualValues(t, 1, runUndo(t, c, deletedAt, "photos", "--dry-run")[undo.ActionHide])
	photos.RequireObject("photo", current)

	for _, version := range harness.ListVersions(t, photos) {
		removeVersions(t, photos, version.VersionId)
	}
	_, err = photos.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &photos.Name})
	require.NoError(t, err)
	require.Contains(t, c.ListErasureHolders(deletedAt), "bucket:")
	require.NotContains(t, c.ListErasureHolders(deletedAt, "--versions-gone=0s"), "bucket:")
}

func removeVersions(t *testing.T, bucket *harness.Bucket, ids ...*string) {
	for _, id := range ids {
		_, err := bucket.Client.DeleteObject(t.Context(),
			&s3.DeleteObjectInput{Bucket: &bucket.Name, Key: new("photo"), VersionId: id})
		require.NoError(t, err)
	}
}

func TestUndoNamesAKeyWhoseCurrentVersionWasRemoved(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	photos.PutRandomObject("photo", 10)
	photos.PutRandomObject("photo", 10)
	target := markTime()
	removeVersions(t, photos, harness.ListVersions(t, photos)[0].VersionId)
	expected := photos.PutRandomObject("photo", 10)
	require.EqualValues(t, 1, runUndo(t, c, target, "photos")[undo.ActionLost])
	photos.RequireObject("photo", expected)
}

func TestUndoNamesAKeyWhoseWholeHistoryWasRemoved(t *testing.T) {
	c := startSmallCluster(t)
	for name, scenario := range map[string]struct{ addsMarker, uploadsFirst bool }{
		"removed-after-upload":   {addsMarker: true, uploadsFirst: true},
		"removed-before-upload":  {addsMarker: true},
		"removed-without-marker": {},
	} {
		photos := c.CreateVersionedBucket(name)
		photos.PutRandomObject("photo", 10)
		removed := []*string{harness.ListVersions(t, photos)[0].VersionId}
		target := markTime()
		if scenario.addsMarker {
			marker, err := photos.Client.DeleteObject(t.Context(),
				&s3.DeleteObjectInput{Bucket: &photos.Name, Key: new("photo")})
			require.NoError(t, err)
			removed = append(removed, marker.VersionId)
		}
		if !scenario.uploadsFirst {
			removeVersions(t, photos, removed...)
		}
		beforeUpload := markTime()
		expected := photos.PutRandomObject("photo", 10)
		if scenario.uploadsFirst {
			removeVersions(t, photos, removed...)
		}
		photos.PutRandomObject("other", 10)
		counts := runUndo(t, c, target, name)
		require.EqualValues(t, 1, counts[undo.ActionLost], name)
		require.EqualValues(t, 1, counts[undo.ActionHide], name)
		photos.RequireObject("photo", expected)
		require.EqualValues(t, 1, runUndo(t, c, beforeUpload, name)[undo.ActionHide], name)
	}
}

func TestUndoHidesNoKeyForATimeBeforeVersioning(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateBucket("photos")
	photos.PutRandomObject("photo", 10)
	target := markTime()
	expected := photos.PutRandomObject("photo", 10)
	_, err := photos.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket:                  &photos.Name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, runUndo(t, c, target, "photos")[undo.ActionUnknown])
	photos.RequireObject("photo", expected)
}

func TestUndoNamesAKeyThatBecomesPrivate(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	_, err := photos.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &photos.Name, Key: new("photo"), Body: strings.NewReader("photo"), ACL: types.ObjectCannedACLPublicRead,
	})
	require.NoError(t, err)
	_, err = photos.Client.PutPublicAccessBlock(t.Context(), &s3.PutPublicAccessBlockInput{
		Bucket:                         &photos.Name,
		PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{BlockPublicAcls: new(true)},
	})
	require.NoError(t, err)
	target := markTime().Format(time.RFC3339Nano)
	require.NoError(t, photos.DeleteObject(t.Context(), "photo"))
	require.Contains(t, c.Run("undo", "photos", "--to", target), "private\tphotos/photo\n")
	c.Run("undo", "photos", "--to", target)
	require.Len(t, harness.ListVersions(t, photos), 2)
}

func TestUndoSkipsAKeyWhoseACLChangesMeanwhile(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	photos.PutRandomObject("photo", 10)
	target := markTime()
	expected := photos.PutRandomObject("photo", 10)
	index := &faultyIndex{Client: c.ConnectMetadata(), beforeCommit: func(int) {
		_, err := photos.Client.PutObjectAcl(t.Context(),
			&s3.PutObjectAclInput{Bucket: &photos.Name, Key: new("photo"), ACL: types.ObjectCannedACLPrivate})
		require.NoError(t, err)
	}}
	report, err := undo.Run(t.Context(), index, undo.Options{
		Bucket: photos.Name, Time: target, OnKey: func(string, undo.Action) {}, OnProgress: func(*undo.Report) {},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, report.ActionCounts[undo.ActionSkip])
	photos.RequireObject("photo", expected)
}

func TestRerunOfAnUndoIsReversedWhole(t *testing.T) {
	c := startSmallCluster(t)
	photos, target := c.CreateVersionedBucket("photos"), markTime()
	keys := []string{"a/photo", "b/photo"}
	for _, key := range keys {
		photos.PutRandomObject(key, 10)
	}
	expected := readContents(t, photos, keys)
	markTime()
	runUndo(t, c, target, "photos/a/") // This is the state after an interruption.
	markTime()
	var report struct {
		ReversalTime time.Time `json:"reverse_with"`
	}
	output := c.Run("undo", "photos", "--json", "--to", target.Format(time.RFC3339Nano))
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Empty(t, readContents(t, photos, keys))
	runUndo(t, c, report.ReversalTime, "photos")
	require.Equal(t, expected, readContents(t, photos, keys))
}

func TestUndoFailsAndNamesEachKeyWhoseVersionsWereAllRemoved(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	photos.PutRandomObject("photo", 10)
	removed := harness.ListVersions(t, photos)[0].VersionId
	expected := photos.PutRandomObject("recoverable", 10)
	target := markTime()
	removeVersions(t, photos, removed)
	require.NoError(t, photos.DeleteObject(t.Context(), "recoverable"))
	for _, flag := range []string{"--dry-run", "--deletes-only"} {
		output, hasSucceeded := runUndoCommand(t, c, target, "photos", flag)
		require.Contains(t, output, "lost\tphotos/photo\n")
		require.False(t, hasSucceeded)
	}
	photos.RequireObject("recoverable", expected)
	c.Run("undo", "photos/recoverable", "--to", target.Format(time.RFC3339Nano))
}
