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
	// These tell a member which entry of its own view must be stored before it answers (package commit).
	configChange, clientChange, controlChange, settingsChange atomic.Uint64
	recentKeys                                                recentKeys
}

func raiseIndex(value *atomic.Uint64, index uint64) { value.Store(max(value.Load(), index)) }

// RecordGlobalChange records that the entries up to index can change every key.
func (t *ChangeTable) RecordGlobalChange(index uint64) {
	for _, value := range []*atomic.Uint64{&t.globalChange, &t.configChange, &t.clientChange, &t.controlChange} {
		raiseIndex(value, index)
	}
}

// RecordVoterChange records that the entries up to index can change the voters. They change no answer, but a probe
// must report them as a change to every key.
func (t *ChangeTable) RecordVoterChange(index uint64) { raiseIndex(&t.globalChange, index) }

// RecordEffects records the effects of the commands in the log entry at index.
func (t *ChangeTable) RecordEffects(index uint64, effects []indexcmd.Effect) {
	for _, effect := range effects {
		switch {
		case effect.IsGlobal:
			t.RecordGlobalChange(index)
		case effect.Key != "":
			raiseIndex(&t.keyChanges[ComputeSlot(effect.Key)], index)
			target := indexcmd.ObjectKey{Bucket: effect.Bucket, Key: effect.Key}
			t.recentKeys.recordChange(keyChange{model.LogIndex(index), target})
			raiseIndex(&t.clientChange, index)
		case effect.ChangesUploads:
			raiseIndex(&t.clientChange, index)
		case effect.ChangesSettings:
			raiseIndex(&t.settingsChange, index)
			raiseIndex(&t.controlChange, index)
		default:
			raiseIndex(&t.controlChange, index)
		}
	}
}

// FindKeyChange bounds the last entry that can change a lookup of key.
func (t *ChangeTable) FindKeyChange(key string) model.LogIndex {
	return max(t.GetConfigChange(), model.LogIndex(t.keyChanges[ComputeSlot(key)].Load()))
}

// GetConfigChange bounds the last change to a bucket, an access key or anything else that every lookup reads.
func (t *ChangeTable) GetConfigChange() model.LogIndex { return model.LogIndex(t.configChange.Load()) }

// GetClientChange bounds the last change to those, to a key or to an upload.
func (t *ChangeTable) GetClientChange() model.LogIndex { return model.LogIndex(t.clientChange.Load()) }

// GetSettingsChange bounds the last change to a setting that GetConfigChange omits.
func (t *ChangeTable) GetSettingsChange() model.LogIndex {
	return model.LogIndex(t.settingsChange.Load())
}

// GetControlChange bounds the last change to anything but keys and uploads, such as the placement map and the floor.
func (t *ChangeTable) GetControlChange() model.LogIndex {
	return model.LogIndex(t.controlChange.Load())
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
