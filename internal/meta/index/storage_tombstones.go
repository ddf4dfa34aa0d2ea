package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// maxStepsPerSpan is the number of deleted rows that a read may step over between two
// seeks before that span is compacted. It is about a millisecond of work.
const maxStepsPerSpan = 16 << 10

const (
	deletionsPerSample = maxStepsPerSpan / 4
	maxSampleCount     = 64
	// compactionPauseFactor is the pause after each sample, as a multiple of the time that it took.
	compactionPauseFactor = 4
)

// listedTables are those that listings walk.
var listedTables = []rows.Table{rows.TableCurrent, rows.TableHistory, rows.TableUpload}

// Pebble keeps a tombstone for a deleted row until a compaction takes it to the last level, and an
// iterator steps over each one. A listing that meets many therefore has its span compacted in the
// background. The span holds more dead rows than live ones, so the work is bounded by the garbage.
// A span without live rows needs no compaction: see storage_gaps.go.

func (i *pebbleIterator) CheckTombstones(start []byte, rowCount int) int {
	tombstoneCount := i.Stats().ForwardStepCount[pebble.InternalIterCall] - rowCount
	if tombstoneCount > max(maxStepsPerSpan, rowCount) && i.source.compactSpan != nil {
		end := i.upperBound
		if i.Valid() {
			end = slices.Clone(i.Key())
		}
		i.source.compactSpan(start, end)
	}
	i.ResetStats()
	i.source.tombstoneCount += max(0, tombstoneCount)
	return tombstoneCount
}

// compactSpan starts to compact the rows from start to end, unless another span is in progress.
func (x *Index) compactSpan(start, end []byte) {
	if x.cancelCompaction.Load() == nil {
		go x.runCompaction(start, end)
	}
}

// runCompaction is compactSpan on the caller's goroutine.
func (x *Index) runCompaction(start, end []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if !x.cancelCompaction.CompareAndSwap(nil, &cancel) {
		return
	}
	defer x.cancelCompaction.Store(nil)
	if err := x.useDatabase(func() error { return x.database.Compact(ctx, start, end, true) }); err != nil {
		x.config.Logger.Debug("compact deleted rows", "error", err)
	}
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

// deletionSampler passes some of the deleted rows to a goroutine.
type deletionSampler struct {
	mutex         sync.Mutex
	deletionCount int
	// rowKeys are the samples that remain to be checked, oldest first.
	rowKeys   [][]byte
	isRunning bool
}

// sampleDeletions finds runs of tombstones before a listing meets them. The newest view lacks rowKeys.
func (x *Index) sampleDeletions(rowKeys [][]byte) {
	x.compactionSampler.addDeletions(rowKeys, x.compactAroundDeletion)
}

// addDeletions calls check in the background for one key in deletionsPerSample. If that falls behind,
// it skips the oldest.
func (s *deletionSampler) addDeletions(rowKeys [][]byte, check func(rowKey []byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, rowKey := range rowKeys {
		s.deletionCount++
		if s.deletionCount%deletionsPerSample == 0 {
			s.rowKeys = append(s.rowKeys[max(0, len(s.rowKeys)-maxSampleCount+1):], slices.Clone(rowKey))
		}
	}
	if s.isRunning || len(s.rowKeys) == 0 {
		return
	}
	s.isRunning = true
	go func() {
		for rowKey := s.takeSample(); rowKey != nil; rowKey = s.takeSample() {
			check(rowKey)
		}
	}()
}

// takeSample returns nil, and ends the run, if no sample remains.
func (s *deletionSampler) takeSample() (rowKey []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = len(s.rowKeys) > 0
	if s.isRunning {
		rowKey, s.rowKeys = s.rowKeys[0], s.rowKeys[1:]
	}
	return rowKey
}

// compactAroundDeletion works for at most a fifth of the time, because each compaction flushes the memtable.
func (x *Index) compactAroundDeletion(rowKey []byte) {
	start := time.Now()
	if err := x.coverGap(rowKey); err != nil {
		x.config.Logger.Debug("cover deleted rows with a range deletion", "error", err)
	}
	var lower, upper []byte
	if x.readView(func(v *view) { lower, upper = v.findTombstoneRun(rowKey) }) == nil && lower != nil {
		x.runCompaction(lower, upper)
	}
	time.Sleep(compactionPauseFactor * time.Since(start))
}

// iterateBucket runs iterate on the rows of the table and bucket of rowKey. It returns the iterator's steps, which
// include tombstones and overwritten rows, unless a range deletion covers them.
func (v *view) iterateBucket(rowKey []byte, iterate func(*pebble.Iterator)) (stepCount int) {
	prefix := rowKey[:rows.NumberKeySize]
	iterator, err := v.pinned.createIterator(
		&pebble.IterOptions{LowerBound: prefix, UpperBound: rows.ComputePrefixEnd(prefix)})
	if err != nil {
		v.RecordError(err)
		return 0
	}
	iterate(iterator)
	statistics := iterator.Stats()
	v.RecordError(iterator.Close())
	return statistics.ForwardStepCount[pebble.InternalIterCall] + statistics.ReverseStepCount[pebble.InternalIterCall]
}

// findTombstoneRun returns the span of a page to each side of rowKey, or nil if it has few tombstones.
func (v *view) findTombstoneRun(rowKey []byte) (lower, upper []byte) {
	stepCount := v.iterateBucket(rowKey, func(iterator *pebble.Iterator) {
		skipPage := func(isValid bool, step func() bool, bound []byte) []byte {
			for rowCount := 0; isValid && rowCount < model.MaxListCount; rowCount++ {
				isValid = step()
			}
			if isValid {
				return slices.Clone(iterator.Key())
			}
			return bound
		}
		prefix := rowKey[:rows.NumberKeySize]
		lower = skipPage(iterator.SeekLT(rowKey), iterator.Prev, prefix)
		upper = skipPage(iterator.SeekGE(rowKey), iterator.Next, rows.ComputePrefixEnd(prefix))
	})
	if stepCount <= maxStepsPerSpan {
		return nil, nil
	}
	return lower, upper
}
