package blobstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"photostore/internal/cluster/model"
)

// A record is a header, the blob's bytes and a trailer of block checksums, bucket and key.
const (
	recordMagic = "\xb1PS\x01"
	headerSize  = 40
	// blockSize is the unit in which a range is verified.
	blockSize = 64 << 10
	// nameUnit is the padding of bucket and key, which lets an index entry hold their size in 7 bits.
	nameUnit      = 16
	maxNameSize   = 127 * nameUnit
	maxRecordSize = headerSize + model.MaxBlobSize + checksumSize*model.MaxBlobSize/blockSize + maxNameSize
)

// Blob is the content of one record.
type Blob struct {
	Ref model.BlobRef
	// Bucket and Key name the object for which the blob was written (invariant I10).
	Bucket, Key string
	Data        []byte
}

// recordAddress is the position of a record. The header's checksum covers it, so a copy of a record
// inside another blob's bytes is never taken for a record.
type recordAddress struct {
	disk    model.DiskID
	segment segmentNumber
	offset  uint32
}

type recordHeader struct {
	ref                 model.BlobRef
	bucketSize, keySize int
	trailerCRC          uint32
}

func updateCRC(crc uint32, data []byte) uint32 {
	return crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), data)
}

// computeBlockChecksums returns the CRC-32C of data and its block table. Element i of the table is
// the CRC-32C of blocks 0 to i together, so one pass yields both results, and element i-1 seeds the
// verification of block i. The last block needs no element: its value is the CRC-32C of data.
func computeBlockChecksums(data []byte) (crc uint32, table []byte) {
	table = make([]byte, 0, computeTableSize(len(data)))
	for ; len(data) > blockSize; data = data[blockSize:] {
		crc = updateCRC(crc, data[:blockSize])
		table = binary.LittleEndian.AppendUint32(table, crc)
	}
	return updateCRC(crc, data), table
}

func computeTableSize(dataSize int) int { return max(0, dataSize-1) / blockSize * checksumSize }

func computeRecordSize(dataSize, nameSize int) int {
	return headerSize + dataSize + computeTableSize(dataSize) + roundUp(nameSize, nameUnit)
}

func roundUp[Integer int | int64](value, unit Integer) Integer {
	return (value + unit - 1) / unit * unit
}

// computeHeaderCRC returns the checksum of the header's fields and of its address. It is seeded by
// the address, which avoids a second buffer.
func computeHeaderCRC(header []byte, address recordAddress) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	position := uint64(address.segment)<<32 | uint64(address.offset)
	return updateCRC(uint32((position^uint64(address.disk))*oddMultiplier>>32), header[8:headerSize])
}

// encodeRecord fills record, whose length must be the result of computeRecordSize.
func encodeRecord(record []byte, blob *Blob, table []byte, address recordAddress) {
	trailer := record[headerSize+copy(record[headerSize:], blob.Data):]
	length := copy(trailer, table)
	length += copy(trailer[length:], blob.Bucket)
	length += copy(trailer[length:], blob.Key)
	clear(trailer[length:])

	copy(record, recordMagic)
	copy(record[8:], blob.Ref.ID[:])
	binary.LittleEndian.PutUint32(record[24:], blob.Ref.Size)
	binary.LittleEndian.PutUint32(record[28:], blob.Ref.CRC)
	binary.LittleEndian.PutUint16(record[32:], uint16(len(blob.Bucket)))
	binary.LittleEndian.PutUint16(record[34:], uint16(len(blob.Key)))
	binary.LittleEndian.PutUint32(record[36:], model.ComputeCRC(trailer))
	binary.LittleEndian.PutUint32(record[4:], computeHeaderCRC(record, address))
}

// decodeHeader reports whether data begins with a header that was written at address.
func decodeHeader(data []byte, address recordAddress) (recordHeader, bool) {
	if len(data) < headerSize || !bytes.HasPrefix(data, []byte(recordMagic)) ||
		binary.LittleEndian.Uint32(data[4:]) != computeHeaderCRC(data, address) {
		return recordHeader{}, false
	}
	header := recordHeader{
		ref: model.BlobRef{
			ID:   model.BlobID(data[8:]),
			Size: binary.LittleEndian.Uint32(data[24:]),
			CRC:  binary.LittleEndian.Uint32(data[28:]),
		},
		bucketSize: int(binary.LittleEndian.Uint16(data[32:])),
		keySize:    int(binary.LittleEndian.Uint16(data[34:])),
		trailerCRC: binary.LittleEndian.Uint32(data[36:]),
	}
	return header, header.ref.Size <= model.MaxBlobSize && header.getNameSize() <= maxNameSize
}

func (h recordHeader) getNameSize() int { return h.bucketSize + h.keySize }

func (h recordHeader) getRecordSize() int { return computeRecordSize(int(h.ref.Size), h.getNameSize()) }

// decodeTrailer verifies the trailer of the header's record and returns the names in it.
func (h recordHeader) decodeTrailer(trailer []byte) (bucket, key string, valid bool) {
	if headerSize+int(h.ref.Size)+len(trailer) != h.getRecordSize() || model.ComputeCRC(trailer) != h.trailerCRC {
		return "", "", false
	}
	names := trailer[computeTableSize(int(h.ref.Size)):]
	return string(names[:h.bucketSize]), string(names[h.bucketSize:h.getNameSize()]), true
}

// decodeRecord verifies every byte of record. The result's Data refers to record.
func decodeRecord(record []byte, address recordAddress) (Blob, bool) {
	header, valid := decodeHeader(record, address)
	if !valid || len(record) != header.getRecordSize() {
		return Blob{}, false
	}
	data := record[headerSize:][:header.ref.Size]
	bucket, key, valid := header.decodeTrailer(record[headerSize+len(data):])
	return Blob{Ref: header.ref, Bucket: bucket, Key: key, Data: data}, valid && model.ComputeCRC(data) == header.ref.CRC
}
