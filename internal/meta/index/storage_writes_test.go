package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestInterruptedApplyLeavesTheStateOfItsLastSegment(t *testing.T) {
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	for range 5 {
		f.commitMany(20, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	}
	unsupported := model.Proposal{Data: codec.Marshal(indexcmd.Batch{Version: int(model.NewestFormat) + 1})}
	for segmentEnd := range len(f.log) - 1 {
		fs := vfs.NewMem()
		replica := openTestIndex(t, fs)
		proposals := append(f.log[:segmentEnd+2:segmentEnd+2], unsupported, unsupported)
		position := model.AppliedPosition{Index: proposals[segmentEnd].Index}
		proposals[segmentEnd].Position = &position
		proposals[segmentEnd+2].Position = &model.AppliedPosition{Index: position.Index + 2}
		_, err := replica.Apply(proposals, model.AppliedPosition{Index: position.Index + 3})
		require.ErrorContains(t, err, "upgrade this member")
		require.Zero(t, replica.GetPosition())
		require.NoError(t, replica.Close())

		replica = openTestIndex(t, fs)
		require.Equal(t, position, replica.GetPosition())
		require.NoError(t, replica.Audit())
		results, err := replica.Apply(f.log[segmentEnd+1:], f.GetPosition())
		require.NoError(t, err)
		require.Equal(t, f.results[segmentEnd+1:], results)
		require.Equal(t, computeTestChecksum(t, f.Index), computeTestChecksum(t, replica))
	}
}

func TestRangeDeletionKeepsItsOrderAmongWrites(t *testing.T) {
	f := newFixture(t, 1)
	listNumbers := func(rows *rowReader) (numbers []uint64) {
		for key := range rows.scanPrefix(tableDeletion.encodePrefix()) {
			numbers = append(numbers, decodeNumber(key))
		}
		return numbers
	}
	expected := []uint64{1, 3, 4}
	require.NoError(t, f.runTransaction(f.GetPosition(), func(transaction *transaction) {
		for _, number := range []uint64{4, 3, 2, 1} {
			transaction.setRow(tableDeletion.encodeNumber(number), nil)
		}
		transaction.deleteRange(tableDeletion.encodeNumber(2), tableDeletion.encodeNumber(4))
		transaction.setRow(tableDeletion.encodeNumber(3), nil)
		require.Equal(t, expected, listNumbers(&transaction.rowReader))
	}))
	require.NoError(t, f.readView(func(v *view) { require.Equal(t, expected, listNumbers(&v.rowReader)) }))
}

func TestApplyIgnoresAPrefetchedBatchOfAnotherLog(t *testing.T) {
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	forked := codec.Marshal(f.buildBatch(f.buildPut(bucket, "forked")))
	f.Prefetch([]model.Proposal{{Index: f.GetPosition().Index + 1, Data: forked}})
	f.requireCommit(f.buildPut(bucket, "committed"))
	require.Nil(t, f.resolveObject("photos", "forked", model.LatestVersion))
	require.NotNil(t, f.resolveObject("photos", "committed", model.LatestVersion))
	require.Empty(t, f.prefetchedBatches.byIndex)
}
