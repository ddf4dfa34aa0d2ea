package index

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/model"
)

// Rewriting a partition's digest for each new blob would be a third of a PUT's rows. From
// model.Format2 on, a row of tableDigest therefore names an open generation, and leaves out that
// generation's blobs. They are the partition's last rows in tableBlob, where a reader finds them.
//
// Invariant: the row has the digest of the blobs before its open generation, and no blob is after it.
//
// Example: a row with open generation 7 stays as it is while blobs of generation 7 arrive. The first
// blob of generation 8 rewrites it with all earlier blobs, and opens 8. A late blob of 7, or the purge
// of an old one, rewrites it too.

// digestRow is a row of tableDigest. The zero value stands for an absent row.
type digestRow struct {
	digest model.Digest
	// Unless isOpen is set, digest has all blobs.
	isOpen         bool
	openGeneration model.Generation
}

func (r *digestRow) includes(id model.BlobID) bool {
	return !r.isOpen || id.GetGeneration() < r.openGeneration
}

// partitionDigest is what Apply knows of a partition.
type partitionDigest struct {
	row digestRow
	// total has all blobs.
	total model.Digest
}

// updateDigest records that blob enters or leaves the index. update is model.Digest's Add or Remove.
func (t *transaction) updateDigest(blob model.BlobRef, update func(*model.Digest, model.BlobID, uint32)) {
	partition := t.locateBlob(blob.ID)
	known := &t.digests[partition]
	previous := known.row
	switch generation := blob.ID.GetGeneration(); {
	case t.Format < model.Format2:
	case !previous.isOpen && known.total.Count > 0:
		// A row of model.Format1 may include blobs of the current generation.
		known.row = digestRow{known.total, true, t.Generation + 1}
	case !previous.isOpen || generation > previous.openGeneration:
		known.row = digestRow{known.total, true, generation}
	}
	update(&known.total, blob.ID, blob.Size)
	if known.row.includes(blob.ID) {
		update(&known.row.digest, blob.ID, blob.Size)
	}
	if known.row != previous {
		t.changedDigests = append(t.changedDigests, partition)
	}
}

func (t *transaction) storeDigests() {
	slices.Sort(t.changedDigests)
	for _, partition := range slices.Compact(t.changedDigests) {
		t.setRow(tableDigest.encodeNumber(uint64(partition)), t.digests[partition].row.encode())
	}
	t.changedDigests = t.changedDigests[:0]
}

// readDigestBefore returns the digest of the partition's blobs before the ID end. It reads the blobs
// between that ID and the row's open generation.
func (r *rowReader) readDigestBefore(partition model.PartitionID, end model.BlobID) model.Digest {
	row := r.decodeDigestRow(r.get(tableDigest.encodeNumber(uint64(partition))))
	rowEnd := computePrefixEnd(encodeBlobPrefix(partition))
	if row.isOpen {
		rowEnd = encodeBlobKey(partition, model.FirstBlobID(row.openGeneration))
	}
	lower, upper, update := encodeBlobKey(partition, end), rowEnd, (*model.Digest).Remove
	if !row.includes(end) {
		lower, upper, update = upper, lower, (*model.Digest).Add
	}
	for key, value := range r.scanRange(lower, upper) {
		blob := r.decodeBlob(key, value)
		update(&row.digest, blob.ID, blob.Size)
	}
	return row.digest
}

func (r *digestRow) encode() []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 32), r.digest.Hash)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(r.digest.Count)), uint64(r.digest.Bytes))
	if !r.isOpen {
		return data
	}
	return binary.AppendUvarint(data, uint64(r.openGeneration))
}

func (r *rowReader) decodeDigestRow(value []byte) digestRow {
	const hashSize = 8
	if value == nil {
		return digestRow{}
	}
	count, remainder := r.decodeUvarint(value[min(hashSize, len(value)):])
	byteCount, remainder := r.decodeUvarint(remainder)
	var openGeneration uint64
	if len(remainder) > 0 {
		openGeneration, _ = r.decodeUvarint(remainder)
	}
	if r.err != nil {
		return digestRow{}
	}
	digest := model.Digest{Hash: binary.LittleEndian.Uint64(value), Count: int64(count), Bytes: int64(byteCount)}
	return digestRow{digest, len(remainder) > 0, model.Generation(openGeneration)}
}
