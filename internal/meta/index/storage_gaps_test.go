package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func TestListingSkipsAMassDeletionBeforeItsCompaction(t *testing.T) {
	const deletedCount = maxStepsPerSpan / 2
	for _, order := range []string{"ascending", "descending", "random"} {
		t.Run(order, func(t *testing.T) {
			f, bucket := newTombstoneFixture(t, deletedCount)
			f.compactionSampler.isRunning = true // No sample is checked.
			numbers := f.random.Perm(deletedCount)
			if order != "random" {
				slices.Sort(numbers)
			}
			if order == "descending" {
				slices.Reverse(numbers)
			}
			for chunk := range slices.Chunk(numbers, 500) {
				f.commitMany(len(chunk), func(i int) indexcmd.Command {
					return buildDelete(bucket, formatKey(chunk[i]), model.LatestVersion)
				})
				require.Eventually(t, func() bool {
					f.gapSampler.mutex.Lock()
					defer f.gapSampler.mutex.Unlock()
					return !f.gapSampler.isRunning
				}, time.Minute, time.Millisecond)
			}
			require.Less(t, f.countTombstones(bucket, false), model.MaxListCount)
		})
	}
}

// Each search runs in a view that later transactions have overtaken, and each listing also in that view.
func TestGapsHideNoRow(t *testing.T) {
	const keyCount, roundCount = 1000, 30
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed)
			bucket := f.createBucket(model.Bucket{Name: "photos"})
			stored := map[string]bool{}
			changeKeys := func(count, stride int, isStored bool) {
				first := f.random.IntN(keyCount)
				f.commitMany(count, func(i int) indexcmd.Command {
					key := formatKey((first + i*stride) % keyCount)
					if isStored {
						stored[key] = true
						return f.buildPut(bucket, key)
					}
					delete(stored, key)
					return buildDelete(bucket, key, model.LatestVersion)
				})
			}
			drawRowKey := func() []byte {
				key := formatKey(f.random.IntN(keyCount))
				return tableCurrent.encodeObjectKey(indexcmd.ObjectKey{Bucket: bucket, Key: key})
			}
			compareListing := func(v *view, expected []string) {
				after := formatKey(f.random.IntN(keyCount))[:f.random.IntN(12)]
				page, err := v.listObjects(&indexquery.ListObjectsQuery{
					Range: indexquery.ListRange{Bucket: bucket, After: after, Limit: keyCount},
				})
				require.NoError(t, err)
				actual := []string{}
				for _, object := range page.Objects {
					actual = append(actual, object.Key)
				}
				first, _ := slices.BinarySearch(expected, after+"\x00")
				require.Equal(t, append([]string{}, expected[first:]...), actual)
			}
			gapCount := 0
			for round := range roundCount {
				changeKeys(keyCount/4, 1, true)
				changeKeys(keyCount/2, 1, false)
				oldKeys := slices.Sorted(maps.Keys(stored))
				require.NoError(t, f.readView(func(old *view) {
					changeKeys(3, 1+f.random.IntN(keyCount), true)
					changeKeys(50, 1, false)
					for range 5 {
						old.searchAroundDeletion(drawRowKey())
					}
					compareListing(old, oldKeys)
				}))
				require.NoError(t, f.readView(func(v *view) {
					gapCount += len(v.gapSet.getGaps())
					compareListing(v, slices.Sorted(maps.Keys(stored)))
				}))
				require.NoError(t, f.Audit())
				if round%10 == 9 {
					require.NoError(t, f.database.Flush())
				}
			}
			require.Greater(t, gapCount, roundCount/2)
		})
	}
}

func TestDeletionJoinsOnlyTheGapsThatItSeparated(t *testing.T) {
	buildGap := func(start, end string, count int) rowGap { return rowGap{[]byte(start), []byte(end), count} }
	gaps := rowGaps{
		buildGap("a", "b", 1), buildGap("b\x00", "c", 2), buildGap("d\x00", "e", 4), buildGap("e\x00", "f", 8),
	}
	changes := rowChanges{deletedKeys: [][]byte{[]byte("b"), []byte("c"), []byte("d"), []byte("f")}}
	require.Equal(t, rowGaps{buildGap("a", "c", 3), gaps[2], gaps[3]}, gaps.applyChanges(changes))
	changes.setKeys = [][]byte{[]byte("b")}
	require.Equal(t, gaps[2:], gaps.applyChanges(changes))
	merged := gaps.merge(rowGaps{buildGap("bb", "dd", 1)})
	require.Equal(t, rowGaps{gaps[0], buildGap("b\x00", "e", 4), gaps[3]}, merged)
}

func TestGapsAreBoundedAndExpire(t *testing.T) {
	var found rowGaps
	for number := range uint64(maxRowGapCount + 1) {
		start, end := tableCurrent.encodeNumbers(1, 2*number), tableCurrent.encodeNumbers(1, 2*number+1)
		found = append(found, rowGap{start, end, minRowGapTombstones << (number % 2)})
	}
	set := newGapSet()
	set.addGaps(found)
	set = set.deriveNext(rowChanges{})
	require.Len(t, set.getGaps(), maxRowGapCount/2)
	set.foundAt = set.foundAt.Add(-rowGapRetention)
	require.Empty(t, set.deriveNext(rowChanges{}).getGaps())
}
