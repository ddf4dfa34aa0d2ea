package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/rows"
)

// The log has an upgrade, late blobs, purges, and partitions that skip generations.
func TestDigestsMatchTheBlobs(t *testing.T) {
	t.Parallel()
	const generationCount = 3 * model.GenerationsPerGrace
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithFormat(t, seed, model.Format1)
			bucket := f.createBucket(model.Bucket{Name: "photos"})
			var latePut indexcmd.Command
			for round := range 2 * generationCount {
				f.commitMany(f.random.IntN(20), func(int) indexcmd.Command {
					return f.buildPut(bucket, formatKey(f.random.IntN(40)))
				})
				if round > 0 {
					f.requireCommit(latePut)
				}
				latePut = f.buildPut(bucket, "late")
				if round == 4+int(seed) {
					f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format2})
				}
				if round%2 == 1 {
					f.advanceTime(testGrace/model.GenerationsPerGrace, testGrace/model.GenerationsPerGrace)
				}
				if round%5 == 4 {
					expected := f.applyCaches.ListDigests()
					_, err := f.Checkpoint("/checkpoint")
					require.NoError(t, err)
					require.NoError(t, f.Install("/checkpoint"))
					require.Equal(t, expected, f.applyCaches.ListDigests())
				}
				f.compareDigests()
			}
			require.NoError(t, indextest.Audit(f))
			f.replayWithFaults(replayVariant{})
		})
	}
}

// compareDigests queries the digest of each partition before the start of a generation and before a blob.
func (f *fixture) compareDigests() {
	blobs := f.listBlobs()
	generation := model.Generation(f.random.IntN(int(f.GetState().Generation) + 3))
	for _, end := range []model.BlobID{model.FirstBlobID(generation), f.drawBlob().ID} {
		var expected [testPartitionCount]model.Digest
		for _, blob := range blobs {
			if blob.ID.Compare(end) < 0 {
				expected[blob.ID.Partition(testPartitionCount)].Add(blob.ID, blob.Size)
			}
		}
		for partition := range model.PartitionID(testPartitionCount) {
			query := indexquery.PartitionQuery{Partition: partition, From: end, Limit: 1, IncludeDigest: true}
			require.Equal(f, expected[partition], f.query(indexquery.Query{Partition: &query}).Partition.DigestBefore)
		}
	}
}

func TestDigestRowIsWrittenOnceInAGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	putObjects := func() (storedRows []rows.DigestRow) {
		f.commitMany(20*testPartitionCount, func(int) indexcmd.Command {
			return f.buildPut(bucket, fmt.Sprint(f.random.Uint64()))
		})
		require.NoError(t, f.readView(func(v *view) {
			for _, value := range v.ScanPrefix(rows.TableDigest.EncodePrefix()) {
				storedRows = append(storedRows, v.DecodeDigestRow(value))
			}
		}))
		return storedRows
	}
	require.Equal(t, putObjects(), putObjects())
	f.passGracePeriod()
	require.Equal(t, putObjects(), putObjects())
}
