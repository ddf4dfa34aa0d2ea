package apply

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// transitionVersion records no change of the key, because no write depends on the class (invariant I6). The next
// scan repeats a transition that is refused.
func (t *Transaction) transitionVersion(command *indexcmd.TransitionVersion) {
	key, err := t.openKey(command.Target, command.KnownIndex)
	if err != nil || !command.Class.IsValid() {
		return
	}
	row := t.findKeyVersion(key, command.Version)
	if row == nil || row.IsDeleteMarker || row.StorageClass >= command.Class {
		return
	}
	edited := *row
	edited.StorageClass = command.Class
	_, _ = t.changeVersion(&mutation{key: key, kind: change.KindTransition, edited: &edited}, func() error {
		if err := t.checkIndexSpace(); err != nil || row.StorageClass.IsCoded() || len(row.Blobs) == 0 {
			return err
		}
		before := t.ReadSharedList(&t.Reader, &row.Object)
		after := before
		after.CodedCount++
		t.updateSharedList(&row.Object, before, after)
		return nil
	})
}

// queueVersionBlobs asks for stripes for the blobs of version, which have replicas and are not in the queue. Parity
// must not cover plaintext, so an unsealed blob waits for its re-encryption.
func (t *Transaction) queueVersionBlobs(version *model.Object) {
	for index, blob := range version.Blobs {
		if blob.Size >= model.MinCodedSize && !version.Seals.GetSeal(index).IsZero() {
			t.batch.work++
			t.enqueueBlob(blob, indexquery.ReasonTransition)
		}
	}
}
