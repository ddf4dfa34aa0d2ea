package index

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Members of two releases compare checksums of all rows, so even an empty new field is a difference.
func TestFormat1StoresNoNewTableOrField(t *testing.T) {
	t.Parallel()
	const format1Tables, lastHeaderField, lastResultField = "HBKNPDSRCbdeovnutps", 16, 2
	findLastField := func(encoded []byte) int {
		var fields map[int]any
		require.NoError(t, codec.Unmarshal(encoded, &fields))
		return slices.Max(slices.Collect(maps.Keys(fields)))
	}
	f := newFixtureWithFormat(t, 1, model.Format1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	f.requireCommit(f.buildPut(bucket, "a"))
	f.passGracePeriod()
	f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{CountUsage: true}})

	require.NoError(t, f.readView(func(v *view) {
		require.LessOrEqual(t, findLastField(v.Get(rows.TableHeader.EncodePrefix())), lastHeaderField)
		for key := range v.ScanRange(nil, rows.FirstLocalTable.EncodePrefix()) {
			require.Contains(t, format1Tables, string(key[:1]))
		}
	}))
	for _, result := range f.results {
		require.LessOrEqual(t, findLastField(result), lastResultField)
	}
}
