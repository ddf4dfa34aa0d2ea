package apply

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// getChangePeriod numbers the grace periods, by which the rows of rows.TableRecentChange are dropped.
func (t *Transaction) getChangePeriod() uint64 {
	return uint64(t.Generation / model.GenerationsPerGrace)
}

// storeChanges runs at the end of a batch, so that its commands do not conflict with each other.
func (t *Transaction) storeChanges() {
	if len(t.batch.changes) > 0 && t.Format >= model.Format3 {
		t.ChangeTime = t.batch.time
	}
	value := binary.AppendUvarint(nil, uint64(t.batch.index))
	isExact := t.tryReserveIdleDeletes()
	if !isExact {
		// The slots have a fixed size. They now decide for every earlier known index.
		t.RecentChangesStart, t.ChangePeriodStart = t.batch.index, t.batch.index
	}
	for _, hash := range t.batch.changes {
		t.changeIndexes[hash.GetSlot()] = t.batch.index
		t.setRow(rows.TableChange.EncodeNumber(hash.GetSlot()), value)
		if t.Format >= model.Format2 && isExact {
			t.setRow(rows.TableRecentChange.EncodeNumbers(t.getChangePeriod(), uint64(hash)), value)
		}
	}
	t.batch.changes, t.batch.idleDeleteCount = t.batch.changes[:0], 0
	clear(t.batch.replacedIndexes)
}

// conflictsWithBatch reports whether the changes of the current batch count as changes after knownIndex.
func (t *Transaction) conflictsWithBatch(knownIndex model.LogIndex) bool {
	return t.batch.conflictsWithBatch && knownIndex < t.batch.index && t.Format >= model.Format6
}

// findChangeAfter returns the log index of a change to hash after knownIndex, or zero. If knownIndex
// is older than rows.TableRecentChange, the change may belong to another hash of the slot.
func (t *Transaction) findChangeAfter(hash rows.ChangeHash, knownIndex model.LogIndex) model.LogIndex {
	if t.conflictsWithBatch(knownIndex) && slices.Contains(t.batch.changes, hash) {
		return t.batch.index
	}
	slotIndex := t.changeIndexes[hash.GetSlot()]
	if slotIndex <= knownIndex {
		return 0
	}
	if t.Format < model.Format2 || knownIndex < t.RecentChangesStart {
		return slotIndex
	}
	period := t.getChangePeriod()
	value := t.Get(rows.TableRecentChange.EncodeNumbers(period, uint64(hash)))
	if value == nil && period > 0 {
		value = t.Get(rows.TableRecentChange.EncodeNumbers(period-1, uint64(hash)))
	}
	if value == nil {
		return 0
	}
	index, _ := t.DecodeUvarint(value)
	if model.LogIndex(index) <= knownIndex {
		return 0
	}
	return model.LogIndex(index)
}

// trimRecentChanges is called in each new generation. It keeps the current and the previous period.
func (t *Transaction) trimRecentChanges() {
	if t.Format < model.Format2 || t.Generation%model.GenerationsPerGrace != 0 {
		return
	}
	// Releases 0.3.0 and 0.4.0 read these rows to finish a restore, and a replay of their logs must keep them too.
	if !t.IsRestoreUnfinished() {
		end := rows.TableRecentChange.EncodeNumber(t.getChangePeriod() - 1)
		t.deleteRange(rows.TableRecentChange.EncodePrefix(), end)
	}
	t.RecentChangesStart = t.ChangePeriodStart
	t.ChangePeriodStart = t.batch.index
}
