package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A gap is a range of keys that has tombstones and no live row. A member covers a large one with a range deletion.
// That changes no row, so it needs no command. Pebble then seeks past the gap in every older level, and removes the
// tables inside it without reading them. Release 0.5.0 ignores range deletions in its table reads, so this needs
// model.Format6.
//
//  1. Under the storage lock, a goroutine starts a watch around a deleted key.
//  2. It finds the live rows on both sides in a view, while each transaction narrows the watch to exclude its new rows.
//  3. Under the lock again, it deletes the range that both have left.

// minGapStepCount tombstones and overwritten rows are worth a range deletion.
const minGapStepCount = 1 << 10

// gapWatch is guarded by Index.storageLock.
type gapWatch struct {
	deletedKey []byte
	// No row from lower to before upper has been set since step 1.
	lower, upper []byte
}

// excludeRow narrows the watch to the side of rowKey that has deletedKey.
func (w *gapWatch) excludeRow(rowKey []byte) {
	switch {
	case bytes.Compare(rowKey, w.lower) < 0 || bytes.Compare(rowKey, w.upper) >= 0:
	case bytes.Compare(rowKey, w.deletedKey) < 0:
		w.lower = rows.ComputeSuccessor(rowKey)
	default:
		w.upper = slices.Clone(rowKey)
	}
}

// coverGap covers the gap around deletedKey, if that is large. Its calls must not run concurrently.
func (x *Index) coverGap(deletedKey []byte) error {
	return x.useDatabase(func() error {
		if x.state.Load().Format < model.Format6 {
			return nil
		}
		watch := x.watchGap(deletedKey)
		var liveKeys [][]byte
		var stepCount int
		err := x.readLockedView(func(v *view) { liveKeys, stepCount = v.findLiveNeighbours(deletedKey) })
		return x.finishGap(watch, liveKeys, err == nil && stepCount >= minGapStepCount)
	})
}

// watchGap is step 1.
func (x *Index) watchGap(deletedKey []byte) *gapWatch {
	x.storageLock.Lock()
	defer x.storageLock.Unlock()
	bucketPrefix := deletedKey[:rows.NumberKeySize]
	x.gapWatch = &gapWatch{deletedKey: deletedKey, lower: bucketPrefix, upper: rows.ComputePrefixEnd(bucketPrefix)}
	return x.gapWatch
}

// findLiveNeighbours returns the keys of the nearest rows of the bucket before rowKey and from it on, if they exist.
func (v *view) findLiveNeighbours(rowKey []byte) (liveKeys [][]byte, stepCount int) {
	stepCount = v.iterateBucket(rowKey, func(iterator *pebble.Iterator) {
		for _, seek := range []func([]byte) bool{iterator.SeekLT, iterator.SeekGE} {
			if seek(rowKey) {
				liveKeys = append(liveKeys, slices.Clone(iterator.Key()))
			}
			v.RecordError(iterator.Error()) // The next seek clears it.
		}
	})
	return liveKeys, stepCount
}

// finishGap is step 3. It ends the watch even if isDue is false.
func (x *Index) finishGap(watch *gapWatch, liveKeys [][]byte, isDue bool) error {
	x.storageLock.Lock()
	defer x.storageLock.Unlock()
	isDue = isDue && x.gapWatch == watch
	x.gapWatch = nil
	for _, key := range liveKeys {
		watch.excludeRow(key)
	}
	if !isDue || bytes.Compare(watch.lower, watch.upper) >= 0 {
		return nil
	}
	if err := x.database.DeleteRange(watch.lower, watch.upper, pebble.NoSync); err != nil {
		return err
	}
	return x.publishView(x.state.Load())
}

// cancelGapWatch precedes a step of an erasure. The bounds of a gap name rows, which may have been deleted since the
// view of step 2, and the erasure must not be followed by a write of such a name.
func (x *Index) cancelGapWatch() {
	x.storageLock.Lock()
	defer x.storageLock.Unlock()
	x.gapWatch = nil
}
