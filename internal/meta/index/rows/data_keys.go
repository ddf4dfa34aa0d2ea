package rows

import (
	"slices"

	"photostore/internal/cluster/model"
)

// DataKeySet holds the rows of TableDataKey. It is replaced, never modified.
type DataKeySet struct {
	// Keys are in the order of model.CompareDataKeys.
	Keys     []model.DataKey
	KeysByID map[model.DataKeyID]*model.DataKey
}

// NewDataKeySet sorts keys and keeps them.
func NewDataKeySet(keys []model.DataKey) DataKeySet {
	slices.SortFunc(keys, model.CompareDataKeys)
	set := DataKeySet{Keys: keys, KeysByID: make(map[model.DataKeyID]*model.DataKey, len(keys))}
	for index := range keys {
		set.KeysByID[keys[index].ID] = &keys[index]
	}
	return set
}

func loadDataKeys(reader *Reader) DataKeySet {
	var keys []model.DataKey
	for _, key := range LoadRecords[model.DataKey](reader, TableDataKey) {
		keys = append(keys, *key)
	}
	return NewDataKeySet(keys)
}

// GetSealingKey returns the ID of the newest key that awaits no backup, or zero.
func (s DataKeySet) GetSealingKey() model.DataKeyID {
	for _, key := range slices.Backward(s.Keys) {
		if !key.AwaitsBackup {
			return key.ID
		}
	}
	return 0
}

// CheckSeals ensures that no manifest depends on a data key that the index lacks (invariant I11).
// A gateway can hold such a key between a restore and the key's import.
func (s *State) CheckSeals(seals model.Seals) error {
	for _, seal := range seals {
		if !seal.IsZero() && s.DataKeys.KeysByID[seal.Key] == nil {
			return model.Errorf(model.CodeUnavailable,
				"a blob is sealed with data key %s, which is not in the index", seal.Key)
		}
	}
	return nil
}
