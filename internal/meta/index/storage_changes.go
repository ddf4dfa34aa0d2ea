package index

import (
	"encoding/binary"

	"photostore/internal/cluster/model"
)

// changeHash is the hash of an object key, of a bucket name or of an uploadScope.
//
// Invariant I6 needs the log index of the last change to each of them. A write leaves it in the new
// row of tableCurrent. Every other change, such as a delete, leaves no such row, and is recorded twice:
//
//   - in one of changeSlotCount slots, which are in memory and give an upper bound for all time;
//   - in tableRecentChange under the whole hash, for one to two grace periods.
//
// The slot alone clears almost every command. The rows are read only if the slot changed after the
// command's known index, so a long copy does not conflict with the deletes of other keys.
type changeHash uint64

const changeSlotCount = 1 << 18

// hashChange is 64-bit FNV-1a over name, seeded with the bucket ID. It is part of the format.
func hashChange(bucket model.BucketID, name string) changeHash {
	const offsetBasis, prime = 14695981039346656037, 1099511628211
	hash := (offsetBasis ^ uint64(bucket)) * prime
	for i := range len(name) {
		hash = (hash ^ uint64(name[i])) * prime
	}
	return changeHash(hash)
}

func (h changeHash) getSlot() uint64 { return uint64(h^h>>32) % changeSlotCount }

// getChangePeriod numbers the grace periods, by which the rows of tableRecentChange are dropped.
func (s *state) getChangePeriod() uint64 { return uint64(s.Generation / model.GenerationsPerGrace) }

// storeChanges runs at the end of a batch, so that its commands do not conflict with each other.
func (t *transaction) storeChanges() {
	value := binary.AppendUvarint(nil, uint64(t.batch.index))
	for _, hash := range t.batch.changes {
		t.changeIndexes[hash.getSlot()] = t.batch.index
		t.setRow(tableChange.encodeNumber(hash.getSlot()), value)
		if t.Format >= model.Format2 {
			t.setRow(tableRecentChange.encodeNumbers(t.getChangePeriod(), uint64(hash)), value)
		}
	}
	t.batch.changes = t.batch.changes[:0]
	clear(t.batch.replacedIndexes)
}

// findChangeAfter returns the log index of a change to hash after knownIndex, or zero. If knownIndex
// is older than tableRecentChange, the change may belong to another hash of the slot.
func (t *transaction) findChangeAfter(hash changeHash, knownIndex model.LogIndex) model.LogIndex {
	slotIndex := t.changeIndexes[hash.getSlot()]
	if slotIndex <= knownIndex {
		return 0
	}
	if t.Format < model.Format2 || knownIndex < t.RecentChangesStart {
		return slotIndex
	}
	period := t.getChangePeriod()
	value := t.get(tableRecentChange.encodeNumbers(period, uint64(hash)))
	if value == nil && period > 0 {
		value = t.get(tableRecentChange.encodeNumbers(period-1, uint64(hash)))
	}
	if value == nil {
		return 0
	}
	index, _ := t.decodeUvarint(value)
	if model.LogIndex(index) <= knownIndex {
		return 0
	}
	return model.LogIndex(index)
}

// trimRecentChanges is called in each new generation. It keeps the current and the previous period.
func (t *transaction) trimRecentChanges() {
	if t.Format < model.Format2 || t.Generation%model.GenerationsPerGrace != 0 {
		return
	}
	t.deleteRange(tableRecentChange.encodePrefix(), tableRecentChange.encodeNumber(t.getChangePeriod()-1))
	t.RecentChangesStart = t.ChangePeriodStart
	t.ChangePeriodStart = t.batch.index
}
