package index

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxStepsPerSpan is the number of rows, live or deleted, that a listing may step over between two
// seeks before that span is compacted. It is about a millisecond of work.
const maxStepsPerSpan = 16 << 10

// Pebble keeps a tombstone for a deleted row until a compaction takes it to the last level, and an
// iterator steps over each one. A listing that meets many therefore has its span compacted in the
// background. The span holds at most a page of live rows, so the work is bounded by the garbage.

// endSpan checks the rows that the cursor has stepped over since its last seek.
func (c *tableCursor) endSpan() {
	if c.iterator.Stats().ForwardStepCount[pebble.InternalIterCall] > maxStepsPerSpan {
		end := c.upperBound
		if c.iterator.Valid() {
			end = slices.Clone(c.iterator.Key())
		}
		c.compactSpan(c.spanStart, end)
	}
	c.iterator.ResetStats()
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
	x.databaseLock.Lock()
}
