package index

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
	"photostore/internal/meta/index/tableread"
)

// A view reads a row of rows.TableCurrent straight from the table files, unless a memtable may hold it:
//
//  1. Apply adds the key of each such row that it writes to a filter of recent keys.
//  2. A goroutine reads the log index F of the last flushed transaction, and then loads the list of tables.
//  3. Each new view gets the newest list, and the filters of all transactions from F on.
//
// The tables' Bloom filters also show, without a read, that a key has no row. Most PUTs create a key.
//
// Invariant: for a key that is in none of a view's filters, the view's tables have the view's row. They hold
// nothing newer, because they were listed before the view was published. They lack nothing older, because
// Pebble flushes whole transactions in order. A range deletion in rows.TableCurrent changes no row.

const (
	// A filter of recent keys takes 1/recentKeyFilterDivisor of Config.CacheBytes, up to maxRecentKeyCount
	// words of 8 bytes.
	recentKeyFilterDivisor = 256
	maxRecentKeyCount      = 1 << 18
	// The pause after loading a list is tableListPauseFactor times as long as that took, within these bounds.
	tableListPauseFactor = 10
	minTableListPause    = 200 * time.Millisecond
	maxTableListPause    = 2 * time.Second
	// A start waits for the metadata of the tables for at most initialLoadTime, and then serves while the rest is
	// loaded. Meanwhile the list is renewed after each loadStepTime.
	initialLoadTime = 3 * time.Second
	loadStepTime    = time.Second
)

// flushedTables holds every transaction before the one at flushedIndex, at least.
type flushedTables struct {
	*tableread.Version
	flushedIndex model.LogIndex
}

// tableView is a view's part of step 3.
type tableView struct {
	// tables may be nil.
	tables     *flushedTables
	recentKeys []*recentKeys
}

// isFlushed is true only if the tables have the view's row of the key, or its absence.
func (v tableView) isFlushed(rowKey []byte) bool {
	hash := xxhash.Sum64(rowKey)
	return v.tables != nil &&
		!slices.ContainsFunc(v.recentKeys, func(recent *recentKeys) bool { return recent.mayContain(hash) })
}

// hasKeysSince reports whether isFlushed is false for every key that was written after a view at viewIndex.
func (v tableView) hasKeysSince(viewIndex model.LogIndex) bool {
	return v.tables != nil && v.tables.flushedIndex <= viewIndex
}

// mayContain is false only if the view has no row of the key. It never waits.
func (v tableView) mayContain(rowKey []byte) bool {
	return !v.isFlushed(rowKey) || v.tables.MayContain(rowKey)
}

// appendRow is tableread.Version.AppendValue as of the view. The value may be packed.
func (v tableView) appendRow(buffer, rowKey []byte) (extended []byte, isKnown bool) {
	if !v.isFlushed(rowKey) {
		return buffer, false
	}
	return v.tables.AppendValue(buffer, rowKey)
}

// tableTracker does the three steps for one open database.
type tableTracker struct {
	index  *Index
	loader *tableread.Loader
	newest atomic.Pointer[flushedTables]
	// recentKeys belongs to Apply, which never overwrites an element.
	recentKeys []*recentKeys

	stop   context.CancelFunc
	worker sync.WaitGroup
}

