package index

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestListingRemovesTheTombstonesThatItMeets(t *testing.T) {
	// All rows fit into the memtables, where Pebble's own compactions do not see the tombstones.
	index, err := Open(Config{Directory: "/index", FS: vfs.NewMem(), CacheBytes: DefaultCacheBytes})
	require.NoError(t, err)
	defer index.Close()
	f := initializeFixture(t, index, 1, testPartitionCount, model.NewestFormat)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(maxStepsPerSpan+2, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	f.commitMany(maxStepsPerSpan+1, func(i int) indexcmd.Command { return buildDelete(bucket, formatKey(i), model.LatestVersion) })
	countSteps := func() (stepCount int) {
		f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}}) // A new view sees the new files.
		require.NoError(t, f.readView(func(v *view) {
			cursor := v.openTableCursor(tableCurrent, bucket, "")
			defer cursor.close()
			cursor.seekKey("")
			require.Equal(t, formatKey(maxStepsPerSpan+1), cursor.getKey())
			stepCount = cursor.iterator.Stats().ForwardStepCount[pebble.InternalIterCall]
		}))
		return stepCount
	}
	require.Greater(t, countSteps(), maxStepsPerSpan)
	require.Eventually(t, func() bool { return countSteps() < model.MaxListCount }, time.Minute, 10*time.Millisecond)
}
