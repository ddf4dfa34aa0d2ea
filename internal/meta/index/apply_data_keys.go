package index

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// maxDataKeyCount bounds rotation, because every process holds all keys. An import is never refused.
const maxDataKeyCount = 10_000

// dataKeySet holds the rows of tableDataKey. It is replaced, never modified.
type dataKeySet struct {
	// keys are in the order of model.CompareDataKeys.
	keys     []model.DataKey
	keysByID map[model.DataKeyID]*model.DataKey
}

func newDataKeySet(keys []model.DataKey) dataKeySet {
	slices.SortFunc(keys, model.CompareDataKeys)
	set := dataKeySet{keys: keys, keysByID: make(map[model.DataKeyID]*model.DataKey, len(keys))}
	for index := range keys {
		set.keysByID[keys[index].ID] = &keys[index]
	}
	return set
}

func loadDataKeys(rows *rowReader) dataKeySet {
	var keys []model.DataKey
	for _, key := range loadRecords[model.DataKey](rows, tableDataKey) {
		keys = append(keys, *key)
	}
	return newDataKeySet(keys)
}

// getSealingKey returns the ID of the newest key, or zero.
func (s dataKeySet) getSealingKey() model.DataKeyID {
	if len(s.keys) == 0 {
		return 0
	}
	return s.keys[len(s.keys)-1].ID
}

func (t *transaction) addDataKey(command *indexcmd.AddDataKey) error {
	key, known := command.Key, t.dataKeys
	existing, isImport := known.keysByID[key.ID], key.Sequence != 0
	switch {
	case t.Format < model.Format2:
		return model.Errorf(model.CodeInvalidRequest, "data keys need format %d, and the cluster has format %d",
			model.Format2, t.Format)
	case key.ID != key.ComputeID():
		return model.Errorf(model.CodeInvalidArgument, "data key %s has the secret of key %s", key.ID, key.ComputeID())
	case existing != nil && existing.Secret != key.Secret:
		return model.Errorf(model.CodeInvalidArgument, "another data key has the ID %s", key.ID)
	case existing != nil, command.IfFirst && len(known.keys) > 0:
		return nil
	case !isImport && len(known.keys) >= maxDataKeyCount:
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster has %d data keys, which is the limit", len(known.keys))
	}
	if !isImport {
		key.Sequence, key.CreatedAt = 1, t.batch.time
		if newest := known.keysByID[known.getSealingKey()]; newest != nil {
			key.Sequence = newest.Sequence + 1
		}
	}
	t.dataKeys = newDataKeySet(append(slices.Clone(known.keys), key))
	t.setRecord(tableDataKey.encodeNumber(uint64(key.ID)), &key)
	return nil
}

// checkSeals ensures that no manifest depends on a data key that the index lacks (invariant I11).
// A gateway can hold such a key between a restore and the key's import.
func (s *state) checkSeals(seals model.Seals) error {
	for _, seal := range seals {
		if !seal.IsZero() && s.dataKeys.keysByID[seal.Key] == nil {
			return model.Errorf(model.CodeUnavailable,
				"a blob is sealed with data key %s, which is not in the index", seal.Key)
		}
	}
	return nil
}

// linkCompletionBlob appends the blob that records a completion, if command has one, to the blobs
// of object. It changes nothing if it fails.
func (t *transaction) linkCompletionBlob(command *indexcmd.CompleteUpload, object *model.Object) error {
	if command.Placement == nil || t.Format < model.Format2 {
		return nil
	}
	added := &command.Object
	if len(added.Blobs) != 1 {
		return model.Errorf(model.CodeInvalidArgument, "the completion has a placement and %d blobs, expected 1",
			len(added.Blobs))
	}
	if err := t.linkBlobs(command.Upload.ID, added.Blobs, added.Seals, 0, command.Placement); err != nil {
		return err
	}
	object.Seals = object.Seals.AppendSeal(len(object.Blobs), added.Seals.GetSeal(0))
	object.Blobs = append(object.Blobs, added.Blobs[0])
	return nil
}
