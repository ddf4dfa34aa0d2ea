package apply

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A large write can also be backdated to just before changes of its key's tags or ACL, if they name no version
// that it would have kept. It then becomes current with the edited attributes, so it undoes nothing (I6).
//
// Every read of the key would see that it had not taken effect then (P2). So rows.Header.OvertakingEdits lists
// these uploads, a read forbids their backdating as a listing of versions does, and so does any other command.
//
// Example: a copy onto a key begins, and a client sets the key's tags. The copy commits with those tags. If
// anybody has read the old content with the new tags, the copy can neither precede nor follow them, and fails.

// maxOvertakingEdits bounds the header. The oldest element gives way.
const maxOvertakingEdits = 16

// removeOvertakingEdits returns the elements that it has removed. The header shares its slice with earlier states.
func (t *Transaction) removeOvertakingEdits(isSelected func(indexcmd.UploadRef) bool) (removed []rows.OvertakingEdits) {
	var kept []rows.OvertakingEdits
	for _, edits := range t.OvertakingEdits {
		if isSelected(edits.Upload) {
			removed = append(removed, edits)
		} else {
			kept = append(kept, edits)
		}
	}
	t.OvertakingEdits = kept
	return removed
}

// recordOvertakingEdit precedes the writes of update, which edits the version edited of key. An update that
// checks that version's tags has seen it, and must not pass to another.
func (t *Transaction) recordOvertakingEdit(key keyState, edited *rows.Version, update *indexcmd.UpdateObject) {
	if t.Format < model.Format5 || !edited.IsCurrent || !key.replacesNullVersion() || update.ChecksTags {
		return
	}
	recorded := key.overtakingEdits
	for _, id := range t.backdatableUploads[key.ObjectKey] {
		upload := indexcmd.UploadRef{Target: key.ObjectKey, ID: id}
		if row := t.ReadBackdatable(encodeBackdatableKey(upload)); row != nil && uint64(id) > uint64(edited.Version) {
			recorded = append(recorded, rows.OvertakingEdits{
				Upload: upload, CreatedIndex: row.CreatedIndex, PrecedingIndex: key.current.WrittenIndex,
			})
		}
	}
	for index := range recorded {
		edits := &recorded[index]
		if t.hasWaitedUntil(edits.CreatedIndex) {
			edits.SetsTags, edits.SetsACL = edits.SetsTags || update.SetTags, edits.SetsACL || update.IsPublic != nil
		} else {
			edits.PrecedingIndex, edits.SetsTags, edits.SetsACL = t.batch.index, false, false
		}
	}
	all := slices.Concat(t.OvertakingEdits, recorded)
	t.OvertakingEdits = all[max(0, len(all)-maxOvertakingEdits):]
}

// replacesNullVersion reports whether a write would replace the current version, and take its public ID.
func (k keyState) replacesNullVersion() bool {
	return k.current != nil && k.current.IsNullVersion && k.bucket.Versioning != model.VersioningEnabled
}

// findOvertakingEdits returns the edits that upload can precede, if they are all that follows its known index.
func (t *Transaction) findOvertakingEdits(key keyState, upload model.UploadID) *rows.OvertakingEdits {
	for _, edits := range key.overtakingEdits {
		// With versioning, the current version does not show every change before the upload's creation.
		isCovered := key.bucket.Versioning == model.VersioningOff || edits.CreatedIndex <= t.batch.knownIndex
		if edits.Upload.ID == upload && edits.PrecedingIndex <= t.batch.knownIndex && isCovered &&
			key.replacesNullVersion() && !key.bucket.HasNotificationRule(key.Key) {
			return &edits
		}
	}
	return nil
}

// applyEdits gives object, which has its blobs, the attributes that edits have set on the current version.
func (t *Transaction) applyEdits(key keyState, edits *rows.OvertakingEdits, object *model.Object) {
	attributes := object.Attributes
	if edits.SetsTags {
		attributes.Tags = key.current.Attributes.Tags
	}
	if edits.SetsACL {
		attributes.IsPublic = key.current.Attributes.IsPublic
	}
	t.replaceAttributes(object, attributes, key.current)
}
