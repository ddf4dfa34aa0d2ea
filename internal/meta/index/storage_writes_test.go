package index

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func TestFailedApplyStoresNothing(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	f := newFixture(t, 1)
	listNumbers := func(reader *rows.Reader) (numbers []uint64) {
		for key := range reader.ScanPrefix(rows.TableDeletion.EncodePrefix()) {
			numbers = append(numbers, rows.DecodeNumber(key))
		}
		return numbers
	}
	expected := []uint64{1, 3, 4}
	writes := openWriteSet(f.database)
	writer := transactionWriter{index: f.Index, writes: writes}
	for _, number := range []uint64{4, 3, 2, 1} {
		writer.SetRow(rows.TableDeletion.EncodeNumber(number), nil)
	}
	writer.DeleteRange(rows.TableDeletion.EncodeNumber(2), rows.TableDeletion.EncodeNumber(4))
	writer.SetRow(rows.TableDeletion.EncodeNumber(3), nil)
	reader := rows.Reader{Source: &pebbleSource{createIterator: writes.createIterator, indexTable: writes.indexTable}}
	require.Equal(t, expected, listNumbers(&reader))
	require.NoError(t, errors.Join(reader.Close(), writes.commit(), writes.close(), f.publishView(f.state.Load())))
	require.NoError(t, f.readView(func(v *view) { require.Equal(t, expected, listNumbers(&v.Reader)) }))
}

func TestApplyIgnoresAPrefetchedBatchOfAnotherLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	forked := codec.Marshal(f.buildBatch(f.buildPut(bucket, "forked")))
	f.Prefetch([]model.Proposal{{Index: f.GetPosition().Index + 1, Data: forked}})
	f.requireCommit(f.buildPut(bucket, "committed"))
	require.Nil(t, f.resolveObject("photos", "forked", model.LatestVersion))
	require.NotNil(t, f.resolveObject("photos", "committed", model.LatestVersion))
}
