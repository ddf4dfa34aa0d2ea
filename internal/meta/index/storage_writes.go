package index

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// writeSet holds the writes of one transaction, and commits them atomically.
//
// Pebble's indexed batch would do that too, but it inserts each write into a skiplist that a PUT
// never reads. It also keeps the order of the commands, in which every insertion into the memtable
// misses the processor's cache. So a write is only appended to the list of its table, and:
//
//   - a read of that table first moves the list into an indexed batch, through which it reads;
//   - commit sorts the remaining lists, and keeps only the last write of each key.
//
// Invariant: a table's writes in the indexed batch are older than those in its list.
type writeSet struct {
	database *pebble.DB
	// indexed is nil until the first read.
	indexed *pebble.Batch
	// data has the key and the value of each write, in the order of the writes.
	data []byte
	// lists is indexed by table.
	lists [256][]rowWrite
}

// rowWrite locates a write in writeSet.data. Its value follows its key.
type rowWrite struct {
	keyStart, keyEnd, valueEnd int
	isDeletion                 bool
}

var writeSets = sync.Pool{New: func() any { return new(writeSet) }}

// openWriteSet returns an empty set, which the caller closes.
func openWriteSet(database *pebble.DB) *writeSet {
	writes := writeSets.Get().(*writeSet)
	writes.database = database
	return writes
}

func (w *writeSet) close() (err error) {
	if w.indexed != nil {
		err = w.indexed.Close()
	}
	w.database, w.indexed, w.data = nil, nil, w.data[:0]
	for source := range w.lists {
		w.lists[source] = w.lists[source][:0]
	}
	writeSets.Put(w)
	return err
}

// addWrite keeps no reference to key or value.
func (w *writeSet) addWrite(key, value []byte, isDeletion bool) {
	keyStart := len(w.data)
	w.data = append(append(w.data, key...), value...)
	w.lists[key[0]] = append(w.lists[key[0]], rowWrite{keyStart, keyStart + len(key), len(w.data), isDeletion})
}

// deleteRange removes the rows from lower, which is not empty, to before upper in the same table.
func (w *writeSet) deleteRange(lower, upper []byte) error {
	return errors.Join(w.indexTable(table(lower[0])), w.indexed.DeleteRange(lower, upper, nil))
}

// indexTable shows the writes to source to the iterators that are created or refreshed later.
func (w *writeSet) indexTable(source table) error {
	if w.indexed == nil {
		w.indexed = w.database.NewIndexedBatch()
	}
	return w.moveList(source, w.indexed)
}

// createIterator must follow a call of indexTable.
func (w *writeSet) createIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return w.indexed.NewIter(options)
}

func (w *writeSet) getKey(write rowWrite) []byte { return w.data[write.keyStart:write.keyEnd] }

// moveList appends the last write of each key in the list of source to batch, and empties the list.
func (w *writeSet) moveList(source table, batch *pebble.Batch) (err error) {
	list := w.lists[source]
	w.lists[source] = list[:0]
	slices.SortFunc(list, func(a, b rowWrite) int {
		return cmp.Or(bytes.Compare(w.getKey(a), w.getKey(b)), b.keyStart-a.keyStart)
	})
	var previousKey []byte
	for _, write := range list {
		key := w.getKey(write)
		switch {
		case err != nil || bytes.Equal(key, previousKey):
		case write.isDeletion:
			err = batch.Delete(key, nil)
		default:
			err = batch.Set(key, w.data[write.keyEnd:write.valueEnd], nil)
		}
		previousKey = key
	}
	return err
}

// commit makes the writes visible to new iterators of the database. It does not sync them.
func (w *writeSet) commit() (err error) {
	batch := w.database.NewBatch()
	if w.indexed != nil {
		err = batch.Apply(w.indexed, nil)
	}
	for source := range w.lists {
		if err == nil && len(w.lists[source]) > 0 {
			err = w.moveList(table(source), batch)
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}
