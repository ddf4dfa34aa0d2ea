package apply

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// mutation is what one command is about to do to the versions of a key. At most one of added, backdated, edited and
// removed is set. A delete that finds nothing has none.
type mutation struct {
	key  keyState
	kind change.Kind
	// condition is that of a write. A delete checks its own against the version that it selects.
	condition indexcmd.Condition
	// added becomes the newest version, and gets its ID and timestamp then. It may be a delete marker.
	added *model.Object
	// source is the zero value unless added shares the blobs of an existing version.
	source blobSource
	// backdated takes effect just before a version that is committed already. See backdating.go.
	backdated *rows.Version
	// edited is a modified copy of an existing version.
	edited *rows.Version
	// removed is an existing version.
	removed *rows.Version
	// destroyed is set by changeVersion. It is removed, or the null version that added replaces, or nil.
	destroyed *rows.Version
	// lock is what the client has asked for the added or backdated version, whose own Lock is ignored.
	lock               model.ObjectLock
	bypassesGovernance bool
	// endedUpload is the multipart upload that added completes.
	endedUpload model.Footprint

	isExpiry, setsTags, setsACL bool
}

// changeVersion is the only caller of the functions that write a version's rows and usage. A rule that must hold for
// every change therefore belongs in checkMutation, and whatever must follow every change in recordChange.
//
// prepare runs once checkMutation has passed. It makes the command's remaining checks, and then its writes to other
// tables, such as the blobs and the uploads. It may complete the version that m names. If it fails, it has written
// nothing.
func (t *Transaction) changeVersion(m *mutation, prepare func() error) (result indexcmd.CommandResult, err error) {
	m.destroyed = m.removed
	if m.added != nil && m.key.bucket.Versioning != model.VersioningEnabled {
		m.destroyed = t.FindVersion(m.key.bucket, m.key.Key, m.key.current, model.NullVersion)
	}
	if err := t.checkMutation(m); err != nil {
		return result, err
	}
	reserveBytes, err := t.checkMutationReserve(m)
	if err != nil {
		return result, err
	}
	if err := prepare(); err != nil {
		return result, err
	}
	t.UsedReserveBytes += reserveBytes
	t.trackMutation(m)
	t.recordRevival(m)
	var version *model.Object
	switch {
	case m.added != nil:
		version = m.added
		t.addVersion(m)
	case m.backdated != nil:
		version = &m.backdated.Object
		t.assignLock(m, version)
		t.insertBackdatedVersion(m.key, m.backdated)
	case m.edited != nil:
		version = &m.edited.Object
		t.storeEditedVersion(m.key, m.edited)
	case m.removed != nil:
		version = &m.removed.Object
		t.removeVersion(m.key, m.removed)
	default:
		return result, nil
	}
	t.recordChange(m, version)
	t.countDeletion(m)
	result = describeVersion(version)
	if m.removed != nil {
		result.ModifiedAt = 0
	} else if m.added != nil && version.Origin.UndoTarget != 0 {
		result.TimeOffset = version.Origin.TimeOffset
	}
	return result, nil
}

// checkMutation writes nothing.
func (t *Transaction) checkMutation(m *mutation) error {
	if err := t.checkRewind(m.key.bucket.Name, m.key.Key); err != nil {
		return err
	}
	if err := t.checkWriteCondition(m.condition, m.key); err != nil {
		return err
	}
	if err := t.checkLock(m); err != nil {
		return err
	}
	return t.checkQuota(m.key.bucket, m.measureGrowth())
}

func describeVersion(object *model.Object) indexcmd.CommandResult {
	return indexcmd.CommandResult{
		Version:        object.Version,
		IsNullVersion:  object.IsNullVersion,
		IsDeleteMarker: object.IsDeleteMarker,
		ModifiedAt:     object.ModifiedAt,
	}
}
