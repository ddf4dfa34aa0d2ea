package index

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/model"
)

// A member that is cut off applies nothing, so only the pass itself can replace the view that pins the old tables.
func TestErasureWithoutFurtherEntriesLeavesNoReplacedTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "secret"))
	require.NoError(t, f.database.Flush())
	f.requireCommit(buildDelete(bucket, "secret", model.LatestVersion))
	listFiles := func() []string {
		names, err := f.config.FS.List(f.config.FS.PathJoin(f.config.Directory, f.GetDatabaseName()))
		require.NoError(t, err)
		return names
	}
	oldNames := listFiles()
	for cursor, err := (pebblewipe.Cursor{}), error(nil); !cursor.IsDone; {
		cursor, err = f.EraseDeletedRows(t.Context(), cursor)
		require.NoError(t, err)
	}
	require.Contains(t, strings.Join(oldNames, " "), ".sst")
	for _, name := range listFiles() {
		if strings.HasSuffix(name, ".sst") {
			require.NotContains(t, oldNames, name)
		}
	}
}
