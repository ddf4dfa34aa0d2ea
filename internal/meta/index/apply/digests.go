package apply

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// partitionDigest is what Apply knows of a partition.
type partitionDigest struct {
	row rows.DigestRow
	// total has all blobs.
	total model.Digest
}

// updateDigest records that blob enters or leaves the index. update is model.Digest's Add or Remove.
func (t *Transaction) updateDigest(blob model.BlobRef, update func(*model.Digest, model.BlobID, uint32)) {
	partition := t.LocateBlob(blob.ID)
	known := t.getDigest(partition)
	previous := known.row
	switch generation := blob.ID.GetGeneration(); {
	case t.Format < model.Format2, partition.IsSlot():
	case !previous.IsOpen && known.total.Count > 0:
		// A row of model.Format1 may include blobs of the current generation.
		known.row = rows.DigestRow{Digest: known.total, IsOpen: true, OpenGeneration: t.Generation + 1}
	case !previous.IsOpen || generation > previous.OpenGeneration:
		known.row = rows.DigestRow{Digest: known.total, IsOpen: true, OpenGeneration: generation}
	}
	update(&known.total, blob.ID, blob.Size)
	if known.row.Includes(blob.ID) {
		update(&known.row.Digest, blob.ID, blob.Size)
	}
	if known.row != previous {
		t.changedDigests = append(t.changedDigests, partition)
	}
}

func (t *Transaction) storeDigests() {
	slices.Sort(t.changedDigests)
	for _, partition := range slices.Compact(t.changedDigests) {
		t.setRow(rows.TableDigest.EncodeNumber(uint64(partition)), t.getDigest(partition).row.Encode())
	}
	t.changedDigests = t.changedDigests[:0]
}
