package apply

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A blob has one row in rows.TableBlob from its first commit until it is purged or enters a stripe, and that row
// never changes. Its state is where else it is named: it is staged while in rows.TableStaged or in a part,
// live while in a manifest or a rows.LinkedCopy, and pending deletion while in rows.TablePendingDeletion.
// It is always in exactly one of them.

func (t *Transaction) checkIndexSpace() error {
	if t.Settings.IndexFull {
		return indexcmd.ErrIndexFull
	}
	return nil
}

// checkNewBlob enforces invariants I1, I2 and I4 for a blob that is to enter the index.
func (t *Transaction) checkNewBlob(blob model.BlobRef, placement *indexcmd.PlacementProof) error {
	if blob.Size == 0 || blob.Size > model.MaxBlobSize {
		return model.Errorf(model.CodeInvalidArgument, "blob %s has %d bytes, expected 1 to %d",
			blob.ID, blob.Size, model.MaxBlobSize)
	}
	if blob.ID.IsFragment() {
		return model.Errorf(model.CodeStalePlacement, "blob %s has the ID of a fragment", blob.ID)
	}
	if err := t.checkNewGeneration(blob.ID); err != nil {
		return err
	}
	if t.isBlobCoded(blob.ID) || (t.newBlobs.mayContain(blob.ID) && !t.AbsentBlobs[blob.ID] &&
		t.Get(rows.EncodeBlobKey(t.LocateBlob(blob.ID), blob.ID)) != nil) {
		return model.Errorf(model.CodeInvalidRequest, "blob %s is already in the index", blob.ID)
	}
	if t.wasBlobPurged(blob.ID) {
		return model.Errorf(model.CodeInvalidRequest, "blob %s has left the index", blob.ID)
	}
	return t.PlacementMap.CheckAcks(blob.ID, placement.Acks, placement.Epoch)
}

func (t *Transaction) checkNewGeneration(id model.BlobID) error {
	if generation := id.GetGeneration(); generation < t.GetFloor() || generation > t.Generation {
		return model.Errorf(model.CodeStalePlacement, "blob %s has generation %d, expected %d to %d",
			id, generation, t.GetFloor(), t.Generation)
	}
	return nil
}

func (t *Transaction) insertBlob(blob model.BlobRef) {
	t.setRow(rows.EncodeBlobKey(t.LocateBlob(blob.ID), blob.ID), rows.AppendBlobContent(make([]byte, 0, 8), blob))
	delete(t.AbsentBlobs, blob.ID)
	t.newBlobs.addBlob(blob.ID)
	t.updateDigest(blob, (*model.Digest).Add)
}

// linkBlobs hands the blobs of an object or a part over to it. The last blob is new if placement
// is set, and all others must be staged under upload. It changes nothing if it fails.
func (t *Transaction) linkBlobs(
	upload model.UploadID, blobs []model.BlobRef, seals model.Seals, size int64, placement *indexcmd.PlacementProof,
) error {
	if err := t.checkIndexSpace(); err != nil {
		return err
	}
	if err := t.checkNewSeals(seals); err != nil {
		return err
	}
	if err := ValidateBlobList(blobs, seals, size); err != nil {
		return err
	}
	staged := blobs
	if placement != nil {
		if len(blobs) == 0 {
			return model.Errorf(model.CodeInvalidArgument, "the command has a placement but no blob")
		}
		staged = blobs[:len(blobs)-1]
		if err := t.checkNewBlob(blobs[len(staged)], placement); err != nil {
			return err
		}
	}
	if err := t.checkStagedBlobs(upload, staged); err != nil {
		return err
	}
	for _, blob := range staged {
		t.deleteRow(rows.EncodeStagedKey(upload, blob.ID))
	}
	if placement != nil {
		t.insertBlob(blobs[len(staged)])
	}
	return nil
}

// ValidateBlobList checks that blobs and seals describe an object of size bytes.
func ValidateBlobList(blobs []model.BlobRef, seals model.Seals, size int64) error {
	if len(blobs) > model.MaxBlobsPerObject {
		return model.Errorf(model.CodeEntityTooLarge, "the object has %d blobs, expected at most %d",
			len(blobs), model.MaxBlobsPerObject)
	}
	if len(seals) > 0 && len(seals) != len(blobs) {
		return model.Errorf(model.CodeInvalidArgument, "%d blobs have %d seals, expected as many or none",
			len(blobs), len(seals))
	}
	var totalSize int64
	for index, blob := range blobs {
		totalSize += int64(seals.GetSeal(index).GetContentSize(blob))
	}
	if totalSize != size {
		return model.Errorf(model.CodeInvalidArgument, "the blobs have %d bytes, expected %d", totalSize, size)
	}
	return nil
}

