package index

import (
	"encoding/binary"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/codec"
	"photostore/internal/model"
	"photostore/internal/ring"
	"photostore/internal/wire"
)

// transaction is the view that one Apply builds. A command checks everything before it writes.
type transaction struct {
	view
	writes   *pebble.Batch
	batch    *wire.Batch
	logIndex model.LogIndex
}

func (t *transaction) setRow(key, value []byte) { checkStorage(t.writes.Set(key, value, nil)) }
func (t *transaction) deleteRow(key []byte)     { checkStorage(t.writes.Delete(key, nil)) }

func (t *transaction) allocateID() uint64 {
	t.LastID++
	return t.LastID
}

func (x *Index) update(position model.AppliedPosition, modify func(*transaction)) (err error) {
	t := &transaction{view: *x.current.Load(), writes: x.database.NewIndexedBatch()}
	defer t.writes.Close()
	defer recoverStorageError(&err)
	t.rows = t.writes
	modify(t)
	t.Position = position
	t.setRow(newKey(tableHeader), codec.Marshal(&t.header))
	x.viewMutex.Lock()
	defer x.viewMutex.Unlock()
	checkStorage(t.writes.Commit(pebble.NoSync))
	next := t.view
	x.current.Store(&next)
	return nil
}

// Apply implements consensus.StateMachine.
func (x *Index) Apply(proposals []model.Proposal, position model.AppliedPosition) (results [][]byte, err error) {
	err = x.update(position, func(t *transaction) {
		for _, proposal := range proposals {
			results = append(results, t.applyProposal(proposal))
		}
	})
	return results, err
}

type session struct {
	_             struct{} `cbor:",toarray"`
	Generation    model.Generation
	AckedSequence uint64
}

func (t *transaction) applyProposal(proposal model.Proposal) []byte {
	refuse := func(code model.Code, message string) []byte {
		return codec.Marshal(wire.BatchResult{Error: model.Errorf(code, "%s", message)})
	}
	t.batch, t.logIndex = new(wire.Batch), proposal.Index
	batch := t.batch
	if err := codec.Unmarshal(proposal.Data, batch); err != nil || batch.Version != wire.BatchVersion {
		return refuse(model.CodeInvalidRequest, "the batch is malformed or has an unknown version")
	}
	if t.Cluster == 0 && len(batch.Commands) == 1 && batch.Commands[0].Initialize != nil {
		return codec.Marshal(wire.BatchResult{Results: []wire.CommandResult{{Error: t.initialize(batch.Commands[0].Initialize)}}})
	}
	if t.Cluster == 0 || batch.Cluster != t.Cluster || batch.Lineage != t.Lineage {
		return refuse(model.CodeWrongCluster, "the batch belongs to another cluster or lineage")
	}
	sessionKey, resultKey := newKey(tableSession, batch.Session), newKey(tableResult, batch.Session, batch.Sequence)
	if first := t.getRow(resultKey); first != nil {
		return first
	}
	current := decodeRow[session](t.getRow(sessionKey))
	if current == nil {
		current = &session{AckedSequence: batch.AckedSequence}
	}
	if batch.Generation < t.getFloor() || batch.Sequence <= current.AckedSequence {
		return refuse(model.CodeOutcomeUnknown, "the batch has expired")
	}
	for ; current.AckedSequence < batch.AckedSequence; current.AckedSequence++ {
		t.deleteRow(newKey(tableResult, batch.Session, current.AckedSequence+1))
	}
	current.Generation = max(current.Generation, batch.Generation)
	results := make([]wire.CommandResult, len(batch.Commands))
	for index := range batch.Commands {
		results[index].Error = t.applyCommand(&batch.Commands[index], &results[index])
	}
	encoded := codec.Marshal(wire.BatchResult{Results: results})
	t.setRow(sessionKey, codec.Marshal(current))
	t.setRow(resultKey, encoded)
	return encoded
}

