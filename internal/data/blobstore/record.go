package blobstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"photostore/internal/cluster/model"
)

// A record is a header, the blob's bytes and a trailer of block checksums and the label. The label
// is the bucket, the key and, in version 2, the descriptor. docs/formats.md has the layout.
const (
	recordMagic = "\xb1PS"
	// A record without a descriptor has version 1, which the program of cluster format 1 reads.
	recordVersion1 = 1
	recordVersion2 = 2

	versionOffset    = 3
	headerCRCOffset  = 4
	idOffset         = 8
	sizeOffset       = 24
	dataCRCOffset    = 28
	labelSizeOffset  = 32
	trailerCRCOffset = 36
	headerSize       = 40

	// nameLengthsSize covers the lengths of bucket and key. Version 1 has them at labelSizeOffset,
	// and version 2 at the start of the label.
	nameLengthsSize = 4
	// blockSize is the unit in which a range is verified.
	blockSize     = 64 << 10
	maxRecordSize = headerSize + model.MaxBlobSize + checksumSize*model.MaxBlobSize/blockSize + maxLabelSize
)

// A label is padded to one of 128 size classes, so that an entry holds its size in 7 bits. The
// classes up to maxNameSize are multiples of smallLabelUnit, and the others add largeLabelUnit each.
const (
	smallLabelUnit     = 16
	largeLabelUnit     = 1024
	maxSmallLabelClass = 96
	maxLabelClass      = 127
	maxNameSize        = maxSmallLabelClass * smallLabelUnit
	maxLabelSize       = maxNameSize + (maxLabelClass-maxSmallLabelClass)*largeLabelUnit

	// This does not compile unless the largest name and descriptor fit in a label.
	_ = uint(maxLabelSize - nameLengthsSize - maxNameSize - model.MaxDescriptorSize)
)

func computeLabelClass(labelSize int) int {
	if labelSize <= maxNameSize {
		return roundUp(labelSize, smallLabelUnit) / smallLabelUnit
	}
	return maxSmallLabelClass + roundUp(labelSize-maxNameSize, largeLabelUnit)/largeLabelUnit
}

func computePaddedLabelSize(class int) int {
	return min(class, maxSmallLabelClass)*smallLabelUnit + max(0, class-maxSmallLabelClass)*largeLabelUnit
}

// Blob is the content of one record.
type Blob struct {
	Ref model.BlobRef
	// Bucket and Key name the object for which the blob was written (invariant I10).
	Bucket, Key string
	// Descriptor is opaque to the store, and has at most model.MaxDescriptorSize bytes.
	Descriptor []byte
	Data       []byte
}

func (b *Blob) getRecordVersion() byte {
	if len(b.Descriptor) == 0 {
		return recordVersion1
	}
	return recordVersion2
}

func (b *Blob) getLabelSize() int {
	if b.getRecordVersion() == recordVersion1 {
		return len(b.Bucket) + len(b.Key)
	}
	return nameLengthsSize + len(b.Bucket) + len(b.Key) + len(b.Descriptor)
}

func (b *Blob) getRecordSize() int { return computeRecordSize(len(b.Data), b.getLabelSize()) }

// recordAddress is the position of a record. The header's checksum covers it, so a copy of a record
// inside another blob's bytes is never taken for a record.
type recordAddress struct {
	disk    model.DiskID
	segment segmentNumber
	offset  uint32
}

type recordHeader struct {
	version   byte
	ref       model.BlobRef
	labelSize int
	// bucketSize is set in version 1 only.
	bucketSize int
	trailerCRC uint32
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

func computeRecordSize(dataSize, labelSize int) int {
	return headerSize + dataSize + computeTableSize(dataSize) + computePaddedLabelSize(computeLabelClass(labelSize))
}

func roundUp[Integer int | int64](value, unit Integer) Integer {
	return (value + unit - 1) / unit * unit
}

// computeHeaderCRC returns the checksum of the header's fields. Its address and version seed it,
// which avoids a second buffer.
func computeHeaderCRC(header []byte, address recordAddress) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	position := uint64(address.segment)<<32 | uint64(address.offset)
	seed := uint32((position ^ uint64(address.disk)) * oddMultiplier >> 32)
	return updateCRC(seed+uint32(header[versionOffset]-recordVersion1), header[idOffset:headerSize])
}