func (t *Transaction) checkStagedBlobs(upload model.UploadID, blobs []model.BlobRef) error {
	seen := make(map[model.BlobID]bool, len(blobs))
	for _, blob := range blobs {
		key := rows.EncodeStagedKey(upload, blob.ID)
		if value := t.Get(key); value == nil || t.DecodeBlob(key, value) != blob || seen[blob.ID] {
			return model.Errorf(model.CodeInvalidRequest, "blob %s is not staged under upload %d, or is named twice",
				blob.ID, upload)
		}
		seen[blob.ID] = true
	}
	return nil
}

func (t *Transaction) scheduleBlobDeletion(blobs ...model.BlobRef) {
	t.batch.work += len(blobs)
	t.batch.releasedBlobs = append(t.batch.releasedBlobs, blobs...)
}

func (t *Transaction) storePendingDeletions() {
	pending := t.batch.releasedBlobs[:0]
	// A purge may release a stripe, which then joins the list.
	for index := 0; index < len(t.batch.releasedBlobs); index++ {
		if blob := t.batch.releasedBlobs[index]; t.IsFromBackup(blob.ID.GetGeneration()) {
			t.purgeBlob(blob)
		} else {
			pending = append(pending, blob)
		}
	}
	for blobs := range slices.Chunk(pending, rows.BlobsPerPurge) {
		row := rows.PendingDeletion{Generation: t.Generation, Uptime: t.Uptime, Blobs: blobs}
		t.setRecord(rows.TablePendingDeletion.EncodeNumber(t.PendingDeletionTail), row)
		t.PendingDeletionTail++
	}
	t.batch.releasedBlobs = t.batch.releasedBlobs[:0]
}

func (t *Transaction) purgeBlobs() {
	for purgedCount := 0; purgedCount < rows.BlobsPerPurge; {
		row := t.ReadPurgeableRow(&t.Reader)
		if row == nil {
			return
		}
		for _, blob := range row.Blobs {
			t.purgeBlob(blob)
		}
		t.deleteRow(rows.TablePendingDeletion.EncodeNumber(t.PendingDeletionHead))
		t.PendingDeletionHead++
		purgedCount += max(1, len(row.Blobs))
	}
}

// wasBlobPurged keeps a lost blob that is still above the floor from returning (I2). It reads no row for a later one.
func (t *Transaction) wasBlobPurged(id model.BlobID) bool {
	for generation := id.GetGeneration(); id.GetGeneration() < t.LostBelow && generation <= t.Generation; generation++ {
		for range t.ScanPrefix(rows.EncodeDeletionKey(generation, t.LocateBlob(id), id)) {
			return true
		}
	}
	return false
}

// purgeLostBlobs may leave an empty row.
func (t *Transaction) purgeLostBlobs(command *indexcmd.PurgeLostBlobs) {
	if len(command.CopyRows) > 0 {
		t.purgeLostCopyRecords(command)
		return
	}
	key := rows.TablePendingDeletion.EncodeNumber(command.Row)
	row := rows.DecodeRecord[rows.PendingDeletion](&t.Reader, t.Get(key))
	if row == nil {
		return
	}
	var kept []model.BlobRef
	for _, blob := range row.Blobs {
		if slices.Contains(command.IDs, blob.ID) {
			t.purgeLostBlob(blob)
		} else {
			kept = append(kept, blob)
		}
	}
	row.Blobs = kept
	t.setRecord(key, row)
}

func (t *Transaction) purgeLostBlob(blob model.BlobRef) {
	t.purgeBlob(blob)
	t.LostBelow = max(t.LostBelow, blob.ID.GetGeneration()+1)
}

func (t *Transaction) purgeBlob(blob model.BlobRef) {
	if blob.ID.IsFragment() {
		t.purgeStripe(blob.ID)
	} else {
		t.releaseStorage(blob)
	}
}

// logDeletion tells the holders of a blob or a fragment that the index no longer lists it in their partition.
func (t *Transaction) logDeletion(blob model.BlobRef) {
	t.setRow(rows.EncodeDeletionKey(t.Generation, t.LocateBlob(blob.ID), blob.ID), nil)
	t.updateDigest(blob, (*model.Digest).Remove)
}
