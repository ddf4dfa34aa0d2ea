package index

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
// Invariant: for a key that is in none of a view's filters, the view's tables have the view's row. They hold
// nothing newer, because they were listed before the view was published. They lack nothing older, because
// Pebble flushes whole transactions in order. No command deletes a range of rows.TableCurrent.

const (
	// A filter of recent keys takes 1/recentKeyFilterDivisor of Config.CacheBytes, up to maxRecentKeyCount
	// words. It has one word for each key, so that only one read in 10,000 goes to Pebble needlessly.
	recentKeyFilterDivisor = 256
	maxRecentKeyCount      = 1 << 18
	// The pause after loading a list is tableListPauseFactor times as long as that took, within these bounds.
	tableListPauseFactor = 10
	minTableListPause    = 200 * time.Millisecond
	maxTableListPause    = 2 * time.Second
)

// flushedTables holds every transaction before the one at flushedIndex, at least.
type flushedTables struct {
	*tableread.Version
	flushedIndex model.LogIndex
}

// recentKeys has the keys that consecutive transactions wrote. A nil filter has every key.
type recentKeys struct {
	filter *keyFilter
	// lastIndex belongs to Apply.
	lastIndex model.LogIndex
}

// tableView is a view's part of step 3.
type tableView struct {
	// tables may be nil.
	tables     *flushedTables
	recentKeys []*recentKeys
}

// appendRow is tableread.Version.AppendValue as of the view.
func (v tableView) appendRow(buffer, rowKey []byte) (extended []byte, isKnown bool) {
	mayContainKey := func(recent *recentKeys) bool { return recent.filter.mayContain(rowKey) }
	if v.tables == nil || slices.ContainsFunc(v.recentKeys, mayContainKey) {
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
		MaxMemoryBytes: x.config.CacheBytes / tableMetadataDivisor, MaxTableCount: getOpenFileLimit() / 2,
	})}
	if x.config.Tuning.DisablesTableReads {
		return tracker
	}
	tracker.loadTables(getWorkerSlotCount())
	if tables := tracker.newest.Load(); tables == nil || tables.flushedIndex < applied {
		tracker.recentKeys = []*recentKeys{{lastIndex: applied}}
	}
	if !x.config.Tuning.isFilterSynchronous() {
		tracker.worker.Go(func() {
			for pause := minTableListPause; wait.Sleep(ctx, pause) == nil; {
				start := time.Now()
				tracker.loadTables(1)
				pause = min(max(tableListPauseFactor*time.Since(start), minTableListPause), maxTableListPause)
			}
		})
	}
	return tracker
}

// recordWrite is step 1.
func (t *tableTracker) recordWrite(rowKey []byte, logIndex model.LogIndex) {
	var newest *recentKeys
	if len(t.recentKeys) > 0 {
		newest = t.recentKeys[len(t.recentKeys)-1]
	}
	if newest == nil || newest.filter == nil || newest.filter.keyCount.Load() >= newest.filter.capacity {
		wordCount := min(t.index.config.CacheBytes/recentKeyFilterDivisor/wordBytes+1, maxRecentKeyCount)
		capacity := t.index.config.Tuning.selectFilterSize(int(wordCount))
		newest = &recentKeys{filter: &keyFilter{words: make([]atomic.Uint64, capacity), capacity: int64(capacity)}}
		t.recentKeys = append(slices.Clip(t.recentKeys), newest)
	}
	newest.filter.addKey(hashKey(rowKey))
	newest.lastIndex = logIndex
}

// loadTables is step 2.
func (t *tableTracker) loadTables(workerCount int) {
	position, err := readPosition(&rows.Reader{Source: &pebbleSource{
		createIterator: func(*pebble.IterOptions) (*pebble.Iterator, error) {
			return t.index.database.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
		},
	}})
	var version *tableread.Version
	if err == nil {
		version, err = t.loader.LoadVersion(workerCount)
	}
	if version != nil {
		t.newest.Store(&flushedTables{version, position.Index})
		t.index.cache.setTableBytes(t.loader.GetMemoryBytes())
	}
	if err != nil {
		t.index.config.Logger.Warn("cannot load the metadata of a table; its lookups will be slower", "error", err)
	}
}

// selectTables is step 3.
func (t *tableTracker) selectTables() tableView {
	if tuning := t.index.config.Tuning; tuning.isFilterSynchronous() && !tuning.DisablesTableReads {
		t.loadTables(1)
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
