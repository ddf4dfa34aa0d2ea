package index

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// sealedTagFixture has the one key photos/photo. tags is the tag set that a test writes into its blobs.
type sealedTagFixture struct {
	*fixture

	bucket model.BucketID
	tags   []model.Pair
}

func newSealedTagFixture(t *testing.T, bucket model.Bucket) sealedTagFixture {
	f := newFixtureWithFormat(t, 1, model.Format4)
	bucket.Name = "photos"
	return sealedTagFixture{f, f.createBucket(bucket), []model.Pair{{Name: "sealed", Value: "1"}}}
}

func (f sealedTagFixture) getObject() *model.Object {
	return f.resolveObject("photos", "photo", model.LatestVersion)
}

func (f sealedTagFixture) buildTaggedPut() indexcmd.Command {
	put := f.buildPut(f.bucket, "photo")
	put.PutObject.Object.Attributes.Tags = f.tags
	return put
}

func (f sealedTagFixture) setTags(tags []model.Pair) {
	f.requireCommit(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
		Target: indexcmd.ObjectKey{Bucket: f.bucket, Key: "photo"}, SetTags: true, Tags: tags,
	}})
}

// checkRemovalIsRecorded reads the time from which check-erased learns that a version holds a removed tag.
func (f sealedTagFixture) checkRemovalIsRecorded() error {
	object := f.getObject()
	require.Empty(f, object.Attributes.Tags)
	require.Equal(f, 1, f.countVersions(f.bucket, "photo"))
	if object.History.GetTagsReplacedAt() == 0 {
		return errors.New("TagsReplacedAt is 0 for a version whose blobs were written with a removed tag")
	}
	return nil
}

func TestRemovalOfASealedTagIsRecorded(t *testing.T) {
	t.Parallel()
	f := newSealedTagFixture(t, model.Bucket{})
	f.requireCommit(f.buildPut(f.bucket, "photo"))
	f.setTags(f.tags)
	f.requireCommit(f.buildReplacement(f.bucket, f.getObject()))
	f.setTags(nil)
	require.NoError(t, f.checkRemovalIsRecorded())
}

func TestErasureCheckFindsATagRemovedDuringAReencryption(t *testing.T) {
	t.Parallel()
	f := newSealedTagFixture(t, model.Bucket{})
	f.requireCommit(f.buildPut(f.bucket, "photo"))
	f.setTags(f.tags)
	replacement := f.buildReplacement(f.bucket, f.getObject())
	f.setTags(nil)
	f.requireCommit(replacement)
	require.NoError(t, f.checkRemovalIsRecorded())
}

func TestErasureCheckFindsATagRemovedDuringASelfCopy(t *testing.T) {
	t.Parallel()
	f := newSealedTagFixture(t, model.Bucket{})
	source := f.requireCommit(f.buildTaggedPut()).Version
	selfCopy := f.buildTaggedPut()
	selfCopy.PutObject.Source = indexcmd.SelfCopy{Version: source, KeepsTags: true}
	f.setTags(nil)
	f.requireCommit(selfCopy)
	require.NoError(t, f.checkRemovalIsRecorded())
}

func TestErasureCheckFindsAReencryptedTagRemovedByUndo(t *testing.T) {
	t.Parallel()
	f := newSealedTagFixture(t, model.Bucket{Versioning: model.VersioningEnabled})
	source := f.requireCommit(f.buildPut(f.bucket, "photo")).Version
	f.setTags(f.tags)
	f.requireCommit(f.buildReplacement(f.bucket, f.getObject()))
	undo := buildLink(f.bucket, f.bucket, source, source)
	undo.LinkVersion.Attributes = &model.Attributes{}
	f.requireCommit(undo)
	f.requireCommit(buildDelete(f.bucket, "photo", source))
	require.NoError(t, f.checkRemovalIsRecorded())
}

func TestReencryptionReleasesARemovedTag(t *testing.T) {
	t.Parallel()
	f := newSealedTagFixture(t, model.Bucket{})
	f.requireCommit(f.buildTaggedPut())
	f.setTags(nil)
	f.requireCommit(f.buildReplacement(f.bucket, f.getObject()))
	require.Zero(t, f.getObject().History.GetTagsReplacedAt())
	require.Len(t, f.query(indexquery.Query{Settings: true}).SealedTagReleaseTimes, 1)
}
