package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestDeleteMarkersDoNotCountAsRetainedVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Versioning: model.VersioningEnabled,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, NoncurrentDays: 1, NewerNoncurrentVersions: 2}},
	})
	var versions []model.VersionID
	for range 3 {
		versions = append(versions, f.requireCommit(f.buildPut(bucket, "a")).Version)
		for range 3 {
			f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))
		}
	}
	f.advanceTime(6*day, day)
	for index, version := range versions {
		require.Equal(t, index > 0, f.resolveObject("photos", "a", version) != nil, "version %d", index)
	}
}

func TestFormerTagsExpireLikeNoncurrentVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Versioning: model.VersioningEnabled,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, NoncurrentDays: 5}},
	})
	f.requireCommit(f.buildPut(bucket, "a"))
	for _, value := range []string{"first", "second"} {
		f.requireCommit(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: indexcmd.ObjectKey{Bucket: bucket, Key: "a"}, SetTags: true,
			Tags: []model.Pair{{Name: "state", Value: value}},
		}})
		f.advanceTime(4*day, day)
	}
	object := f.resolveObject("photos", "a", model.LatestVersion)
	require.Len(t, object.History.Former, 1)
	require.Equal(t, "first", object.History.Former[0].Tags[0].Value)
	f.advanceTime(4*day, day)
	object = f.resolveObject("photos", "a", model.LatestVersion)
	require.Empty(t, object.History.Former)
	require.Equal(t, "second", object.Attributes.Tags[0].Value)
}
