package index

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// A transaction has two stages, which take about the same time. Each is serial, but the first stage of one
// transaction may overlap the second stage of earlier ones.
//
//  1. Execution runs the commands under Index.executionLock. It changes only Index.applyCaches.
//  2. Storage commits the writes to Pebble under Index.storageLock, and publishes a view.
//
// Execution reads the database through the writes of all its predecessors that were not stored when it began. One of
// them may be stored meanwhile. That changes no read, because repeating its writes changes no row.

// transaction is the immutable outcome of an execution.
type transaction struct {
	state  *rows.State
	writes *writeSet
	// results has an element for each proposal.
	results        [][]byte
	statistics     apply.Statistics
	tombstoneCount int
	executionTime  time.Duration
}

// transactionQueue holds the executed transactions in order. It is safe for concurrent use.
type transactionQueue struct {
	mutex        sync.Mutex
	transactions []*transaction
	// The first storedCount are in the newest view. The execution in progress may still read their writes.
	storedCount int
}

// listUnstored releases the stored transactions, so only the start of an execution calls it.
func (q *transactionQueue) listUnstored() []*transaction {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, stored := range q.transactions[:q.storedCount] {
		stored.writes.release()
	}
	q.transactions, q.storedCount = slices.Delete(q.transactions, 0, q.storedCount), 0
	return slices.Clone(q.transactions)
}

func (q *transactionQueue) push(executed *transaction) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.transactions = append(q.transactions, executed)
}

// findNext returns the oldest transaction that is not stored, or nil.
func (q *transactionQueue) findNext() *transaction {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.storedCount == len(q.transactions) {
		return nil
	}
	return q.transactions[q.storedCount]
}

func (q *transactionQueue) markNextStored() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.storedCount++
}

func (q *transactionQueue) clear() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.transactions, q.storedCount = nil, 0
}

// StartApply implements consensus.StateMachine. It is the execution.
func (x *Index) StartApply(proposals []model.Proposal, position model.AppliedPosition) error {
	return x.executeBatches(proposals, x.decodeBatches(proposals), position)
}

func (x *Index) executeBatches(
	proposals []model.Proposal, batches []*sharedBatch, position model.AppliedPosition,
) error {
	return x.executeTransaction(position, func(t *apply.Transaction, predecessors []*writeSet) [][]byte {
		x.batchCache.dropBatches(position.Index)
		x.prefetchRows(t, batches, predecessors)
		results := make([][]byte, len(proposals))
		for i, batch := range batches {
			results[i] = t.ApplyProposal(proposals[i].Index, batch.decoded)
			t.RecordPlacement(proposals[i].Index)
		}
		return results
	})
}

// Apply implements consensus.StateMachine. A proposal is an encoded indexcmd.Batch, and its result an
// encoded indexcmd.BatchResult.
func (x *Index) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	if x.transactions.findNext() == nil {
		if err := x.StartApply(proposals, position); err != nil {
			return nil, err
		}
	}
	return x.storeTransaction(position)
}

// runTransaction stores the writes of run together with position, and publishes the new view.
func (x *Index) runTransaction(position model.AppliedPosition, run func(*apply.Transaction)) error {
	err := x.executeTransaction(position, func(t *apply.Transaction, _ []*writeSet) [][]byte {
		run(t)
		t.RecentPlacements = nil // The changes of run belong to no entry.
		t.RecordPlacement(position.Index)
		return nil
	})
	if err == nil {
		_, err = x.storeTransaction(position)
	}
	return err
}

func (x *Index) executeTransaction(
	position model.AppliedPosition, run func(t *apply.Transaction, predecessors []*writeSet) (results [][]byte),
) error {
	return x.useDatabase(func() error {
		x.executionLock.Lock()
		defer x.executionLock.Unlock()
		start := time.Now()
		unstored := x.transactions.listUnstored()
		previous, overlay := x.state.Load(), writeOverlay{database: x.database, writes: newWriteSet()}
		for _, predecessor := range unstored {
			previous, overlay.predecessors = predecessor.state, append(overlay.predecessors, predecessor.writes)
		}
		source := &pebbleSource{
			createIterator: overlay.createIterator, indexTable: overlay.indexTable, compactSpan: x.compactSpan,
		}
		t := apply.Begin(previous, x.applyCaches, source, overlay.writes, position)
		results := run(t, overlay.predecessors)
		next, err := t.Finish()
		if err := errors.Join(err, overlay.close()); err != nil {
			return fmt.Errorf("apply the log up to index %d: %w", position.Index, err)
		}
		x.transactions.push(&transaction{
			state: next, writes: overlay.writes, results: results,
			statistics: t.Statistics, tombstoneCount: source.tombstoneCount, executionTime: time.Since(start),
		})
		return nil
	})
}

// storeTransaction stores the oldest executed transaction, which must lead to position, and returns its results.
func (x *Index) storeTransaction(position model.AppliedPosition) (results [][]byte, _ error) {
	err := x.useDatabase(func() error {
		x.storageLock.Lock()
		defer x.storageLock.Unlock()
		start, next := time.Now(), x.transactions.findNext()
		if next == nil || next.state.Position.Index != position.Index {
			return fmt.Errorf("the next executed transaction does not end at log index %d", position.Index)
		}
		deletedKeys := next.writes.listDeletedKeys(listedTables)
		if err := x.commitWrites(next); err != nil {
			return fmt.Errorf("apply the log up to index %d: %w", position.Index, err)
		}
		if err := x.publishView(next.state); err != nil {
			return err
		}
		x.transactions.markNextStored()
		x.sampleDeletions(deletedKeys)
		x.metrics.recordTransaction(next, time.Since(start))
		results = next.results
		return nil
	})
	return results, err
}

// commitWrites stores the writes of next, through the row cache and the filter of recent keys.
func (x *Index) commitWrites(next *transaction) error {
	writes, logIndex := next.writes.clone(), next.state.Position.Index
	defer writes.release()
	if watch := x.gapWatch; watch != nil {
		for write := range writes.scanTable(rows.Table(watch.deletedKey[0])) {
			if write.kind == pebble.InternalKeyKindSet {
				watch.excludeRow(write.key)
			}
		}
	}
	for write := range writes.scanTable(rows.TableCurrent) {
		x.tableTracker.recordWrite(write.key, logIndex)
	}
	writes.sortTables()
	writes.packVersions(rows.TableCurrent, x.isPackingState(next.state), func(key, value []byte) {
		x.rowCache.write(key, value, logIndex)
	})
	writes.packVersions(rows.TableHistory, x.isPackingState(next.state), nil)
	return writes.commit(x.database, x.chain)
}
