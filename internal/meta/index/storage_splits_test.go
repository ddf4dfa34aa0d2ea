package index

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/maintenance"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

const splitTestKeyCount = 60

// addSplitTestBuckets adds three buckets with three versions of each key, and returns split keys for them. Some name
// no row, or a bucket that does not exist.
func (f *fixture) addSplitTestBuckets(rules ...model.LifecycleRule) (buckets []model.BucketID, splitKeys [][]byte) {
	for _, name := range []string{"first", "second", "third"} {
		bucket := f.createBucket(model.Bucket{Name: name, Versioning: model.VersioningEnabled, Lifecycle: rules})
		for range 3 {
			f.commitMany(splitTestKeyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
		}
		buckets = append(buckets, bucket)
	}
	for _, bucket := range []model.BucketID{buckets[0], buckets[0] + 1, buckets[2]} {
		for i := 0; i < splitTestKeyCount; i += 7 {
			for _, key := range []string{formatKey(i), formatKey(i+2) + "-absent"} {
				target := indexcmd.ObjectKey{Bucket: bucket, Key: key}
				splitKeys = append(splitKeys, rows.TableCurrent.EncodeObjectKey(target))
			}
		}
	}
	slices.SortFunc(splitKeys, bytes.Compare)
	return buckets, splitKeys
}

func TestChecksumIsTheCRCOfAllRowsWhateverTheSplitKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	_, splitKeys := f.addSplitTestBuckets()
	var encoded []byte
	reader := newRowReader(f.database)
	for key, value := range reader.ScanRange([]byte{0}, rows.FirstLocalTable.EncodePrefix()) {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(key))), key...)
		encoded = append(binary.AppendUvarint(encoded, uint64(len(value))), value...)
	}
	require.NoError(t, reader.Close())
	withOuterKeys := slices.Concat([][]byte{{0}}, splitKeys, [][]byte{rows.FirstLocalTable.EncodePrefix(), {0xff}})
	for _, keys := range [][][]byte{nil, splitKeys[:1], withOuterKeys} {
		checksum, err := computeChecksum(t.Context(), f.database, keys)
		require.NoError(t, err)
		require.Equal(t, crc64nvme.Checksum(encoded), checksum, "%d split keys", len(keys))
	}
}

func TestManifestRangesCoverEachVersionOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	_, splitKeys := f.addSplitTestBuckets()
	expected := f.query(indexquery.Query{Manifests: &indexquery.ManifestsQuery{Limit: 1000}}).Manifests.Manifests
	require.Len(t, expected, 9*splitTestKeyCount)
	for _, maxCount := range []int{1, 5, 1000} {
		var visited []indexquery.Manifest
		var cursor []byte
		for _, until := range append(query.SelectManifestSplits(splitKeys, maxCount), nil) {
			for walk := (indexquery.ManifestsQuery{Cursor: cursor, Until: until, Limit: 4}); ; {
				page := f.query(indexquery.Query{Manifests: &walk}).Manifests
				if visited, walk.Cursor = append(visited, page.Manifests...), page.Next; page.Next == nil {
					break
				}
			}
			cursor = until
		}
		require.Equal(t, expected, visited, "at most %d splits", maxCount)
	}
}

func (f *fixture) newSplittingPlanner(splitKeys [][]byte) *MaintenancePlanner {
	planner := NewMaintenancePlanner(f.Index)
	planner.ListSplitKeys = func() ([][]byte, error) { return splitKeys, nil }
	return planner
}

func TestShardedLifecycleScanEvaluatesEachVersionOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	_, splitKeys := f.addSplitTestBuckets(model.LifecycleRule{IsEnabled: true, NoncurrentDays: 1})
	planner := f.newSplittingPlanner(splitKeys)
	planner.Plan(0, f.now)
	require.Equal(t, 9*splitTestKeyCount, planner.GetScannedCount())
	require.NotZero(t, planner.GetLifecycleScanIndex())
}

func TestLifecycleScanContinuesInTheNextTerm(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	// Each of eight shards has four ranges, and a step's limit of expiries ends it in the next range.
	const keysPerRange = maintenance.ExpiriesPerStep / 8
	const rangeCount = 8 * 4
	f.commitMany(rangeCount*keysPerRange, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	var splitKeys [][]byte
	for i := 1; i < rangeCount; i++ {
		target := indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(i * keysPerRange)}
		splitKeys = append(splitKeys, rows.TableCurrent.EncodeObjectKey(target))
	}
	f.advanceTime(2*time.Second, time.Second)
	f.requireCommit(indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: bucket, SetLifecycle: true, Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDate: 1}},
	}})
	// Each term has one step. Its expiries are not applied, so only the stored progress can advance the scan.
	var plannedKeys []string
	for range 4 {
		planner := f.newSplittingPlanner(splitKeys)
		for _, command := range planner.Plan(0, f.now) {
			if expiry := command.Maintenance.ExpireVersion; expiry != nil {
				plannedKeys = append(plannedKeys, expiry.Target.Key)
			} else {
				f.requireCommit(command)
			}
		}
		require.Zero(t, planner.GetLifecycleScanIndex(), "a resumed scan is not whole")
	}
	require.Len(t, plannedKeys, rangeCount*keysPerRange)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(plannedKeys))), len(plannedKeys))
	require.Empty(t, f.state.Load().LifecycleProgress)
}
