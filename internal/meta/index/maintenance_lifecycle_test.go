package index

import (
	"testing"

	"github.com/stretchr/testify/require"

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
