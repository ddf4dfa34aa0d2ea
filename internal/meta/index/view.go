package index

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

// pinnedRows holds the rows of one applied position for as long as it has references.
type pinnedRows struct {
	// iterator is only cloned. Clone reads its receiver and changes only atomic counts, so it needs no
	// lock, for which every reader would wait whenever its holder is descheduled.
	iterator       *pebble.Iterator
	referenceCount atomic.Int32
	tables         tableView
}

func (p *pinnedRows) createIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return p.iterator.Clone(pebble.CloneOptions{IterOptions: options})
}

func (p *pinnedRows) release() error {
	if p == nil || p.referenceCount.Add(-1) > 0 {
		return nil
	}
	return p.iterator.Close()
}

// publishView makes next and the rows that the database has now the newest view.
func (x *Index) publishView(next *rows.State) error {
	iterator, err := x.database.NewIter(nil)
	if err != nil {
		return err
	}
	x.isPacking.Store(x.isPackingState(next))
	pinned := &pinnedRows{iterator: iterator, tables: x.tableTracker.selectTables()}
	pinned.referenceCount.Store(1)
	x.viewLock.Lock()
	previous := x.pinnedRows
	x.pinnedRows = pinned
	x.state.Store(next)
	x.viewLock.Unlock()
	return previous.release()
}

// view is the index as of one applied position. Only clone is safe for concurrent use.
type view struct {
	query.View
	source   pebbleSource
	pinned   *pinnedRows
	rowCache *rowCache
	// buffer is reused by findCachedCurrent.
	buffer []byte
}

// openView pins the newest view. The caller holds databaseLock and closes the view.
func (x *Index) openView() *view {
	x.viewLock.Lock()
	defer x.viewLock.Unlock()
	return newView(x.state.Load(), x.pinnedRows, x.rowCache, x.compactSpan)
}

// clone returns a view of the same position, which the caller closes.
func (v *view) clone() *view { return newView(v.State, v.pinned, v.rowCache, v.source.compactSpan) }

func newView(viewed *rows.State, pinned *pinnedRows, cache *rowCache, compactSpan func(start, end []byte)) *view {
	pinned.referenceCount.Add(1)
	v := &view{
		pinned: pinned, rowCache: cache,
		source: pebbleSource{createIterator: pinned.createIterator, compactSpan: compactSpan},
	}
	v.State, v.Source = viewed, &v.source
	return v
}

func (v *view) close() error { return errors.Join(v.Close(), v.pinned.release()) }

// readView runs read on the newest view. If it returns an error, the results of read are invalid.
func (x *Index) readView(read func(*view)) error {
	return x.useDatabase(func() error { return x.readLockedView(read) })
}

// readLockedView is readView for a caller that holds databaseLock.
func (x *Index) readLockedView(read func(*view)) error {
	opened := x.openView()
	read(opened)
	if err := opened.close(); err != nil {
		return fmt.Errorf("read the index: %w", err)
	}
	return nil
}

// ReadView runs read on the newest view, past the caches. If it returns an error, the results of read are invalid.
func (x *Index) ReadView(read func(*query.View)) error {
	return x.readView(func(v *view) { read(&v.View) })
}

// findCachedCurrent is ReadCurrent from the row cache alone, and from the Bloom filters if usesFilters is set.
func (v *view) findCachedCurrent(target indexcmd.ObjectKey, usesFilters bool) (row *rows.Version, isCached bool) {
	key := rows.TableCurrent.AppendObjectKey(v.buffer[:0], target)
	v.buffer, isCached = v.rowCache.get(key, v.Position.Index, key)
	if value := v.buffer[len(key):]; len(value) > 0 {
		row = v.DecodeVersion(target.Key, value, rows.TableCurrent)
	}
	return row, isCached || (usesFilters && !v.pinned.tables.mayContain(key))
}

// readCachedCurrent is ReadCurrent through the row cache and the table files.
func (v *view) readCachedCurrent(target indexcmd.ObjectKey) *rows.Version {
	key := rows.TableCurrent.AppendObjectKey(v.buffer[:0], target)
	var isCached bool
	v.buffer, isCached = v.rowCache.get(key, v.Position.Index, key)
	value := v.buffer[len(key):]
	if !isCached {
		// An absence that the Bloom filters show needs no room in the cache.
		if value = v.readStoredCurrent(key); v.Err() == nil && (len(value) > 0 || v.pinned.tables.mayContain(key)) {
			v.rowCache.fill(key, value, v.Position.Index)
		}
	}
	if len(value) == 0 {
		return nil
	}
	return v.DecodeVersion(target.Key, value, rows.TableCurrent)
}

// readStoredCurrent returns the value of a row, which is empty if it is absent. It may append to key.
func (v *view) readStoredCurrent(key []byte) []byte {
	var isKnown bool
	if v.buffer, isKnown = v.pinned.tables.appendRow(key, key); !isKnown {
		return v.Get(key)
	}
	value, err := v.source.unpackValue(key, v.buffer[len(key):])
	v.RecordError(err)
	return value
}