func (t *transaction) applyCommand(command *wire.Command, result *wire.CommandResult) *model.Error {
	if target, hasTarget := command.GetObjectKey(); hasTarget {
		bucket, err := t.getBucket(target.Bucket)
		if err == nil {
			err = t.checkUnchanged(target, wire.ObjectKey{Key: bucket.Name})
		}
		if err == nil {
			err = t.applyObjectCommand(command, target, result)
		}
		if err == nil {
			t.recordChange(target)
		}
		return err
	}
	switch {
	case command.CreateUpload != nil:
		return t.createUpload(command.CreateUpload, result)
	case command.StageBlob != nil:
		return t.stageBlob(command.StageBlob)
	case command.PutPart != nil:
		return t.putPart(command.PutPart, result)
	case command.AbortUpload != nil:
		if _, err := t.getOpenUpload(*command.AbortUpload); err != nil {
			return err
		}
		t.removeUpload(*command.AbortUpload)
	case command.CreateBucket != nil:
		return t.createBucket(*command.CreateBucket)
	case command.UpdateBucket != nil:
		return t.updateBucket(command.UpdateBucket)
	case command.DeleteBucket != nil:
		return t.deleteBucket(*command.DeleteBucket)
	case command.CreateAccessKey != nil:
		t.createAccessKey(*command.CreateAccessKey)
	case command.RevokeAccessKey != nil:
		if t.accessKeys[*command.RevokeAccessKey] == nil {
			return model.Errorf(model.CodeNotFound, "access key %q does not exist", *command.RevokeAccessKey)
		}
		t.beginConfigChange()
		delete(t.accessKeys, *command.RevokeAccessKey)
		t.deleteRow(append(newKey(tableAccessKey), *command.RevokeAccessKey...))
	case command.UpdateSettings != nil:
		update := command.UpdateSettings
		replaceValue(&t.Settings.RepairDelay, update.RepairDelay)
		replaceValue(&t.Settings.GCGrace, update.GCGrace)
		replaceValue(&t.Settings.UploadExpiry, update.UploadExpiry)
		replaceValue(&t.Settings.BackgroundBytesPerSecond, update.BackgroundBytesPerSecond)
		replaceValue(&t.Settings.BackgroundPaused, update.BackgroundPaused)
		replaceValue(&t.Settings.CollectionEnabled, update.CollectionEnabled)
		replaceValue(&t.Settings.IndexFull, update.IndexFull)
	case command.MapChange != nil:
		next, err := t.placement.Apply(command.MapChange, func(id model.PartitionID) bool { return t.getDigest(id).Count == 0 })
		if err != nil {
			return classifyError(err)
		}
		t.storeMap(next)
	case command.Housekeep != nil:
		t.housekeep(command.Housekeep)
	default:
		return model.Errorf(model.CodeInvalidRequest, "the command has no field that this version accepts")
	}
	return nil
}

func classifyError(err error) *model.Error { return model.Errorf(model.CodeOf(err), "%v", err) }

func replaceValue[Value any](field, value *Value) {
	if value != nil {
		*field = *value
	}
}

// checkUnchanged enforces invariant I6. A bucket's name is the key of bucket zero.
func (t *transaction) checkUnchanged(targets ...wire.ObjectKey) *model.Error {
	for _, target := range targets {
		changed, _ := binary.Uvarint(t.getRow(newChangeSlotKey(target)))
		if index := model.LogIndex(changed); index > t.batch.KnownIndex && index != t.logIndex {
			return model.Errorf(model.CodeConflict, "%q changed at index %d", target.Key, index)
		}
	}
	return nil
}

func (t *transaction) recordChange(target wire.ObjectKey) {
	t.setRow(newChangeSlotKey(target), binary.AppendUvarint(nil, uint64(t.logIndex)))
}

func (t *transaction) initialize(command *wire.Initialize) *model.Error {
	placement, err := ring.NewMap(command.PartitionCount, command.ReplicaCount)
	if err != nil {
		return classifyError(err)
	}
	t.Cluster, t.Lineage, t.Settings = t.batch.Cluster, 1, command.Settings
	t.storeMap(placement)
	t.createAccessKey(command.AccessKey)
	return nil
}

