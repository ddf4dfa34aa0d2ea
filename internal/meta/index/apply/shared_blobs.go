package apply

import (
	"bytes"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Versions share whole lists of blobs. A version gets a list either with new blobs, or from a version that has it in
// the same command. A list whose last version has released it therefore never returns (invariant I2).
//
// On the data disks each blob has a label: the bucket, the key and the sealed attributes of its upload. A linked copy
// is a version that the labels of its list do not describe. A list that only linked copies hold is stale, because
// it keeps something that was deleted. Gateways then give each of those copies its own blobs, with ReplaceBlobs.
// Until then, a small blob with the label of the copy, its record, lets salvage find it.
//
// A list enters the coding queue when all its versions are in a coded class. No version in model.ClassStandard can
// get it afterwards, so that happens once.

// blobSource is the version from which a new one gets its blobs.
type blobSource struct {
	*model.Object
	// hasOtherLabel means that a label that describes the source does not describe the new version.
	hasOtherLabel bool
	// record is nil, or the linked blob of the new version's indexcmd.CopyRecord.
	record *model.BlobRef
}

// shareSourceBlobs gives put.added, which is a copy of source, the blobs and the parts of that version.
func (t *Transaction) shareSourceBlobs(put *mutation, source *indexcmd.SharedSource) error {
	if err := t.checkIndexSpace(); err != nil {
		return err
	}
	bucket, object := t.BucketsByID[source.Key.Bucket], put.added
	if bucket == nil {
		return indexcmd.ErrSourceNotShareable
	}
	row := t.FindVersion(bucket, source.Key.Key, t.readCurrentRow(source.Key), source.Version)
	t.chargeVersion(row)
	if row == nil || row.Size != object.Size || !row.CanShareBlobs(object.StorageClass) ||
		t.checkRestoredBlobs(row.Blobs) != nil {
		return indexcmd.ErrSourceNotShareable
	}
	// Outdated blobs must not spread. They pass only to a large version that replaces their own, whose bytes could
	// outlast the client's timeout, and are then stale at once.
	isOutdated := !row.IsSealed() || t.Settings.HasUntrackedDescriptor(&row.Object) || t.checkNewSeals(row.Seals) != nil
	replacesSource := put.destroyed != nil && put.destroyed.Version == row.Version
	if isOutdated && (!replacesSource || row.Size <= model.MaxContentSize) {
		return indexcmd.ErrSourceNotShareable
	}
	record, err := t.linkCopyRecord(source.Record, &row.Object)
	if err != nil {
		return err
	}
	if object.Blobs, object.Seals = row.Blobs, row.Seals; object.PartCount > 0 {
		object.Parts = row.Parts
	}
	put.source = inheritLabel(object, &row.Object, source.Key == put.key.ObjectKey && !isOutdated)
	put.source.record = record
	return nil
}

// linkCopyRecord enters the blob of record into the index, unless record is nil. It changes nothing if it fails.
func (t *Transaction) linkCopyRecord(record *indexcmd.CopyRecord, source *model.Object) (*model.BlobRef, error) {
	if record == nil {
		return nil, nil
	} else if record.FirstSharedBlob != source.Blobs[0].ID ||
		(len(record.KeptTags) > 0 && !slices.Equal(record.KeptTags, source.Attributes.Tags)) {
		return nil, indexcmd.ErrSourceNotShareable
	}
	size := int64(record.Seal.GetContentSize(record.Blob))
	return &record.Blob, t.linkBlobs(0, []model.BlobRef{record.Blob}, model.Seals{record.Seal}, size, &record.Placement)
}

// purgeLostCopyRecords leaves the copies without records. It ignores a row that does not name its ID.
func (t *Transaction) purgeLostCopyRecords(command *indexcmd.PurgeLostBlobs) {
	for index, key := range command.CopyRows[:min(len(command.CopyRows), len(command.IDs))] {
		if !bytes.HasPrefix(key, rows.TableLinkedCopy.EncodePrefix()) {
			continue
		}
		linked := rows.DecodeRecord[rows.LinkedCopy](&t.Reader, t.Get(key))
		if linked != nil && linked.Record != nil && linked.Record.ID == command.IDs[index] {
			t.purgeLostBlob(*linked.Record)
			linked.Record = nil
			t.setRecord(key, linked)
		}
	}
}

// inheritLabel sets the history of object, which gets the blobs of source and has its own attributes already.
// mayKeepLabel requires that both have the same key.
func inheritLabel(object, source *model.Object, mayKeepLabel bool) blobSource {
	attributes := object.Attributes
	if !mayKeepLabel || source.History.HasRemovedSealedTag() || !attributes.Includes(source.Attributes) {
		object.History = nil
		return blobSource{Object: source, hasOtherLabel: true}
	}
	object.Attributes, object.History = source.Attributes, source.History
	object.ReplaceAttributes(attributes, source.GetWriteTime())
	return blobSource{Object: source}
}

// acquireBlobs follows the assignment of the ID of version, and precedes the release of the one that it replaces.
// source is the zero value if the blobs are new.
func (t *Transaction) acquireBlobs(target indexcmd.ObjectKey, version *model.Object, source blobSource) {
	if source.Object == nil || len(version.Blobs) == 0 {
		if version.StorageClass.IsCoded() {
			t.queueVersionBlobs(version)
		}
		return
	}
	before := t.ReadSharedList(&t.Reader, source.Object)
	after := before
	after.VersionCount++
	if version.StorageClass.IsCoded() {
		after.CodedCount++
	}
	if source.hasOtherLabel || t.isLinkedCopy(before, source.Object) {
		after.CopyCount++
		t.setRecord(rows.EncodeLinkedCopyKey(version),
			rows.LinkedCopy{Target: target, Version: version.Version, Record: source.record})
	} else if source.record != nil {
		t.scheduleBlobDeletion(*source.record) // The labels of the list describe the version.
	}
	t.updateSharedList(version, before, after)
}

// releaseVersionBlobs schedules the deletion of the blobs of version, unless another version has them too.
func (t *Transaction) releaseVersionBlobs(version *model.Object) {
	if len(version.Blobs) == 0 {
		return
	}
	before := t.ReadSharedList(&t.Reader, version)
	after := before
	after.VersionCount--
	if version.StorageClass.IsCoded() {
		after.CodedCount--
	}
	if t.isLinkedCopy(before, version) {
		after.CopyCount--
		key := rows.EncodeLinkedCopyKey(version)
		if linked := rows.DecodeRecord[rows.LinkedCopy](&t.Reader, t.Get(key)); linked != nil && linked.Record != nil {
			t.scheduleBlobDeletion(*linked.Record)
		}
		t.deleteRow(key)
	}
	t.updateSharedList(version, before, after)
}

func (t *Transaction) isLinkedCopy(list rows.SharedList, version *model.Object) bool {
	return list.IsStale() || (list.CopyCount > 0 && t.Get(rows.EncodeLinkedCopyKey(version)) != nil)
}

// updateSharedList stores the new counts of the list of version, and all that follows from them.
func (t *Transaction) updateSharedList(version *model.Object, before, after rows.SharedList) {
	first := version.Blobs[0].ID
	switch {
	case after.IsStale() && !before.IsStale():
		after.StaleSince = t.Generation
		t.StaleLabelCount++
		t.setRecord(rows.EncodeStaleLabelKey(after.StaleSince, first), rows.StaleLabel{Uptime: t.Uptime})
	case before.IsStale() && !after.IsStale():
		t.StaleLabelCount--
		t.deleteRow(rows.EncodeStaleLabelKey(before.StaleSince, first))
		t.OldestReleasedLabel = selectOldest(t.OldestReleasedLabel, &before.StaleSince)
	}
	if after.NeedsRow() {
		t.SharedListCount++
		t.setRow(rows.EncodeSharedBlobsKey(first), after.Encode())
	} else if before.NeedsRow() {
		t.deleteRow(rows.EncodeSharedBlobsKey(first))
	}
	if before.NeedsRow() {
		t.SharedListCount--
	}
	if after.VersionCount == 0 {
		t.scheduleBlobDeletion(version.Blobs...)
	} else if after.IsCoded() && !before.IsCoded() {
		t.queueVersionBlobs(version)
	}
}

// selectOldest returns the lowest of the generations that are not nil, or nil.
func selectOldest(generations ...*model.Generation) (oldest *model.Generation) {
	for _, generation := range generations {
		if generation != nil && (oldest == nil || *generation < *oldest) {
			oldest = new(*generation)
		}
	}
	return oldest
}