// startTableTracker takes the arguments with which x.database was opened, and its applied log index.
func (x *Index) startTableTracker(options *pebble.Options, directory string, applied model.LogIndex) *tableTracker {
	prefix := rows.TableCurrent.EncodePrefix()
	ctx, stop := context.WithCancel(context.Background())
	tracker := &tableTracker{index: x, stop: stop, loader: tableread.NewLoader(tableread.Config{
		Database: x.database, Options: options, Directory: directory,
		LowerBound: prefix, UpperBound: rows.ComputePrefixEnd(prefix),
		MaxMemoryBytes: x.config.CacheBytes - x.config.CacheBytes/tableMetadataRestDivisor,
		MaxTableCount:  getOpenFileLimit() / 2,
	})}
	if x.config.Tuning.DisablesTableReads {
		return tracker
	}
	isComplete := tracker.loadTablesWithin(ctx, initialLoadTime, getWorkerSlotCount())
	if tables := tracker.newest.Load(); tables == nil || tables.flushedIndex < applied {
		tracker.recentKeys = []*recentKeys{{lastIndex: applied}}
	}
	if !x.config.Tuning.loadsTablesInApply() {
		tracker.worker.Go(func() { tracker.followTables(ctx, isComplete) })
	}
	return tracker
}

// followTables repeats step 2 until ctx ends.
func (t *tableTracker) followTables(ctx context.Context, isComplete bool) {
	for pause := minTableListPause; wait.Sleep(ctx, pause) == nil; {
		start, workerCount := time.Now(), 1
		if !isComplete {
			workerCount = getWorkerSlotCount()
		}
		pause = 0
		if isComplete = t.loadTablesWithin(ctx, loadStepTime, workerCount); isComplete {
			pause = min(max(tableListPauseFactor*time.Since(start), minTableListPause), maxTableListPause)
		}
	}
}

// loadTablesWithin reports whether it opened every table that fits before the timeout.
func (t *tableTracker) loadTablesWithin(ctx context.Context, timeout time.Duration, workerCount int) (isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return t.loadTables(ctx, workerCount)
}

// recordWrite is step 1.
func (t *tableTracker) recordWrite(rowKey []byte, logIndex model.LogIndex) {
	var newest *recentKeys
	if len(t.recentKeys) > 0 {
		newest = t.recentKeys[len(t.recentKeys)-1]
	}
	if newest == nil || newest.isFull() {
		config := &t.index.config
		wordCount := int(min(config.CacheBytes/recentKeyFilterDivisor/8+1, maxRecentKeyCount))
		newest = &recentKeys{words: make([]atomic.Uint64, cmp.Or(config.Tuning.RecentKeyCount, wordCount))}
		t.recentKeys = append(slices.Clip(t.recentKeys), newest)
	}
	newest.addKey(xxhash.Sum64(rowKey), logIndex)
}

// loadTables is step 2. It opens no further table once ctx has ended, and then reports false if any remains.
func (t *tableTracker) loadTables(ctx context.Context, workerCount int) (isComplete bool) {
	position, err := readPosition(&rows.Reader{Source: &pebbleSource{
		createIterator: func(*pebble.IterOptions) (*pebble.Iterator, error) {
			return t.index.database.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
		},
	}})
	var version *tableread.Version
	if err == nil {
		version, err = t.loader.LoadVersion(ctx, workerCount)
	}
	if version != nil {
		t.newest.Store(&flushedTables{version, position.Index})
		t.index.cache.setTableBytes(t.loader.GetMemoryBytes())
	}
	if err != nil {
		t.index.config.Logger.Warn("cannot load the metadata of a table; its lookups will be slower", "error", err)
	}
	return version == nil || !version.IsPartial
}

// selectTables is step 3.
func (t *tableTracker) selectTables() tableView {
	if tuning := t.index.config.Tuning; tuning.loadsTablesInApply() && !tuning.DisablesTableReads {
		t.loadTables(context.Background(), 1)
	}
	tables := t.newest.Load()
	// A transaction outside the log has the index of its predecessor, so an equal index proves no flush.
	for tables != nil && len(t.recentKeys) > 0 && t.recentKeys[0].lastIndex < tables.flushedIndex {
		t.recentKeys = slices.Clone(t.recentKeys[1:])
	}
	return tableView{tables, t.recentKeys}
}

// close does nothing if t is nil.
func (t *tableTracker) close() error {
	if t == nil {
		return nil
	}
	t.stop()
	t.worker.Wait()
	return t.loader.Close()
}
