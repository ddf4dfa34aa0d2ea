package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Between two pages, a delete promotes a version of the key "a" and a PUT demotes one of the key "b".
func TestManifestWalkVisitsEachMovedVersionOnce(t *testing.T) {
	t.Parallel()
	for changeAfterPage := range 5 {
		f := newFixture(t, 1)
		f.createBucket(model.Bucket{Name: "empty"})
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
		putVersion := func(key string) model.VersionID { return f.requireCommit(f.buildPut(bucket, key)).Version }
		expected := []model.VersionID{putVersion("a"), putVersion("b"), putVersion("b"), putVersion("c")}
		deleted := putVersion("a")
		unversioned := f.createBucket(model.Bucket{Name: "unversioned"})
		f.requireCommit(f.buildPut(unversioned, "a"))
		expected = append(expected, f.resolveObject("unversioned", "a", model.LatestVersion).Version)

		var visited []model.VersionID
		query := indexquery.ManifestsQuery{Limit: 1}
		for pageIndex := 0; pageIndex == 0 || query.Cursor != nil; pageIndex++ {
			page := f.query(indexquery.Query{Manifests: &query}).Manifests
			for _, manifest := range page.Manifests {
				if manifest.Version != deleted {
					visited = append(visited, manifest.Version)
				}
			}
			if query.Cursor = page.Next; pageIndex == changeAfterPage {
				f.requireCommit(buildDelete(bucket, "a", deleted))
				added := putVersion("b")
				if changeAfterPage < 2 {
					expected = append(expected, added)
				}
			}
		}
		require.ElementsMatch(t, expected, visited, "change after page %d", changeAfterPage)
	}
}
