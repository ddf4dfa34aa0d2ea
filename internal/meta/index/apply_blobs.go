package index

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// A blob has one row in tableBlob from its first commit until it is purged, and that row never
// changes. Its state is where else it is named: it is staged while in tableStaged or in a part,
// live while in a manifest, and pending deletion while in tablePendingDeletion. It is always in exactly one of them.

// blobsPerPurge bounds a row of tablePendingDeletion, and roughly the work of one purge.
const blobsPerPurge = 512

// pendingDeletionRow is a row of tablePendingDeletion: blobs that one batch released.
type pendingDeletionRow struct {
	_          struct{} `cbor:",toarray"`
	Generation model.Generation
	Uptime     time.Duration
	Blobs      []model.BlobRef
}

func (t *transaction) checkIndexSpace() error {
	if t.Settings.IndexFull {
		return model.Errorf(model.CodeDiskFull, "a metadata disk is nearly full: the index takes only deletes")
	}
	return nil
}

// checkNewBlob enforces invariants I1, I2 and I4 for a blob that is to enter the index.
func (t *transaction) checkNewBlob(blob model.BlobRef, placement *indexcmd.Placement) error {
	if blob.Size == 0 || blob.Size > model.MaxBlobSize {
		return model.Errorf(model.CodeInvalidArgument, "blob %s has %d bytes, expected 1 to %d",
			blob.ID, blob.Size, model.MaxBlobSize)
	}
	if generation := blob.ID.GetGeneration(); generation < t.getFloor() || generation > t.Generation {
		return model.Errorf(model.CodeStalePlacement, "blob %s has generation %d, expected %d to %d",
			blob.ID, generation, t.getFloor(), t.Generation)
	}
	if t.newBlobs.mayContain(blob.ID) && !t.absentBlobs[blob.ID] &&
		t.get(encodeBlobKey(t.locateBlob(blob.ID), blob.ID)) != nil {
		return model.Errorf(model.CodeInvalidRequest, "blob %s is already in the index", blob.ID)
	}
	return t.placementMap.CheckAcks(blob.ID, placement.Acks, placement.Epoch)
}

func (t *transaction) insertBlob(blob model.BlobRef) {
	t.setRow(encodeBlobKey(t.locateBlob(blob.ID), blob.ID), appendBlobContent(make([]byte, 0, 8), blob))
	delete(t.absentBlobs, blob.ID)
	t.newBlobs.addBlob(blob.ID)
	t.updateDigest(blob, (*model.Digest).Add)
}

// linkBlobs hands the blobs of an object or a part over to it. The last blob is new if placement
// is set, and all others must be staged under upload. It changes nothing if it fails.
func (t *transaction) linkBlobs(
	upload model.UploadID, blobs []model.BlobRef, seals model.Seals, size int64, placement *indexcmd.Placement,
) error {
	if err := t.checkIndexSpace(); err != nil {
		return err
	}
	if err := t.checkSeals(seals); err != nil {
		return err
	}
	if err := validateBlobList(blobs, seals, size); err != nil {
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
		t.deleteRow(encodeStagedKey(upload, blob.ID))
	}
	if placement != nil {
		t.insertBlob(blobs[len(staged)])
	}
	return nil
}

func validateBlobList(blobs []model.BlobRef, seals model.Seals, size int64) error {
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

func (t *transaction) checkStagedBlobs(upload model.UploadID, blobs []model.BlobRef) error {
	seen := make(map[model.BlobID]bool, len(blobs))
	for _, blob := range blobs {
		key := encodeStagedKey(upload, blob.ID)
		if value := t.get(key); value == nil || t.decodeBlob(key, value) != blob || seen[blob.ID] {
			return model.Errorf(model.CodeInvalidRequest, "blob %s is not staged under upload %d, or is named twice",
				blob.ID, upload)
		}
		seen[blob.ID] = true
	}
	return nil
}

func (t *transaction) scheduleBlobDeletion(blobs ...model.BlobRef) {
	t.batch.work += len(blobs)
	t.batch.releasedBlobs = append(t.batch.releasedBlobs, blobs...)
}

func (t *transaction) storePendingDeletions() {
	pending := t.batch.releasedBlobs[:0]
	for _, blob := range t.batch.releasedBlobs {
		if t.isFromBackup(blob.ID.GetGeneration()) {
			t.purgeBlob(blob)
		} else {
			pending = append(pending, blob)
		}
	}
	for blobs := range slices.Chunk(pending, blobsPerPurge) {
		row := pendingDeletionRow{Generation: t.Generation, Uptime: t.Uptime, Blobs: blobs}
		t.setRecord(tablePendingDeletion.encodeNumber(t.PendingDeletionTail), row)
		t.PendingDeletionTail++
	}
	t.batch.releasedBlobs = t.batch.releasedBlobs[:0]
}

// readPurgeableRow returns the head of tablePendingDeletion if its grace period has ended, or nil.
//
// The floor alone guarantees the grace period, and that a purged blob never returns. The uptime
// spreads the purge of one generation's blobs over a generation, at the rate of their deletion.
func (s *state) readPurgeableRow(rows *rowReader) *pendingDeletionRow {
	row := s.readOldestPendingRow(rows)
	if row == nil || s.isFromBackup(row.Generation) {
		return row
	}
	if row.Generation >= s.getFloor() || s.Uptime-row.Uptime < s.Settings.GCGrace+s.getGenerationInterval() {
		return nil
	}
	return row
}

func (s *state) readOldestPendingRow(rows *rowReader) *pendingDeletionRow {
	if s.PendingDeletionHead == s.PendingDeletionTail {
		return nil
	}
	return decodeRecord[pendingDeletionRow](rows, rows.get(tablePendingDeletion.encodeNumber(s.PendingDeletionHead)))
}

func (t *transaction) purgeBlobs() {
	for purgedCount := 0; purgedCount < blobsPerPurge; {
		row := t.readPurgeableRow(&t.rowReader)
		if row == nil {
			return
		}
		for _, blob := range row.Blobs {
			t.purgeBlob(blob)
		}
		t.deleteRow(tablePendingDeletion.encodeNumber(t.PendingDeletionHead))
		t.PendingDeletionHead++
		purgedCount += len(row.Blobs)
	}
}

func (t *transaction) purgeBlob(blob model.BlobRef) {
	partition := t.locateBlob(blob.ID)
	t.deleteRow(encodeBlobKey(partition, blob.ID))
	t.setRow(encodeDeletionKey(t.Generation, partition, blob.ID), nil)
	t.updateDigest(blob, (*model.Digest).Remove)
}
