package rows

import (
	"encoding/binary"

	"photostore/internal/cluster/model"
)

// Rewriting a partition's digest for each new blob would be a third of a PUT's rows. From
// model.Format2 on, a row of TableDigest therefore names an open generation, and leaves out that
// generation's blobs. They are the partition's last rows in TableBlob, where a reader finds them.
//
// Invariant: the row has the digest of the blobs before its open generation, and no blob is after it.
//
// Example: a row with open generation 7 stays as it is while blobs of generation 7 arrive. The first
// blob of generation 8 rewrites it with all earlier blobs, and opens 8. A late blob of 7, or the purge
// of an old one, rewrites it too.

// DigestRow is a row of TableDigest. The zero value stands for an absent row.
type DigestRow struct {
	Digest model.Digest
	// Unless IsOpen is set, digest has all blobs.
	IsOpen         bool
	OpenGeneration model.Generation
}

// Includes reports whether the row's digest covers the generation of id.
func (r *DigestRow) Includes(id model.BlobID) bool {
	return !r.IsOpen || id.GetGeneration() < r.OpenGeneration
}

// ReadDigestBefore returns the digest of the partition's blobs before the ID end. It reads the blobs
// between that ID and the row's open generation.
func (r *Reader) ReadDigestBefore(partition model.PartitionID, end model.BlobID) model.Digest {
	row := r.DecodeDigestRow(r.Get(TableDigest.EncodeNumber(uint64(partition))))
	if partition.IsSlot() { // Its row has no open generation.
		for fragment := range r.ScanBlobs(partition, end) {
			row.Digest.Remove(fragment.ID, fragment.Size)
		}
		return row.Digest
	}
	rowEnd := ComputePrefixEnd(EncodeBlobPrefix(partition))
	if row.IsOpen {
		rowEnd = EncodeBlobKey(partition, model.FirstBlobID(row.OpenGeneration))
	}
	lower, upper, update := EncodeBlobKey(partition, end), rowEnd, (*model.Digest).Remove
	if !row.Includes(end) {
		lower, upper, update = upper, lower, (*model.Digest).Add
	}
	for key, value := range r.ScanRange(lower, upper) {
		blob := r.DecodeBlob(key, value)
		update(&row.Digest, blob.ID, blob.Size)
	}
	return row.Digest
}

// Encode returns the value of the row.
func (r *DigestRow) Encode() []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 32), r.Digest.Hash)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(r.Digest.Count)), uint64(r.Digest.Bytes))
	if !r.IsOpen {
		return data
	}
	return binary.AppendUvarint(data, uint64(r.OpenGeneration))
}

// DecodeDigestRow returns the zero value if value is nil.
func (r *Reader) DecodeDigestRow(value []byte) DigestRow {
	const hashSize = 8
	if value == nil {
		return DigestRow{}
	}
	count, remainder := r.DecodeUvarint(value[min(hashSize, len(value)):])
	byteCount, remainder := r.DecodeUvarint(remainder)
	var openGeneration uint64
	if len(remainder) > 0 {
		openGeneration, _ = r.DecodeUvarint(remainder)
	}
	if r.err != nil {
		return DigestRow{}
	}
	digest := model.Digest{Hash: binary.LittleEndian.Uint64(value), Count: int64(count), Bytes: int64(byteCount)}
	return DigestRow{digest, len(remainder) > 0, model.Generation(openGeneration)}
}
