package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) recordKeyChange(target indexcmd.ObjectKey) {
	t.batch.changes = append(t.batch.changes, rows.HashChange(target.Bucket, target.Key))
}

func (t *Transaction) recordBucketChange(name string) {
	t.recordKeyChange(indexcmd.ObjectKey{Key: name})
}

func (t *Transaction) checkBucketUnchanged(name string, knownIndex model.LogIndex) error {
	if changed := t.findChangeAfter(rows.HashChange(0, name), knownIndex); changed != 0 {
		return model.Errorf(model.CodeConflict, "bucket %q changed at log index %d, after the known index %d",
			name, changed, knownIndex)
	}
	return nil
}

// uploadScope names what a command can undo of multipart uploads: one part, all parts of an upload
// if partNumber is zero, or all uploads of a bucket if upload is zero too. Only DeleteBucket checks
// the last, so a repeated CreateBucket records it as well.
type uploadScope struct {
	bucket     model.BucketID
	upload     model.UploadID
	partNumber int
}

func (s uploadScope) computeHash() rows.ChangeHash {
	return rows.HashChange(s.bucket, string(rows.EncodePartKey(s.upload, s.partNumber)))
}

func (t *Transaction) recordUploadChange(scopes ...uploadScope) {
	for _, scope := range scopes {
		t.batch.changes = append(t.batch.changes, scope.computeHash())
	}
}

func (t *Transaction) checkUploadsUnchanged(scope uploadScope) error {
	if changed := t.findChangeAfter(scope.computeHash(), t.batch.knownIndex); changed != 0 {
		return model.Errorf(model.CodeConflict, "a multipart upload changed at log index %d, after the known index %d",
			changed, t.batch.knownIndex)
	}
	return nil
}

// keyState is a key that a command is about to change.
type keyState struct {
	indexcmd.ObjectKey
	bucket *model.Bucket
	// current is the key's row in rows.TableCurrent, or nil.
	current *rows.Version
	// WrittenIndex is that of the key's current version before this batch, or zero.
	writtenIndex model.LogIndex
	// overtakingEdits has left the header, because the command may see the key's content.
	overtakingEdits []rows.OvertakingEdits
}

// openKey reads a key and checks that neither it nor its bucket changed after knownIndex.
func (t *Transaction) openKey(target indexcmd.ObjectKey, knownIndex model.LogIndex) (keyState, error) {
	bucket, err := t.FindBucket(target.Bucket)
	if err != nil {
		return keyState{}, err
	}
	if err := validateKey(target.Key); err != nil {
		return keyState{}, err
	}
	if err := t.checkBucketUnchanged(bucket.Name, knownIndex); err != nil {
		return keyState{}, err
	}
	current := t.loadCurrentRow(target)
	// The commands of a batch do not conflict with each other, but each has its own known index.
	writtenIndex, isReplaced := t.batch.replacedIndexes[target]
	switch {
	case !isReplaced && current != nil:
		writtenIndex = current.WrittenIndex
	case t.Format < model.Format2:
		writtenIndex = 0 // Release 0.1.0 ignores a version that the batch has replaced.
	}
	changed := max(writtenIndex, t.findChangeAfter(rows.HashChange(target.Bucket, target.Key), knownIndex))
	if isReplaced && t.conflictsWithBatch(knownIndex) {
		changed = t.batch.index
	}
	if changed > knownIndex {
		return keyState{}, model.Errorf(model.CodeConflict, "the key changed at log index %d, after the known index %d",
			changed, knownIndex)
	}
	key := keyState{ObjectKey: target, bucket: bucket, current: current, writtenIndex: writtenIndex}
	isOfKey := func(upload indexcmd.UploadRef) bool { return upload.Target == target }
	key.overtakingEdits = t.removeOvertakingEdits(isOfKey)
	return key, nil
}

// openKeyForWrite is openKey for a write with condition. After a conflict it prefers a failure of that condition,
// which is final for the client: a write that fails undoes nothing, so the present state may decide that.
func (t *Transaction) openKeyForWrite(target indexcmd.ObjectKey, condition indexcmd.Condition) (keyState, error) {
	key, err := t.openKey(target, t.batch.knownIndex)
	isConditional := condition != indexcmd.Condition{IfReversible: condition.IfReversible}
	if model.CodeOf(err) != model.CodeConflict || !isConditional || t.Format < model.Format5 {
		return key, err
	}
	if checkCondition(condition, t.readCurrentRow(target)) == nil {
		return key, err
	}
	// The caller's own check of the condition fails.
	return t.openKey(target, indexcmd.ExemptKnownIndex)
}

func (t *Transaction) readCurrentRow(target indexcmd.ObjectKey) *rows.Version {
	if current, isPrefetched := t.CurrentRows[target]; isPrefetched {
		return current
	}
	return t.ReadCurrent(target)
}

func validateKey(key string) error {
	if key == "" || len(key) > model.MaxKeySize {
		return model.Errorf(model.CodeInvalidArgument,
			"the key has %d bytes, expected 1 to %d", len(key), model.MaxKeySize)
	}
	return nil
}
