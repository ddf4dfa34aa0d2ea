package index

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// writeSet holds the writes of one transaction.
//
// Pebble's indexed batch would do that too, but it inserts each write into a skiplist that a PUT
// never reads, and the next command cannot run while it is being inserted into the memtable. So a
// write is only appended to the list of its table, which has two independent consumers:
//
//   - A read of the table first copies the list's new writes into the overlay, an indexed batch that
//     is never committed, and reads the database through it.
//   - A commit takes the new writes of all lists as one segment, which it stores atomically. It sorts
//     them, so that they share most of their path through the memtable.
//
// Segments are committed in order, all but the last in the background. A read need not wait for
// them: whichever of them it sees in the database, the overlay has the same writes or newer ones.
type writeSet struct {
	database *pebble.DB
	// overlay is nil until the first read.
	overlay *pebble.Batch
	// data has the key and the value of each write, in the order of the writes.
	data []byte
	// lists is indexed by table. writtenTables names those that are not empty.
	lists         [256]writeList
	writtenTables []table
	// lastCommit yields the first error of the background commits so far. It is nil if there is none to wait for.
	lastCommit chan error
}

type writeList struct {
	writes []rowWrite
	// The overlay has the first indexedCount writes, and the segments the first committedCount.
	indexedCount, committedCount int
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

// close waits for the commits that have started, and discards the later writes.
func (w *writeSet) close() error {
	err := waitForCommit(w.lastCommit)
	if w.overlay != nil {
		err = errors.Join(err, w.overlay.Close())
	}
	for _, source := range w.writtenTables {
		w.lists[source] = writeList{writes: w.lists[source].writes[:0]}
	}
	w.database, w.overlay, w.lastCommit, w.data, w.writtenTables = nil, nil, nil, w.data[:0], w.writtenTables[:0]
	writeSets.Put(w)
	return err
}

// addWrite keeps no reference to key or value. A deleted range lies within one table.
func (w *writeSet) addWrite(kind pebble.InternalKeyKind, key, value []byte) {
	keyStart, list := len(w.data), &w.lists[key[0]]
	if len(list.writes) == 0 {
		w.writtenTables = append(w.writtenTables, table(key[0]))
	}
	w.data = append(append(w.data, key...), value...)
	list.writes = append(list.writes, rowWrite{keyStart, keyStart + len(key), len(w.data), kind})
}

// indexTable shows the writes to source to the iterators that are created or refreshed later.
func (w *writeSet) indexTable(source table) error {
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

// listKeys returns copies of the keys that were set in tables, and of those that were deleted singly.
func (w *writeSet) listKeys(tables []table) (changes rowChanges) {
	byteCount := 0
	for _, source := range tables {
		for _, write := range w.lists[source].writes {
			byteCount += write.keyEnd - write.keyStart
		}
	}
	copies := make([]byte, 0, byteCount)
	for _, source := range tables {
		for _, write := range w.lists[source].writes {
			start := len(copies)
			copies = append(copies, w.data[write.keyStart:write.keyEnd]...)
			switch write.kind {
			case pebble.InternalKeyKindSet:
				changes.setKeys = append(changes.setKeys, copies[start:])
			case pebble.InternalKeyKindDelete:
				changes.deletedKeys = append(changes.deletedKeys, copies[start:])
			}
		}
	}
	return changes
}

// takeSegment returns a function that commits the writes since the last call, without a sync. The
// function may run concurrently with later writes and reads.
func (w *writeSet) takeSegment() (commit func() error) {
	lists := make([][]rowWrite, len(w.writtenTables))
	for i, source := range w.writtenTables {
		list := &w.lists[source]
		lists[i], list.committedCount = slices.Clone(list.writes[list.committedCount:]), len(list.writes)
	}
	database, data, previous := w.database, w.data, w.lastCommit
	w.lastCommit = nil
	return func() (err error) {
		batch := database.NewBatch()
		for _, writes := range lists {
			err = cmp.Or(err, appendWrites(batch, data, sortWrites(data, writes)))
		}
		err = cmp.Or(waitForCommit(previous), err)
		if err == nil {
			err = batch.Commit(pebble.NoSync)
		}
		return errors.Join(err, batch.Close())
	}
}

// isCommitting reports whether a background commit is in progress.
func (w *writeSet) isCommitting() bool { return w.lastCommit != nil && len(w.lastCommit) == 0 }

// startCommit commits the writes since the last segment in the background.
func (w *writeSet) startCommit() {
	commit, result := w.takeSegment(), make(chan error, 1)
	w.lastCommit = result
	go func() { result <- commit() }()
}

// commit returns once new iterators of the database see all writes.
func (w *writeSet) commit() error { return w.takeSegment()() }

func waitForCommit(result chan error) error {
	if result == nil {
		return nil
	}
	return <-result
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
