package deletions

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/undo"
)

func TestUndoRevertsChangesOfTagsAndACL(t *testing.T) {
	c := startSmallCluster(t)
	photos, key := c.CreateVersionedBucket("photos"), "photo"
	content := photos.PutRandomObject(key, 10)
	setAttributes := func(value string, acl types.ObjectCannedACL) time.Time {
		_, err := photos.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: &photos.Name, Key: &key,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: &value}}},
		})
		require.NoError(t, err)
		_, err = photos.Client.PutObjectAcl(t.Context(),
			&s3.PutObjectAclInput{Bucket: &photos.Name, Key: &key, ACL: acl})
		require.NoError(t, err)
		return markTime()
	}
	requireAttributes := func(isPublic bool, expectedValues ...string) {
		t.Helper()
		tags, err := photos.Client.GetObjectTagging(t.Context(),
			&s3.GetObjectTaggingInput{Bucket: &photos.Name, Key: &key})
		require.NoError(t, err)
		var values []string
		for _, tag := range tags.TagSet {
			values = append(values, *tag.Value)
		}
		require.Equal(t, expectedValues, values)
		acl, err := photos.Client.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: &photos.Name, Key: &key})
		require.NoError(t, err)
		require.Equal(t, isPublic, len(acl.Grants) > 1)
		photos.RequireObject(key, content)
	}
	isBucketHolder := func() bool {
		before := markTime()
		holders := c.ListErasureHolders(before, "--versions-gone", before.Format(time.RFC3339Nano))
		return slices.Contains(holders, "bucket:photos")
	}
	untaggedAt := markTime()
	publishedAt := setAttributes("published", types.ObjectCannedACLPublicRead)
	require.False(t, isBucketHolder())
	expiredAt := setAttributes("expired", types.ObjectCannedACLPrivate)
	require.True(t, isBucketHolder(), "the index keeps the replaced tag")

	runUndo(t, c, untaggedAt, "photos", "--deletes-only")
	requireAttributes(false, "expired")
	for _, expectedCount := range []int64{1, 0} {
		require.Equal(t, expectedCount, runUndo(t, c, untaggedAt, "photos")[undo.ActionRevert])
		requireAttributes(false)
	}
	require.NoError(t, photos.DeleteObject(t.Context(), key))
	runUndo(t, c, publishedAt, "photos")
	requireAttributes(true, "published")
	runUndo(t, c, expiredAt, "photos")
	requireAttributes(false, "expired")

	var changeTimes []time.Time
	for index := range model.MaxFormerAttributesCount + 2 {
		changeTimes = append(changeTimes, setAttributes(fmt.Sprint(index), types.ObjectCannedACLPrivate))
	}
	unknownCount := 0
	for index, changedAt := range changeTimes {
		if runUndo(t, c, changedAt, "photos")[undo.ActionUnknown] > 0 {
			unknownCount++
		} else {
			requireAttributes(false, fmt.Sprint(index))
		}
	}
	require.Contains(t, []int{1, 2}, unknownCount, "two states were dropped, of which one may be the first")
}

func TestUndoRestoresContentWhoseTagsAreUnknown(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	for _, key := range []string{"deleted", "overwritten"} {
		content := photos.PutRandomObject(key, 10)
		// The history has room for only one of these states.
		var changeTimes []time.Time
		for _, letter := range []string{"a", "b", "c"} {
			var tags []types.Tag
			for index := range 10 {
				tags = append(tags, types.Tag{Key: new(fmt.Sprint(index)), Value: new(strings.Repeat(letter, 256))})
			}
			_, err := photos.Client.PutObjectTagging(t.Context(),
				&s3.PutObjectTaggingInput{Bucket: &photos.Name, Key: &key, Tagging: &types.Tagging{TagSet: tags}})
			require.NoError(t, err)
			changeTimes = append(changeTimes, markTime())
		}
		var output strings.Builder
		for _, target := range changeTimes[:2] {
			if key == "deleted" {
				require.NoError(t, photos.DeleteObject(t.Context(), key))
			} else {
				photos.PutRandomObject(key, 20)
			}
			printed, hasSucceeded := runUndoCommand(t, c, target, "photos/"+key)
			require.NotEqual(t, strings.Contains(printed, "unknown-attributes"), hasSucceeded)
			output.WriteString(printed)
			photos.RequireObject(key, content)
		}
		require.Contains(t, output.String(), "unknown-attributes\tphotos/"+key)
	}
}
