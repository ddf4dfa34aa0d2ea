package index

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"sync"

	"photostore/internal/base/pebblecheck"
	"photostore/internal/meta/index/rows"

	"github.com/cockroachdb/pebble/v2"
)

// writeSet holds the writes of one transaction. It implements apply.Writer.
//
// Pebble's indexed batch would do that too, but it inserts each write into a skiplist that a PUT
// never reads. So a write is only appended to the list of its table, which has two consumers:
//
//   - A read of the table first copies the list's new writes into a writeOverlay.
//   - The commit stores all lists atomically. It sorts them, so that the writes share most of their
//     path through the memtable.
type writeSet struct {
	// data has the key and the value of each write, in the order of the writes.
	data []byte
	// lists is indexed by table. writtenTables names those that are not empty.
	lists         [256][]rowWrite
	writtenTables []rows.Table
}

// rowWrite locates a write in writeSet.data. Its value, or the end of its range, follows its key.
type rowWrite struct {
	keyStart, keyEnd, valueEnd int
	kind                       pebble.InternalKeyKind
}

const (
	typicalVersionSize = 512
	// maxRetainedBatchBytes lets Pebble reuse the buffer of the largest transaction, instead of growing a new one.
	maxRetainedBatchBytes = 8 << 20
)

var writeSets = sync.Pool{New: func() any { return new(writeSet) }}

// newWriteSet returns an empty set.
func newWriteSet() *writeSet { return writeSets.Get().(*writeSet) }

// release lets newWriteSet reuse the memory.
func (w *writeSet) release() {
	for _, source := range w.writtenTables {
		w.lists[source] = w.lists[source][:0]
	}
	w.data, w.writtenTables = w.data[:0], w.writtenTables[:0]
	writeSets.Put(w)
}

// clone returns a set that can be sorted and packed while w is read.
func (w *writeSet) clone() *writeSet {
	copied := newWriteSet()
	copied.data, copied.writtenTables = append(copied.data, w.data...), append(copied.writtenTables, w.writtenTables...)
	for _, source := range w.writtenTables {
		copied.lists[source] = append(copied.lists[source], w.lists[source]...)
	}
	return copied
}

func (w *writeSet) SetRow(key, value []byte) { w.addWrite(pebble.InternalKeyKindSet, key, value) }

func (w *writeSet) DeleteRow(key []byte) { w.addWrite(pebble.InternalKeyKindDelete, key, nil) }

func (w *writeSet) DeleteRange(lower, upper []byte) {
	w.addWrite(pebble.InternalKeyKindRangeDelete, lower, upper)
}

func (w *writeSet) addWrite(kind pebble.InternalKeyKind, key, value []byte) {
	keyStart, list := len(w.data), &w.lists[key[0]]
	if len(*list) == 0 {
		w.writtenTables = append(w.writtenTables, rows.Table(key[0]))
	}
	w.data = append(append(w.data, key...), value...)
	*list = append(*list, rowWrite{keyStart, keyStart + len(key), len(w.data), kind})
}

// writtenRow is a rowWrite with its bytes.
type writtenRow struct {
	key, value []byte
	kind       pebble.InternalKeyKind
}

// scanTable yields the writes of source in the order of its list.
func (w *writeSet) scanTable(source rows.Table) iter.Seq[writtenRow] {
	return func(yield func(writtenRow) bool) {
		for _, write := range w.lists[source] {
			key, value := w.data[write.keyStart:write.keyEnd], w.data[write.keyEnd:write.valueEnd]
			if !yield(writtenRow{key, value, write.kind}) {
				return
			}
		}
	}
}

// listDeletedKeys returns copies of the keys that were deleted singly from tables.
func (w *writeSet) listDeletedKeys(tables []rows.Table) (keys [][]byte) {
	for _, source := range tables {
		for write := range w.scanTable(source) {
			if write.kind == pebble.InternalKeyKindDelete {
				keys = append(keys, slices.Clone(write.key))
			}
		}
	}
	return keys
}

// sortTables sorts the writes of each table, and drops those that a later one replaces. No read may follow.
func (w *writeSet) sortTables() {
	var sorters sync.WaitGroup
	sortList := func(source rows.Table) { w.lists[source] = sortWrites(w.data, w.lists[source]) }
	for _, source := range w.writtenTables {
		if len(w.lists[source]) < 2*rowsPerChunk {
			sortList(source)
		} else {
			sorters.Go(func() { sortList(source) })
		}
	}
	sorters.Wait()
}

// packVersions follows sortTables. It shows each write of source to observe, unless that is nil, and then packs its
// value if isPacking is set. observe is called concurrently.
func (w *writeSet) packVersions(source rows.Table, isPacking bool, observe func(key, value []byte)) {
	writes := w.lists[source]
	runInChunks(len(writes), func(start, end int) {
		buffer := make([]byte, 0, typicalVersionSize)
		for i := start; i < end; i++ {
			write := &writes[i]
			key, value := w.data[write.keyStart:write.keyEnd], w.data[write.keyEnd:write.valueEnd]
			if observe != nil {
				observe(key, value)
			}
			if isPacking && write.kind == pebble.InternalKeyKindSet {
				buffer = appendStoredVersion(buffer[:0], key, value)
				write.valueEnd = write.keyEnd + copy(value, buffer)
			}
		}
	})
}

// commit stores the writes without a sync. New iterators of the database then see them.
func (w *writeSet) commit(database *pebble.DB, chain *pebblecheck.Chain) (err error) {
	batch := database.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
	for _, source := range w.writtenTables {
		err = cmp.Or(err, appendWrites(batch, w.data, w.lists[source]))
	}
	// This changes no row. A flush puts the chain's links into a table of their own, which would overlap only its
	// neighbours. Pebble would stack hundreds of those in level 0, and every iterator would visit each.
	if err = cmp.Or(err, batch.Delete(chainKeyPrefix, nil)); err == nil {
		err = chain.Commit(batch, pebble.NoSync)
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
