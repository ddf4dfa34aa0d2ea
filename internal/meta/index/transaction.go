package index

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// Apply implements consensus.StateMachine. A proposal is an encoded indexcmd.Batch, and its result an
// encoded indexcmd.BatchResult.
func (x *Index) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	start := time.Now()
	results := make([][]byte, len(proposals))
	err := x.runTransaction(position, func(t *apply.Transaction) {
		batches := x.decodeBatches(proposals)
		x.batchCache.dropBatches(position.Index)
		x.prefetchRows(t, batches)
		for i, batch := range batches {
			results[i] = t.ApplyProposal(proposals[i].Index, batch.decoded)
		}
	})
	if err != nil {
		return nil, err
	}
	x.metrics.applyDuration.Observe(time.Since(start).Seconds())
	return results, nil
}

// runTransaction stores the writes of run together with position, and publishes the new view.
func (x *Index) runTransaction(position model.AppliedPosition, run func(*apply.Transaction)) error {
	return x.useDatabase(func() error {
		x.transactionLock.Lock()
		defer x.transactionLock.Unlock()
		writes := openWriteSet(x.database)
		source := &pebbleSource{
			createIterator: writes.createIterator, indexTable: writes.indexTable, compactSpan: x.compactSpan,
		}
		writer := &transactionWriter{index: x, writes: writes, logIndex: position.Index}
		t := apply.Begin(x.state.Load(), x.applyCaches, source, writer, position)
		run(t)
		next, err := t.Finish()
		deletedKeys := writes.listDeletedKeys(listedTables)
		if err == nil {
			x.keyFilters.storeFilter(writer)
			writes.chain = x.chain
			err = writes.commit()
		}
		if err := errors.Join(err, writes.close()); err != nil {
			return fmt.Errorf("apply the log up to index %d: %w", position.Index, err)
		}
		x.metrics.skippedTombstones.Add(float64(source.tombstoneCount))
		x.metrics.commands.Add(float64(t.Statistics.CommandCount))
		for _, code := range t.Statistics.Rejections {
			x.metrics.rejections.WithLabelValues(string(code)).Inc()
		}
		defer x.sampleDeletions(deletedKeys)
		return x.publishView(next)
	})
}

// transactionWriter implements apply.Writer. It writes through the row cache and the key filters.
type transactionWriter struct {
	index  *Index
	writes *writeSet
	// logIndex is that of the first view that will show the writes.
	logIndex model.LogIndex
}

func (w *transactionWriter) SetRow(key, value []byte) {
	w.writeRow(pebble.InternalKeyKindSet, key, value)
}

func (w *transactionWriter) DeleteRow(key []byte) { w.writeRow(pebble.InternalKeyKindDelete, key, nil) }

func (w *transactionWriter) writeRow(kind pebble.InternalKeyKind, key, value []byte) {
	w.writes.addWrite(kind, key, value)
	if rows.Table(key[0]) == rows.TableCurrent {
		w.index.rowCache.write(key, value, w.logIndex)
		w.index.tableTracker.recordWrite(key, w.logIndex)
	}
}

func (w *transactionWriter) DeleteRange(lower, upper []byte) {
	w.writes.addWrite(pebble.InternalKeyKindRangeDelete, lower, upper)
}

func (w *transactionWriter) RecordCreatedKey(rowKey []byte) { w.index.keyFilters.addCreatedKey(rowKey) }
