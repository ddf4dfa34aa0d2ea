package index

import (
	"encoding/binary"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// changeSlot is the hash of an object key, of a bucket name or of an uploadScope.
//
// Invariant I6 needs the log index of the last change to each key and bucket. A write leaves it in
// the new row of tableCurrent. Every other change, such as a delete, leaves no such row, and
// records its index in the slot of a fixed-size table instead. A collision can only cause a
// spurious conflict, after which the client proposes again.
type changeSlot uint32

const changeSlotCount = 1 << 18

// hashChangeSlot is 64-bit FNV-1a over name, seeded with the bucket ID. It is part of the format.
func hashChangeSlot(bucket model.BucketID, name string) changeSlot {
	const offsetBasis, prime = 14695981039346656037, 1099511628211
	hash := (offsetBasis ^ uint64(bucket)) * prime
	for i := range len(name) {
		hash = (hash ^ uint64(name[i])) * prime
	}
	return changeSlot((hash ^ hash>>32) % changeSlotCount)
}

func (t *transaction) recordKeyChange(target indexcmd.ObjectKey) {
	t.batch.changeSlots = append(t.batch.changeSlots, hashChangeSlot(target.Bucket, target.Key))
}

func (t *transaction) recordBucketChange(name string) {
	t.recordKeyChange(indexcmd.ObjectKey{Key: name})
}

// storeChanges runs at the end of a batch, so that its commands do not conflict with each other.
func (t *transaction) storeChanges() {
	for _, slot := range t.batch.changeSlots {
		t.changeIndexes[slot] = t.batch.index
		t.setRow(tableChange.encodeNumber(uint64(slot)), binary.AppendUvarint(nil, uint64(t.batch.index)))
	}
	t.batch.changeSlots = t.batch.changeSlots[:0]
	clear(t.batch.writtenKeys)
}

func (t *transaction) checkBucketUnchanged(name string, knownIndex model.LogIndex) error {
	if changed := t.changeIndexes[hashChangeSlot(0, name)]; changed > knownIndex {
		return model.Errorf(model.CodeConflict, "bucket %q changed at log index %d, after the known index %d", name, changed, knownIndex)
	}
	return nil
}

// uploadScope names what a command can undo of multipart uploads: one part, all parts of an upload
// if partNumber is zero, or all uploads of a bucket if upload is zero too.
type uploadScope struct {
	bucket     model.BucketID
	upload     model.UploadID
	partNumber int
}

func (s uploadScope) getSlot() changeSlot {
	return hashChangeSlot(s.bucket, string(encodePartKey(s.upload, s.partNumber)))
}

func (t *transaction) recordUploadChange(scopes ...uploadScope) {
	for _, scope := range scopes {
		t.batch.changeSlots = append(t.batch.changeSlots, scope.getSlot())
	}
}

func (t *transaction) checkUploadsUnchanged(scope uploadScope) error {
	if changed := t.changeIndexes[scope.getSlot()]; changed > t.batch.knownIndex {
		return model.Errorf(model.CodeConflict, "a multipart upload changed at log index %d, after the known index %d", changed, t.batch.knownIndex)
	}
	return nil
}

// keyState is a key that a command is about to change.
type keyState struct {
	indexcmd.ObjectKey
	bucket *model.Bucket
	// current is the key's row in tableCurrent, or nil.
	current *versionRow
}

// openKey reads a key and checks that neither it nor its bucket changed after knownIndex.
func (t *transaction) openKey(target indexcmd.ObjectKey, knownIndex model.LogIndex) (keyState, error) {
	bucket, err := t.findBucket(target.Bucket)
	if err != nil {
		return keyState{}, err
	}
	if err := validateKey(target.Key); err != nil {
		return keyState{}, err
	}
	if err := t.checkBucketUnchanged(bucket.Name, knownIndex); err != nil {
		return keyState{}, err
	}
	current, isPrefetched := t.currentRows[target]
	if !isPrefetched {
		current = t.readCurrent(target)
	}
	changed := t.changeIndexes[hashChangeSlot(target.Bucket, target.Key)]
	if _, isOwnWrite := t.batch.writtenKeys[target]; current != nil && !isOwnWrite {
		changed = max(changed, current.writtenIndex)
	}
	if changed > knownIndex {
		return keyState{}, model.Errorf(model.CodeConflict, "the key changed at log index %d, after the known index %d", changed, knownIndex)
	}
	return keyState{ObjectKey: target, bucket: bucket, current: current}, nil
}

func validateKey(key string) error {
	if key == "" || len(key) > model.MaxKeySize {
		return model.Errorf(model.CodeInvalidArgument, "the key has %d bytes, expected 1 to %d", len(key), model.MaxKeySize)
	}
	return nil
}
