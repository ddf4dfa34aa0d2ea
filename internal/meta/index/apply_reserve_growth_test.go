package index

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// measureRowBytes returns the size of all keys and values.
func (f *fixture) measureRowBytes() (byteCount int) {
	f.readRawCheckpoint(func(database *pebble.DB) {
		iterator, err := database.NewIter(nil)
		require.NoError(f, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			byteCount += len(iterator.Key()) + len(iterator.Value())
		}
		require.NoError(f, iterator.Close())
	})
	return byteCount
}

func TestKnownBugDeletesGrowAFullIndex(t *testing.T) {
	t.Parallel()
	const deleteCount = 10_000
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.setIndexFull(true)
	initialBytes := f.measureRowBytes()
	f.commitMany(deleteCount, func(number int) indexcmd.Command {
		return buildDelete(bucket, formatKey(number), model.LatestVersion)
	})
	var violation error
	if addedBytes := f.measureRowBytes() - initialBytes; addedBytes > deleteCount {
		violation = fmt.Errorf("%d deletes of absent keys add %d bytes to a full index", deleteCount, addedBytes)
	}
	knownbug.ExpectFailure(t, violation)
}
