package index

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// measureRowBytes returns the size of all keys and values, except for the slots, whose number is fixed.
func (f *fixture) measureRowBytes() (byteCount int) {
	require.NoError(f, f.readView(func(v *view) {
		for key, value := range v.ScanRange([]byte{0}, []byte{0xff}) {
			if !bytes.HasPrefix(key, rows.TableChange.EncodePrefix()) {
				byteCount += len(key) + len(value)
			}
		}
	}))
	return byteCount
}

func TestDeletesOfAbsentKeysStopGrowingAFullIndex(t *testing.T) {
	t.Parallel()
	const deleteCount = 10_000
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	versioned := f.createBucket(model.Bucket{Name: "versioned", Versioning: model.VersioningEnabled})
	f.setIndexFull(true)
	deleteKeys := func(first int) {
		f.commitMany(deleteCount, func(number int) indexcmd.Command {
			return buildDelete(bucket, formatKey(first+number), model.LatestVersion)
		})
	}
	// Markers take all but 100 KB of the shared budget. The first deletes take the rest.
	f.commitMany(3700, func(number int) indexcmd.Command {
		return buildDelete(versioned, fmt.Sprintf("%01000d", number), model.LatestVersion)
	})
	deleteKeys(deleteCount)
	initialBytes, knownIndex := f.measureRowBytes(), f.GetState().Index
	deleteKeys(0)
	require.Less(t, f.measureRowBytes()-initialBytes, deleteCount)

	f.setIndexFull(false)
	for range 3 {
		latePut := f.commitKnowing(knownIndex, f.buildPut(bucket, formatKey(1)))
		require.Equal(t, model.CodeConflict, getCode(latePut.Error))
		f.advanceTime(testGrace, time.Second)
	}
	f.requireCommit(f.buildPut(bucket, formatKey(1)))
}
