package apply

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// maxDataKeyCount bounds rotation, because every process holds all keys. An import is never refused.
const maxDataKeyCount = 10_000

func (t *Transaction) addDataKey(command *indexcmd.AddDataKey) error {
	key, known := command.Key, t.DataKeys
	existing, isImport := known.KeysByID[key.ID], key.Sequence != 0
	switch {
	case t.Format < model.Format2:
		return model.Errorf(model.CodeInvalidRequest, "data keys need format %d, and the cluster has format %d",
			model.Format2, t.Format)
	case key.ID != key.ComputeID():
		return model.Errorf(model.CodeInvalidArgument, "data key %s has the secret of key %s", key.ID, key.ComputeID())
	case existing != nil && existing.Secret != key.Secret:
		return model.Errorf(model.CodeInvalidArgument, "another data key has the ID %s", key.ID)
	case existing != nil && existing.AwaitsBackup && !key.AwaitsBackup:
		// A backup holds the key now.
		key = *existing
		key.AwaitsBackup = false
		t.storeDataKey(key)
		return nil
	case existing != nil, command.IfFirst && len(known.Keys) > 0:
		return nil
	case !isImport && len(known.Keys) >= maxDataKeyCount:
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster has %d data keys, which is the limit", len(known.Keys))
	}
	if !isImport {
		key.Sequence, key.CreatedAt = 1, t.batch.time
		if len(known.Keys) > 0 {
			key.Sequence = known.Keys[len(known.Keys)-1].Sequence + 1
		}
	}
	// An imported key may have sealed before the restore. Without backups, none would ever end the wait.
	key.AwaitsBackup = key.AwaitsBackup && t.Format >= model.Format4 && !isImport && len(known.Keys) > 0 &&
		t.Settings.LastBackupAt != 0
	t.storeDataKey(key)
	return nil
}

// addFirstDataKey applies indexcmd.Command.FirstDataKey, which may be nil.
func (t *Transaction) addFirstDataKey(key *model.DataKey) error {
	if key == nil || t.Format < model.Format4 {
		return nil
	}
	return t.addDataKey(&indexcmd.AddDataKey{Key: *key, IfFirst: true})
}

// ActivateRestoredKey ends the wait of the newest key, which the restored backup holds.
func (t *Transaction) ActivateRestoredKey() {
	if keys := t.DataKeys.Keys; len(keys) > 0 && keys[len(keys)-1].AwaitsBackup {
		key := keys[len(keys)-1]
		key.AwaitsBackup = false
		t.storeDataKey(key)
	}
}

func (t *Transaction) refuseFormerKeys() {
	if key := t.DataKeys.KeysByID[t.DataKeys.GetSealingKey()]; key != nil && t.Format >= model.Format4 {
		t.MinKeySequence = key.Sequence
	}
}

// checkNewSeals also refuses a write that a re-encryption would miss.
func (t *Transaction) checkNewSeals(seals model.Seals) error {
	for _, seal := range seals {
		if key := t.DataKeys.KeysByID[seal.Key]; key != nil && key.Sequence < t.MinKeySequence {
			return model.Errorf(model.CodeUnavailable,
				"the upload began under data key %s, which a re-encryption has replaced; repeat the request", seal.Key)
		}
	}
	return t.CheckSeals(seals)
}

func (t *Transaction) storeDataKey(key model.DataKey) {
	others := slices.DeleteFunc(slices.Clone(t.DataKeys.Keys),
		func(other model.DataKey) bool { return other.ID == key.ID })
	t.DataKeys = rows.NewDataKeySet(append(others, key))
	t.setRecord(rows.TableDataKey.EncodeNumber(uint64(key.ID)), &key)
}

// linkCompletionBlob appends the blob that records a completion, if command has one, to the blobs
// of object. It changes nothing if it fails.
func (t *Transaction) linkCompletionBlob(command *indexcmd.CompleteUpload, object *model.Object) error {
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
