package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/index/rows"
)

// Caches are what only a transaction reads from memory, and modifies in place.
type Caches struct {
	// digests is indexed by partition.
	digests []partitionDigest
	// slotDigests is indexed by partition minus model.FirstSlotPartition, and grows on demand.
	slotDigests []partitionDigest
	// changeIndexes is indexed by rows.ChangeHash.GetSlot.
	changeIndexes []model.LogIndex
	// hiddenDateBounds has for each slot with a row in rows.TableHiddenDate a date that none in the row exceeds.
	hiddenDateBounds map[uint64]int64
	sessions         map[uint64]*session
	// storedUsage has the rows of rows.TableUsage that were written since the start.
	storedUsage map[model.BucketID]indexquery.Usage
	newBlobs    *blobFilter
	gaps        rows.HistoryGaps
	// encodedVersion is reused by setVersionRow.
	encodedVersion []byte
	// encodedChanges has the changes of the batch that is being applied.
	encodedChanges []byte
	// backdatableUploads has every row of rows.TableBackdatable, and may have active uploads that lost theirs.
	backdatableUploads map[indexcmd.ObjectKey][]model.UploadID
	// retryExpiries has the period from which no call of a slot has a current row in rows.TableRetry.
	retryExpiries []uint32
}

// LoadCaches reads the caches from the rows. LoadRecentBlobs must follow for each partition.
func LoadCaches(reader *rows.Reader, stored *rows.Header, blobFilterBytes int64) *Caches {
	loaded := &Caches{
		digests:       make([]partitionDigest, stored.MapHeader.PartitionCount),
		changeIndexes: make([]model.LogIndex, rows.ChangeSlotCount),
		sessions:      map[uint64]*session{},
		storedUsage:   map[model.BucketID]indexquery.Usage{},
		newBlobs:      newBlobFilter(blobFilterBytes, stored.Generation),
		gaps:          rows.HistoryGaps{},

		backdatableUploads: map[indexcmd.ObjectKey][]model.UploadID{},
		hiddenDateBounds:   map[uint64]int64{},
		retryExpiries:      make([]uint32, retrySlotCount),
	}
	for key := range reader.ScanPrefix(rows.TableRetry.EncodePrefix()) {
		loaded.cacheRetry(rows.DecodeRetryKey(key))
	}
	for key := range reader.ScanPrefix(rows.TableBackdatable.EncodePrefix()) {
		upload := rows.DecodeUploadRef(key)
		loaded.backdatableUploads[upload.Target] = append(loaded.backdatableUploads[upload.Target], upload.ID)
	}
	for key, value := range reader.ScanPrefix(rows.TableDigest.EncodePrefix()) {
		row := reader.DecodeDigestRow(value)
		// LoadRecentBlobs completes the total.
		*loaded.getDigest(model.PartitionID(rows.DecodeNumber(key))) = partitionDigest{row: row, total: row.Digest}
	}
	for key, value := range reader.ScanPrefix(rows.TableChange.EncodePrefix()) {
		index, _ := reader.DecodeUvarint(value)
		loaded.changeIndexes[rows.DecodeNumber(key)] = model.LogIndex(index)
	}
	for key, value := range reader.ScanPrefix(rows.TableHiddenDate.EncodePrefix()) {
		loaded.hiddenDateBounds[rows.DecodeNumber(key)] = reader.DecodeHiddenDate(value).GetHighestDate()
	}
	return loaded
}

// getDigest requires a partition of the ring, or a slot. The result is valid until the next call.
func (c *Caches) getDigest(partition model.PartitionID) *partitionDigest {
	if !partition.IsSlot() {
		return &c.digests[partition]
	}
	index := int(partition - model.FirstSlotPartition)
	c.slotDigests = append(c.slotDigests, make([]partitionDigest, max(0, index+1-len(c.slotDigests)))...)
	return &c.slotDigests[index]
}

// LoadRecentBlobs completes the digest of partition, and returns its newest blobs for AddRecentBlobs.
// Calls for different partitions may run concurrently.
func (c *Caches) LoadRecentBlobs(reader *rows.Reader, partition model.PartitionID) (blobs []model.BlobID) {
	known, first := &c.digests[partition], c.newBlobs.first
	if known.row == (rows.DigestRow{}) {
		return nil
	}
	if known.row.IsOpen {
		first = min(first, known.row.OpenGeneration)
	}
	for blob := range reader.ScanBlobs(partition, model.FirstBlobID(first)) {
		if !known.row.Includes(blob.ID) {
			known.total.Add(blob.ID, blob.Size)
		}
		blobs = append(blobs, blob.ID)
	}
	return blobs
}

// AddRecentBlobs adds the result of LoadRecentBlobs to the blob filter.
func (c *Caches) AddRecentBlobs(blobs []model.BlobID) {
	for _, id := range blobs {
		c.newBlobs.addBlob(id)
	}
}

// MayContainBlob is false only for a blob that is not in the index.
func (c *Caches) MayContainBlob(id model.BlobID) bool { return c.newBlobs.mayContain(id) }

// ListDigests returns the digest of all blobs of each partition.
func (c *Caches) ListDigests() []model.Digest {
	digests := make([]model.Digest, len(c.digests))
	for partition := range digests {
		digests[partition] = c.digests[partition].total
	}
	return digests
}

// ListGroupDigests returns for each stripe group of placementMap the count and the bytes of its mean slot, rounded up.
func (c *Caches) ListGroupDigests(placementMap *ring.Map) []model.Digest {
	digests := make([]model.Digest, placementMap.GetGroupCount())
	for group := range placementMap.Groups() {
		var count, bytes int64
		for _, slot := range group.Slots {
			total := c.getDigest(slot.ID).total
			count, bytes = count+total.Count, bytes+total.Bytes
		}
		slotCount := int64(len(group.Slots))
		digests[group.ID].Count = (count + slotCount - 1) / slotCount
		digests[group.ID].Bytes = (bytes + slotCount - 1) / slotCount
	}
	return digests
}