// encodeRecord fills record, whose length must be the result of blob.getRecordSize. It leaves out the first
// skippedBytes of the data.
func encodeRecord(record []byte, blob *Blob, table []byte, address recordAddress, skippedBytes int) {
	copy(record[headerSize+skippedBytes:], blob.Data[skippedBytes:])
	trailer := record[headerSize+len(blob.Data):]
	length := copy(trailer, table)
	nameLengths := record[labelSizeOffset:]
	if blob.getRecordVersion() == recordVersion2 {
		binary.LittleEndian.PutUint32(record[labelSizeOffset:], uint32(blob.getLabelSize()))
		nameLengths = trailer[length:]
		length += nameLengthsSize
	}
	binary.LittleEndian.PutUint16(nameLengths, uint16(len(blob.Bucket)))
	binary.LittleEndian.PutUint16(nameLengths[2:], uint16(len(blob.Key)))
	length += copy(trailer[length:], blob.Bucket)
	length += copy(trailer[length:], blob.Key)
	length += copy(trailer[length:], blob.Descriptor)
	clear(trailer[length:])

	copy(record, recordMagic)
	record[versionOffset] = blob.getRecordVersion()
	copy(record[idOffset:], blob.Ref.ID[:])
	binary.LittleEndian.PutUint32(record[sizeOffset:], blob.Ref.Size)
	binary.LittleEndian.PutUint32(record[dataCRCOffset:], blob.Ref.CRC)
	binary.LittleEndian.PutUint32(record[trailerCRCOffset:], model.ComputeCRC(trailer))
	binary.LittleEndian.PutUint32(record[headerCRCOffset:], computeHeaderCRC(record, address))
}

// decodeNameLengths returns the length of the bucket, and that of bucket and key together.
func decodeNameLengths(data []byte) (bucketSize, nameSize int) {
	bucketSize = int(binary.LittleEndian.Uint16(data))
	return bucketSize, bucketSize + int(binary.LittleEndian.Uint16(data[2:]))
}

// decodeHeader reports whether data begins with a header that was written at address.
func decodeHeader(data []byte, address recordAddress) (recordHeader, bool) {
	if len(data) < headerSize || !bytes.HasPrefix(data, []byte(recordMagic)) ||
		binary.LittleEndian.Uint32(data[headerCRCOffset:]) != computeHeaderCRC(data, address) {
		return recordHeader{}, false
	}
	header := recordHeader{
		version: data[versionOffset],
		ref: model.BlobRef{
			ID:   model.BlobID(data[idOffset:]),
			Size: binary.LittleEndian.Uint32(data[sizeOffset:]),
			CRC:  binary.LittleEndian.Uint32(data[dataCRCOffset:]),
		},
		trailerCRC: binary.LittleEndian.Uint32(data[trailerCRCOffset:]),
	}
	isLabelSizeValid := false
	switch header.version {
	case recordVersion1:
		header.bucketSize, header.labelSize = decodeNameLengths(data[labelSizeOffset:])
		isLabelSizeValid = header.labelSize <= maxNameSize
	case recordVersion2:
		header.labelSize = int(binary.LittleEndian.Uint32(data[labelSizeOffset:]))
		isLabelSizeValid = header.labelSize > nameLengthsSize && header.labelSize <= maxLabelSize
	}
	return header, isLabelSizeValid && header.ref.Size <= model.MaxBlobSize
}

func (h recordHeader) getRecordSize() int { return computeRecordSize(int(h.ref.Size), h.labelSize) }

// decodeTrailer verifies the trailer of the header's record and returns the blob without its Data.
// The result's Descriptor refers to trailer.
func (h recordHeader) decodeTrailer(trailer []byte) (Blob, bool) {
	if headerSize+int(h.ref.Size)+len(trailer) != h.getRecordSize() || model.ComputeCRC(trailer) != h.trailerCRC {
		return Blob{}, false
	}
	blob := Blob{Ref: h.ref}
	label := trailer[computeTableSize(int(h.ref.Size)):][:h.labelSize]
	bucketSize, nameSize := h.bucketSize, h.labelSize
	if h.version == recordVersion2 {
		bucketSize, nameSize = decodeNameLengths(label)
		label = label[nameLengthsSize:]
		if nameSize >= len(label) {
			return Blob{}, false
		}
		blob.Descriptor = label[nameSize:]
	}
	blob.Bucket, blob.Key = string(label[:bucketSize]), string(label[bucketSize:nameSize])
	return blob, true
}

// decodeRecord verifies every byte of record. The result's Data and Descriptor refer to record.
func decodeRecord(record []byte, address recordAddress) (Blob, bool) {
	header, valid := decodeHeader(record, address)
	if !valid || len(record) != header.getRecordSize() {
		return Blob{}, false
	}
	data := record[headerSize:][:header.ref.Size]
	blob, valid := header.decodeTrailer(record[headerSize+len(data):])
	blob.Data = data
	return blob, valid && model.ComputeCRC(data) == header.ref.CRC
}
