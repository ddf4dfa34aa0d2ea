package quorumread

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// slotCount is part of the protocol. With 200 writes in flight, one lookup in 1,300 shares a slot
// with one of them, and so needs ReadIndex.
const slotCount = 1 << 18

// Slot is the hash of an object key.
type Slot uint32

// ComputeSlot ignores the bucket, which commands name by ID and lookups by name.
func ComputeSlot(key string) Slot { return Slot(xxhash.Sum64String(key) % slotCount) }

// ChangeTable bounds from above the log index of the last change to each key. It has one writer at a
// time and any number of readers. No value ever decreases, not even when its entry is overwritten.
type ChangeTable struct {
	// globalChange is the last entry that can change every key.
	globalChange atomic.Uint64
	keyChanges   [slotCount]atomic.Uint64
}

func raiseIndex(value *atomic.Uint64, index uint64) { value.Store(max(value.Load(), index)) }

// RecordGlobalChange records that the entries up to index can change every key.
func (t *ChangeTable) RecordGlobalChange(index uint64) { raiseIndex(&t.globalChange, index) }

// RecordEffects records the effects of the commands in the log entry at index.
func (t *ChangeTable) RecordEffects(index uint64, effects []indexcmd.Effect) {
	for _, effect := range effects {
		switch {
		case effect.IsGlobal:
			t.RecordGlobalChange(index)
		case effect.Key != "":
			raiseIndex(&t.keyChanges[ComputeSlot(effect.Key)], index)
		}
	}
}

// FindChanges returns the fields of a Probe for slots. The changes up to knownIndex are not listed.
func (t *ChangeTable) FindChanges(
	slots []Slot, knownIndex model.LogIndex,
) (baseIndex model.LogIndex, changes []Change) {
	baseIndex = max(model.LogIndex(t.globalChange.Load()), knownIndex)
	for position, slot := range slots {
		if index := model.LogIndex(t.keyChanges[slot%slotCount].Load()); index > baseIndex {
			changes = append(changes, Change{Position: position, Index: index})
		}
	}
	return baseIndex, changes
}
