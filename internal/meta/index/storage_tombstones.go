package index

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxStepsPerSpan is the number of deleted rows that a read may step over between two
// seeks before that span is compacted. It is about a millisecond of work.
const maxStepsPerSpan = 16 << 10

// Pebble keeps a tombstone for a deleted row until a compaction takes it to the last level, and an
// iterator steps over each one. A listing that meets many therefore has its span compacted in the
// background. The span holds more dead rows than live ones, so the work is bounded by the garbage.

// checkTombstones returns how many dead rows iterator has stepped over since start, among rowCount
// live ones, and has them compacted if they are many. upper is the iterator's bound.
func (r *rowReader) checkTombstones(iterator *pebble.Iterator, start, upper []byte, rowCount int) int {
	tombstoneCount := iterator.Stats().ForwardStepCount[pebble.InternalIterCall] - rowCount
	if tombstoneCount > max(maxStepsPerSpan, rowCount) && r.compactSpan != nil {
		if iterator.Valid() {
			upper = slices.Clone(iterator.Key())
		}
		r.compactSpan(start, upper)
	}
	iterator.ResetStats()
	r.tombstoneCount += max(0, tombstoneCount)
	return tombstoneCount
}

// endSpan checks the rows that the cursor has stepped over since its last seek.
func (c *tableCursor) endSpan() {
	c.rows.checkTombstones(c.iterator, c.spanStart, c.upperBound, c.spanRowCount)
	c.spanRowCount = 0
}

// compactSpan starts to compact the rows from start to end, unless another span is in progress.
func (x *Index) compactSpan(start, end []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	if !x.cancelCompaction.CompareAndSwap(nil, &cancel) {
		cancel()
		return
	}
	go func() {
		defer x.cancelCompaction.Store(nil)
		defer cancel()
		if err := x.useDatabase(func() error { return x.database.Compact(ctx, start, end, true) }); err != nil {
			x.config.Logger.Debug("compact deleted rows", "error", err)
		}
	}()
}

// lockDatabase takes databaseLock exclusively, without waiting for a compaction to finish.
func (x *Index) lockDatabase() {
	if cancel := x.cancelCompaction.Load(); cancel != nil {
		(*cancel)()
	}
	if cancel := x.cancelErasure.Load(); cancel != nil {
		(*cancel)()
	}
	x.databaseLock.Lock()
}
