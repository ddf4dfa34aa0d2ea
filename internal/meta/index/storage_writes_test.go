package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestFailedApplyStoresNothing(t *testing.T) {
	f := newFixture(t, 1)
	f.requireCommit(f.buildPut(f.createBucket(model.Bucket{Name: "photos"}), "a"))
	unsupported := model.Proposal{Data: codec.Marshal(indexcmd.Batch{Version: int(model.NewestFormat) + 1})}
	fs := vfs.NewMem()
	replica := openTestIndex(t, fs)
	_, err := replica.Apply(append(f.log, unsupported), model.AppliedPosition{Index: f.GetPosition().Index + 1})
	require.ErrorContains(t, err, "upgrade this member")
	require.NoError(t, replica.Close())

	replica = openTestIndex(t, fs)
	require.Zero(t, replica.GetPosition())
	results, err := replica.Apply(f.log, f.GetPosition())
	require.NoError(t, err)
	require.Equal(t, f.results, results)
	require.Equal(t, computeTestChecksum(t, f.Index), computeTestChecksum(t, replica))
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
}
