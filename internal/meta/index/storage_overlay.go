package index

import (
	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/meta/index/rows"
)

// writeOverlay shows a transaction the database with the writes of its predecessors and its own.
type writeOverlay struct {
	database     *pebble.DB
	predecessors []*writeSet
	writes       *writeSet
	// batch is an indexed batch that is never committed. It is nil until the first read.
	batch *pebble.Batch
	// For each table in indexedCounts, batch has the predecessors' writes, and then that many of writes.
	indexedCounts map[rows.Table]int
}

// indexTable shows the writes to source to the iterators that are created or refreshed later.
func (o *writeOverlay) indexTable(source rows.Table) error {
	if o.batch == nil {
		o.batch, o.indexedCounts = o.database.NewIndexedBatch(), map[rows.Table]int{}
	}
	indexedCount, hasPredecessors := o.indexedCounts[source]
	if !hasPredecessors {
		for _, predecessor := range o.predecessors {
			if err := appendWrites(o.batch, predecessor.data, predecessor.lists[source]); err != nil {
				return err
			}
		}
	}
	o.indexedCounts[source] = len(o.writes.lists[source])
	return appendWrites(o.batch, o.writes.data, o.writes.lists[source][indexedCount:])
}

// createIterator must follow a call of indexTable.
func (o *writeOverlay) createIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return o.batch.NewIter(options)
}

func (o *writeOverlay) close() error {
	if o.batch == nil {
		return nil
	}
	return o.batch.Close()
}