func (t *transaction) storeMap(next *ring.Map) {
	delta := next.DeltaSince(t.Map.Epoch)
	for _, node := range delta.Nodes {
		t.setRow(newKey(tableNode, uint64(node.ID)), codec.Marshal(node))
	}
	for _, partition := range delta.Partitions {
		t.setRow(newKey(tablePartition, uint64(partition.ID)), codec.Marshal(partition))
	}
	t.Map, t.placement = delta.Header, next
}

func (t *transaction) beginConfigChange() {
	t.ConfigVersion++
	t.buckets, t.bucketIDs, t.accessKeys = maps.Clone(t.buckets), maps.Clone(t.bucketIDs), maps.Clone(t.accessKeys)
}

func (t *transaction) createAccessKey(key model.AccessKey) {
	t.beginConfigChange()
	key.CreatedAt = t.batch.Time
	t.accessKeys[key.ID] = &key
	t.setRow(append(newKey(tableAccessKey), key.ID...), codec.Marshal(&key))
}

func (t *transaction) storeBucket(bucket *model.Bucket) {
	t.beginConfigChange()
	t.buckets[bucket.ID], t.bucketIDs[bucket.Name] = bucket, bucket.ID
	t.setRow(newKey(tableBucket, uint64(bucket.ID)), codec.Marshal(bucket))
	t.recordChange(wire.ObjectKey{Key: bucket.Name})
}

func (t *transaction) createBucket(bucket model.Bucket) *model.Error {
	if t.bucketIDs[bucket.Name] != 0 {
		return model.Errorf(model.CodeBucketExists, "The bucket %q already exists.", bucket.Name)
	}
	if err := t.checkUnchanged(wire.ObjectKey{Key: bucket.Name}); err != nil {
		return err
	}
	bucket.ID, bucket.CreatedAt = model.BucketID(t.allocateID()), t.batch.Time
	t.storeBucket(&bucket)
	return nil
}

func (t *transaction) getUnchangedBucket(id model.BucketID) (*model.Bucket, *model.Error) {
	bucket, err := t.getBucket(id)
	if err != nil {
		return nil, err
	}
	return bucket, t.checkUnchanged(wire.ObjectKey{Key: bucket.Name})
}

func (t *transaction) updateBucket(command *wire.UpdateBucket) *model.Error {
	current, err := t.getUnchangedBucket(command.Bucket)
	if err != nil {
		return err
	}
	bucket := *current
	if command.Versioning != model.VersioningOff {
		bucket.Versioning = command.Versioning
	}
	if command.SetLifecycle {
		bucket.Lifecycle = command.Lifecycle
	}
	if command.DocumentKind != "" {
		bucket.Documents = map[model.DocumentKind][]byte{}
		maps.Copy(bucket.Documents, current.Documents)
		bucket.Documents[command.DocumentKind] = command.Document
		if len(command.Document) == 0 {
			delete(bucket.Documents, command.DocumentKind)
		}
	}
	t.storeBucket(&bucket)
	return nil
}

func (t *transaction) deleteBucket(id model.BucketID) *model.Error {
	bucket, err := t.getUnchangedBucket(id)
	if err != nil {
		return err
	}
	if t.hasRows(newKey(tableObject, uint64(id))) || t.hasRows(newKey(tableVersion, uint64(id))) {
		return model.Errorf(model.CodeBucketNotEmpty, "The bucket that you tried to delete is not empty.")
	}
	t.scanRows(newKey(tableUpload, uint64(id)), nil, func(key, _ []byte) bool {
		t.removeUpload(parseUploadKey(key))
		return true
	})
	t.beginConfigChange()
	delete(t.buckets, id)
	delete(t.bucketIDs, bucket.Name)
	t.deleteRow(newKey(tableBucket, uint64(id)))
	t.recordChange(wire.ObjectKey{Key: bucket.Name})
	return nil
}
