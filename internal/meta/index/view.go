package index

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/indexcmd"
)

// pinnedRows holds the rows of one applied position for as long as it has references.
type pinnedRows struct {
	// iterator is only cloned. Clone reads its receiver and changes only atomic counts, so it needs no
	// lock, for which every reader would wait whenever its holder is descheduled.
	iterator       *pebble.Iterator
	referenceCount atomic.Int32
	// keyFilter may be nil.
	keyFilter *keyFilter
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
func (x *Index) publishView(next *state) error {
	iterator, err := x.database.NewIter(nil)
	if err != nil {
		return err
	}
	rows := &pinnedRows{iterator: iterator, keyFilter: x.keyFilters.selectFilter()}
	rows.referenceCount.Store(1)
	x.viewLock.Lock()
	previous := x.pinnedRows
	x.pinnedRows = rows
	x.state.Store(next)
	x.viewLock.Unlock()
	x.renewKeyFilter()
	return previous.release()
}

// view is the index as of one applied position. Only clone is safe for concurrent use.
type view struct {
	*state
	rowReader
	rows     *pinnedRows
	rowCache *rowCache
	// buffer is reused by findCachedCurrent.
	buffer []byte
	// documentBytes sums the documents of the buckets that lookups have returned.
	documentBytes int
}

// openView pins the newest view. The caller holds databaseLock and closes the view.
func (x *Index) openView() *view {
	x.viewLock.Lock()
	defer x.viewLock.Unlock()
	newest := view{
		state: x.state.Load(), rows: x.pinnedRows, rowCache: x.rowCache,
		rowReader: rowReader{compactSpan: x.compactSpan},
	}
	return newest.clone()
}

// clone returns a view of the same position, which the caller closes.
func (v *view) clone() *view {
	v.rows.referenceCount.Add(1)
	return &view{
		state: v.state, rows: v.rows, rowCache: v.rowCache,
		rowReader: rowReader{createIterator: v.rows.createIterator, compactSpan: v.compactSpan},
	}
}

func (v *view) close() error { return errors.Join(v.rowReader.close(), v.rows.release()) }

// readView runs read on the newest view. If it returns an error, the results of read are invalid.
func (x *Index) readView(read func(*view)) error {
	return x.useDatabase(func() error {
		opened := x.openView()
		read(opened)
		if err := opened.close(); err != nil {
			return fmt.Errorf("read the index: %w", err)
		}
		return nil
	})
}

// findCachedCurrent is readCurrent from the key filter and the row cache alone.
func (v *view) findCachedCurrent(target indexcmd.ObjectKey) (row *versionRow, isCached bool) {
	key := tableCurrent.appendObjectKey(v.buffer[:0], target)
	if !v.rows.keyFilter.mayContain(key) {
		v.buffer = key
		return nil, true
	}
	v.buffer, isCached = v.rowCache.get(key, v.Position.Index, key)
	if value := v.buffer[len(key):]; len(value) > 0 {
		row = v.decodeVersion(target.Key, value, tableCurrent)
	}
	return row, isCached
}

// readCachedCurrent is readCurrent through the key filter and the row cache.
func (v *view) readCachedCurrent(target indexcmd.ObjectKey) *versionRow {
	if row, isCached := v.findCachedCurrent(target); isCached {
		return row
	}
	v.buffer = tableCurrent.appendObjectKey(v.buffer[:0], target)
	value := v.get(v.buffer)
	if v.err == nil {
		v.rowCache.fill(v.buffer, value, v.Position.Index)
	}
	return v.decodeVersion(target.Key, value, tableCurrent)
}
