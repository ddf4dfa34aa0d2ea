package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
	"photostore/test/knownbug"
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

// Below format 4, a member of release 0.3.0 may serve any page, so each cursor must be the key of the next row.
func TestManifestWalkBegunBelowFormat4UsesRowKeyCursors(t *testing.T) {
	t.Parallel()
	for upgradeAfterPage := range 4 {
		f := newFixtureWithFormat(t, 1, model.Format3)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
		putVersion := func(key string) model.VersionID { return f.requireCommit(f.buildPut(bucket, key)).Version }
		noncurrent := []model.VersionID{putVersion("a"), putVersion("b")}
		expected := append([]model.VersionID{putVersion("a"), putVersion("b")}, noncurrent...)
		expectedTables := []rows.Table{rows.TableCurrent, rows.TableCurrent, rows.TableHistory, rows.TableHistory}

		query := indexquery.ManifestsQuery{Limit: 1}
		for pageIndex, version := range expected {
			page := f.query(indexquery.Query{Manifests: &query}).Manifests
			require.Len(t, page.Manifests, 1)
			require.Equal(t, version, page.Manifests[0].Version, "upgrade after page %d", upgradeAfterPage)
			if pageIndex > 0 {
				require.Equal(t, expectedTables[pageIndex], rows.Table(query.Cursor[0]))
				require.Equal(t, page.Manifests[0].Key, rows.DecodeObjectKey(query.Cursor).Key)
			}
			if query.Cursor = page.Next; pageIndex == upgradeAfterPage {
				f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format4})
			}
		}
		require.Empty(t, query.Cursor)
	}
}

func TestKnownBugManifestWalkBelowFormat4MissesAPromotedVersion(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format3)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	putVersion := func(key string) model.VersionID { return f.requireCommit(f.buildPut(bucket, key)).Version }
	promoted, deleted := putVersion("a"), putVersion("a")

	cursor := f.query(indexquery.Query{Manifests: &indexquery.ManifestsQuery{Limit: 1}}).Manifests.Next
	require.NotEmpty(t, cursor)
	f.requireCommit(buildDelete(bucket, "a", deleted))
	page := f.query(indexquery.Query{Manifests: &indexquery.ManifestsQuery{Cursor: cursor, Limit: 1}}).Manifests

	var violation error
	if len(page.Manifests) == 0 {
		violation = fmt.Errorf("the walk missed version %d, which became current between two pages", promoted)
	}
	knownbug.ExpectFailure(t, violation)
}
