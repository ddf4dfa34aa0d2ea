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

func TestStartedTransactionsStayInvisibleUntilTheyAreAppliedInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	put := f.buildPut(f.createBucket(model.Bucket{Name: "photos"}), "a")
	start := len(f.log)
	f.requireCommit(put)
	f.requireRejection(model.CodeInvalidRequest, put)
	getPosition := func(end int) model.AppliedPosition { return model.AppliedPosition{Index: model.LogIndex(end)} }
	replica := openTestIndex(t, vfs.NewMem())
	_, err := replica.Apply(f.log[:start], getPosition(start))
	require.NoError(t, err)
	checksum := computeTestChecksum(t, replica)

	for end := start + 1; end <= len(f.log); end++ {
		require.NoError(t, replica.StartApply(f.log[end-1:end], getPosition(end)))
	}
	_, err = replica.Apply(f.log[start+1:], getPosition(len(f.log)))
	require.ErrorContains(t, err, "does not end at log index")
	require.Equal(t, getPosition(start), replica.GetPosition())
	require.Equal(t, checksum, computeTestChecksum(t, replica))

	for end := start + 1; end <= len(f.log); end++ {
		results, err := replica.Apply(f.log[end-1:end], getPosition(end))
		require.NoError(t, err)
		require.Equal(t, f.results[end-1:end], results)
	}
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
	writer := newWriteSet()
	overlay := writeOverlay{database: f.database, writes: writer}
	for _, number := range []uint64{4, 3, 2, 1} {
		writer.SetRow(rows.TableDeletion.EncodeNumber(number), nil)
	}
	writer.DeleteRange(rows.TableDeletion.EncodeNumber(2), rows.TableDeletion.EncodeNumber(4))
	writer.SetRow(rows.TableDeletion.EncodeNumber(3), nil)
	reader := rows.Reader{Source: &pebbleSource{createIterator: overlay.createIterator, indexTable: overlay.indexTable}}
	require.Equal(t, expected, listNumbers(&reader))
	require.NoError(t, errors.Join(reader.Close(), overlay.close(), writer.commit(f.database, f.chain)))
	require.NoError(t, f.publishView(f.state.Load()))
	require.NoError(t, f.readView(func(v *view) { require.Equal(t, expected, listNumbers(&v.Reader)) }))
}

func TestApplyIgnoresAPrefetchedRowThatWasReplacedSince(t *testing.T) {
	t.Parallel()
	for _, isFlushed := range []bool{false, true} {
		f := newFixture(t, 1)
		bucket := f.createBucket(model.Bucket{Name: "photos"})
		start := len(f.log)
		f.requireCommit(f.buildPut(bucket, "a"))
		for number := range 5 {
			f.requireCommit(f.buildPut(bucket, formatKey(number)))
		}
		f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))

		replica := openConfiguredIndex(f, Config{
			FS: vfs.NewMem(), CacheBytes: testCacheBytes, Tuning: Tuning{RecentKeyCount: 1},
		})
		for i := range f.log {
			if i == start {
				replica.Prefetch(f.log[len(f.log)-1:])
			}
			results, err := replica.Apply(f.log[i:i+1], model.AppliedPosition{Index: f.log[i].Index})
			require.NoError(t, err)
			require.Equal(t, f.results[i:i+1], results)
			if isFlushed {
				require.NoError(t, replica.database.Flush())
			}
		}
		require.Equal(t, computeTestChecksum(t, f.Index), computeTestChecksum(t, replica))
	}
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
