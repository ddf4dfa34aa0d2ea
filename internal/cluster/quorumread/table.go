package quorumread

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// A key has an element in each of two tables, by the low and by the high bits of its Slot. Both bound its last change,
// so the lower one does. A lookup needs ReadIndex if both belong to writes in flight: with 2,000 of those, one lookup
// in 4,000 does, and with the first table alone one in 130.
const (
	lowSlotCount  = 1 << 18
	highSlotShift = 16
)

// Slot is the hash of an object key. Up to release 0.5.0, it is only the part below lowSlotCount.
type Slot uint32

// ComputeSlot ignores the bucket, which commands name by ID and lookups by name.
func ComputeSlot(key string) Slot { return Slot(xxhash.Sum64String(key)) }

// ChangeTable bounds from above the log index of the last change to each key. It has one writer at a
// time and any number of readers. No value ever decreases, not even when its entry is overwritten.
type ChangeTable struct {
	// globalChange is the last entry that can change every key.
	globalChange atomic.Uint64
	lowChanges   [lowSlotCount]atomic.Uint64
	highChanges  [1 << (32 - highSlotShift)]atomic.Uint64
	// These tell a member which entry of its own view must be stored before it answers (package commit).
	lookupChange, configChange, clientChange, controlChange, settingsChange atomic.Uint64
	records                                                                 recordChanges
	recentKeys                                                              recentKeys
}

func raiseIndex(value *atomic.Uint64, index uint64) { value.Store(max(value.Load(), index)) }

// RecordGlobalChange records that the entries up to index can change every key.
func (t *ChangeTable) RecordGlobalChange(index uint64) {
	raiseIndex(&t.lookupChange, index)
	t.recordConfigChange(index)
}

// recordConfigChange raises globalChange too, because a probe names no bucket and no access key.
func (t *ChangeTable) recordConfigChange(index uint64) {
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
		case effect.Record != indexcmd.Record{}:
			t.records.recordEffect(index, effect.Record)
			t.recordConfigChange(index)
		case effect.IsGlobal:
			t.RecordGlobalChange(index)
		case effect.Key != "":
			slot := ComputeSlot(effect.Key)
			raiseIndex(&t.lowChanges[slot%lowSlotCount], index)
			raiseIndex(&t.highChanges[slot>>highSlotShift], index)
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

// FindKeyChange bounds the last entry that can change the object in a lookup of key.
func (t *ChangeTable) FindKeyChange(key string) model.LogIndex {
	return max(t.GetLookupChange(), t.findSlotChange(ComputeSlot(key)))
}

func (t *ChangeTable) findSlotChange(slot Slot) model.LogIndex {
	index := t.lowChanges[slot%lowSlotCount].Load()
	if slot >= lowSlotCount {
		index = min(index, t.highChanges[slot>>highSlotShift].Load())
	}
	return model.LogIndex(index)
}

// GetLookupChange bounds the last entry that can change every lookup.
func (t *ChangeTable) GetLookupChange() model.LogIndex { return model.LogIndex(t.lookupChange.Load()) }

// GetConfigChange bounds that, and the last change to a bucket or an access key.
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
		if index := t.findSlotChange(slot); index > baseIndex {
			changes = append(changes, Change{Position: position, Index: index})
		}
	}
	return baseIndex, changes
}
