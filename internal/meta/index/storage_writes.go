package index

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"photostore/internal/base/pebblecheck"
	"photostore/internal/meta/index/rows"

	"github.com/cockroachdb/pebble/v2"
)

// writeSet holds the writes of one transaction.
//
// Pebble's indexed batch would do that too, but it inserts each write into a skiplist that a PUT
// never reads. So a write is only appended to the list of its table, which has two consumers:
//
//   - A read of the table first copies the list's new writes into the overlay, an indexed batch that
//     is never committed, and reads the database through it.
//   - The commit stores all lists atomically. It sorts them, so that the writes share most of their
//     path through the memtable.
type writeSet struct {
	database *pebble.DB
	// chain links the commit to the previous one, unless it is nil.
	chain *pebblecheck.Chain
	// overlay is nil until the first read.
	overlay *pebble.Batch
	// data has the key and the value of each write, in the order of the writes.
	data []byte
	// lists is indexed by table. writtenTables names those that are not empty.
	lists         [256]writeList
	writtenTables []rows.Table
}

type writeList struct {
	writes []rowWrite
	// The overlay has the first indexedCount writes.
	indexedCount int
}

// rowWrite locates a write in writeSet.data. Its value, or the end of its range, follows its key.
type rowWrite struct {
	keyStart, keyEnd, valueEnd int
	kind                       pebble.InternalKeyKind
}

var writeSets = sync.Pool{New: func() any { return new(writeSet) }}

// openWriteSet returns an empty set, which the caller closes.
func openWriteSet(database *pebble.DB) *writeSet {
	writes := writeSets.Get().(*writeSet)
	writes.database = database
	return writes
}

// close discards the writes, unless they were committed.
func (w *writeSet) close() (err error) {
	if w.overlay != nil {
		err = w.overlay.Close()
	}
	for _, source := range w.writtenTables {
		w.lists[source] = writeList{writes: w.lists[source].writes[:0]}
	}
	w.database, w.chain, w.overlay, w.data, w.writtenTables = nil, nil, nil, w.data[:0], w.writtenTables[:0]
	writeSets.Put(w)
	return err
}

// addWrite keeps no reference to key or value. A deleted range lies within one table.
func (w *writeSet) addWrite(kind pebble.InternalKeyKind, key, value []byte) {
	keyStart, list := len(w.data), &w.lists[key[0]]
	if len(list.writes) == 0 {
		w.writtenTables = append(w.writtenTables, rows.Table(key[0]))
	}
	w.data = append(append(w.data, key...), value...)
	list.writes = append(list.writes, rowWrite{keyStart, keyStart + len(key), len(w.data), kind})
}

// indexTable shows the writes to source to the iterators that are created or refreshed later.
func (w *writeSet) indexTable(source rows.Table) error {
	if w.overlay == nil {
		w.overlay = w.database.NewIndexedBatch()
	}
	list := &w.lists[source]
	added := list.writes[list.indexedCount:]
	list.indexedCount = len(list.writes)
	return appendWrites(w.overlay, w.data, added)
}

// createIterator must follow a call of indexTable.
func (w *writeSet) createIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return w.overlay.NewIter(options)
}

// listDeletedKeys returns copies of the keys that were deleted singly from tables.
func (w *writeSet) listDeletedKeys(tables []rows.Table) (keys [][]byte) {
	for _, source := range tables {
		for _, write := range w.lists[source].writes {
			if write.kind == pebble.InternalKeyKindDelete {
				keys = append(keys, slices.Clone(w.data[write.keyStart:write.keyEnd]))
			}
		}
	}
	return keys
}

// commit stores the writes without a sync. New iterators of the database then see them.
func (w *writeSet) commit() (err error) {
	batch := w.database.NewBatch()
	for _, source := range w.writtenTables {
		err = cmp.Or(err, appendWrites(batch, w.data, sortWrites(w.data, w.lists[source].writes)))
	}
	if err == nil && w.chain != nil {
		err = w.chain.Commit(batch, pebble.NoSync)
	} else if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

// sortWrites sorts writes by key, and keeps the last one of each key. The order matters if one of them
// deletes a range, so such a list stays as it is.
func sortWrites(data []byte, writes []rowWrite) []rowWrite {
	isRange := func(write rowWrite) bool { return write.kind == pebble.InternalKeyKindRangeDelete }
	if slices.ContainsFunc(writes, isRange) {
		return writes
	}
	compareKeys := func(a, b rowWrite) int {
		return bytes.Compare(data[a.keyStart:a.keyEnd], data[b.keyStart:b.keyEnd])
	}
	slices.SortFunc(writes, func(a, b rowWrite) int { return cmp.Or(compareKeys(a, b), b.keyStart-a.keyStart) })
	return slices.CompactFunc(writes, func(a, b rowWrite) bool { return compareKeys(a, b) == 0 })
}

func appendWrites(batch *pebble.Batch, data []byte, writes []rowWrite) (err error) {
	for _, write := range writes {
		switch key, value := data[write.keyStart:write.keyEnd], data[write.keyEnd:write.valueEnd]; write.kind {
		case pebble.InternalKeyKindDelete:
			err = batch.Delete(key, nil)
		case pebble.InternalKeyKindRangeDelete:
			err = batch.DeleteRange(key, value, nil)
		default:
			err = batch.Set(key, value, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
