package apply

import "photostore/internal/cluster/model"

// listUnverifiedBlobs returns those of blobs that no disk has been shown to hold since a restore. A data node
// confirms a partition only if it has every blob that the index lists there.
func (t *Transaction) listUnverifiedBlobs(blobs []model.BlobRef) (unverified []model.BlobRef) {
	if !t.IsRestoreUnfinished() {
		return nil
	}
	for _, blob := range blobs {
		if t.PlacementMap.MeasureRedundancy(t.PlacementMap.LocateBlob(blob.ID)).CopyCount == 0 {
			unverified = append(unverified, blob)
		}
	}
	return unverified
}
