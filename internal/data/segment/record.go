package segment

import (
	"bytes"
	"encoding/binary"

	"photostore/internal/cluster/model"
)

// A record is a header, the blob's bytes and a trailer of block checksums and the label. The label
// is the bucket, the key and, in version 2, the descriptor. The package comment has the layout.
const (
	recordMagic = "\xb1PS"
	// A record without a descriptor has version 1, which the program of cluster format 1 reads.
	recordVersion1 = 1
	RecordVersion2 = 2

	versionOffset    = 3
	headerCRCOffset  = 4
	idOffset         = 8
	sizeOffset       = 24
	dataCRCOffset    = 28
	labelSizeOffset  = 32
	trailerCRCOffset = 36
	HeaderSize       = 40

	// nameLengthsSize covers the lengths of bucket and key. Version 1 has them at labelSizeOffset,
	// and version 2 at the start of the label.
	nameLengthsSize = 4
	// BlockSize is the unit in which a range is verified.
	BlockSize     = 64 << 10
	MaxRecordSize = HeaderSize + model.MaxBlobSize + ChecksumSize*model.MaxBlobSize/BlockSize + maxLabelSize
)

// A label is padded to one of 128 size classes, so that an entry holds its size in 7 bits. The
// classes up to MaxNameSize are multiples of smallLabelUnit, and the others add largeLabelUnit each.
const (
	smallLabelUnit     = 16
	largeLabelUnit     = 1024
	maxSmallLabelClass = 96
	maxLabelClass      = 127
	MaxNameSize        = maxSmallLabelClass * smallLabelUnit
	maxLabelSize       = MaxNameSize + (maxLabelClass-maxSmallLabelClass)*largeLabelUnit

	// This does not compile unless the largest name and descriptor fit in a label.
	_ = uint(maxLabelSize - nameLengthsSize - MaxNameSize - model.MaxDescriptorSize)
)

func computeLabelClass(labelSize int) int {
	if labelSize <= MaxNameSize {
		return RoundUp(labelSize, smallLabelUnit) / smallLabelUnit
	}
	return maxSmallLabelClass + RoundUp(labelSize-MaxNameSize, largeLabelUnit)/largeLabelUnit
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

// GetRecordVersion returns the oldest record version that can hold the blob.
func (b *Blob) GetRecordVersion() byte {
	if len(b.Descriptor) == 0 {
		return recordVersion1
	}
	return RecordVersion2
}

// GetLabelSize returns the size of the label without its padding.
func (b *Blob) GetLabelSize() int {
	if b.GetRecordVersion() == recordVersion1 {
		return len(b.Bucket) + len(b.Key)
	}
	return nameLengthsSize + len(b.Bucket) + len(b.Key) + len(b.Descriptor)
}

// GetRecordSize returns the size of the whole record in bytes.
func (b *Blob) GetRecordSize() int { return computeRecordSize(len(b.Data), b.GetLabelSize()) }

// Address is the position of a record. The header's checksum covers it, so a copy of a record
// inside another blob's bytes is never taken for a record.
type Address struct {
	Disk    model.DiskID
	Segment Number
	Offset  uint32
}

// Header is the decoded start of a record.
type Header struct {
	version   byte
	ref       model.BlobRef
	labelSize int
	// bucketSize is set in version 1 only.
	bucketSize int
	trailerCRC uint32
}

// ComputeBlockChecksums returns the CRC-32C of data and its block table. Element i of the table is
// the CRC-32C of blocks 0 to i together, so one pass yields both results, and element i-1 seeds the
// verification of block i. The last block needs no element: its value is the CRC-32C of data.
func ComputeBlockChecksums(data []byte) (crc uint32, table []byte) {
	table = make([]byte, 0, ComputeTableSize(len(data)))
	for ; len(data) > BlockSize; data = data[BlockSize:] {
		crc = model.UpdateCRC(crc, data[:BlockSize])
		table = binary.LittleEndian.AppendUint32(table, crc)
	}
	return model.UpdateCRC(crc, data), table
}

// ComputeTableSize returns the size of the block table for dataSize bytes.
func ComputeTableSize(dataSize int) int { return max(0, dataSize-1) / BlockSize * ChecksumSize }

func computeRecordSize(dataSize, labelSize int) int {
	return HeaderSize + dataSize + ComputeTableSize(dataSize) + computePaddedLabelSize(computeLabelClass(labelSize))
}

// RoundUp returns the first multiple of unit from value on.
func RoundUp[Integer int | int64](value, unit Integer) Integer {
	return (value + unit - 1) / unit * unit
}

// computeHeaderCRC returns the checksum of the header's fields. Its address and version seed it,
// which avoids a second buffer.
func computeHeaderCRC(header []byte, address Address) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	position := uint64(address.Segment)<<32 | uint64(address.Offset)
	seed := uint32((position ^ uint64(address.Disk)) * oddMultiplier >> 32)
	return model.UpdateCRC(seed+uint32(header[versionOffset]-recordVersion1), header[idOffset:HeaderSize])
}

// EncodeRecord fills record, whose length must be the result of blob.GetRecordSize. It leaves out the first
// skippedBytes of the data.
func EncodeRecord(record []byte, blob *Blob, table []byte, address Address, skippedBytes int) {
	copy(record[HeaderSize+skippedBytes:], blob.Data[skippedBytes:])
	trailer := record[HeaderSize+len(blob.Data):]
	length := copy(trailer, table)
	nameLengths := record[labelSizeOffset:]
	if blob.GetRecordVersion() == RecordVersion2 {
		binary.LittleEndian.PutUint32(record[labelSizeOffset:], uint32(blob.GetLabelSize()))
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
	record[versionOffset] = blob.GetRecordVersion()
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

// DecodeHeader reports whether data begins with a header that was written at address.
func DecodeHeader(data []byte, address Address) (Header, bool) {
	if len(data) < HeaderSize || !bytes.HasPrefix(data, []byte(recordMagic)) ||
		binary.LittleEndian.Uint32(data[headerCRCOffset:]) != computeHeaderCRC(data, address) {
		return Header{}, false
	}
	header := Header{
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
		isLabelSizeValid = header.labelSize <= MaxNameSize
	case RecordVersion2:
		header.labelSize = int(binary.LittleEndian.Uint32(data[labelSizeOffset:]))
		isLabelSizeValid = header.labelSize > nameLengthsSize && header.labelSize <= maxLabelSize
	}
	return header, isLabelSizeValid && header.ref.Size <= model.MaxBlobSize
}

// GetRecordSize returns the size of the whole record in bytes.
func (h Header) GetRecordSize() int { return computeRecordSize(int(h.ref.Size), h.labelSize) }

// DecodeTrailer verifies the trailer of the header's record and returns the blob without its Data.
// The result's Descriptor refers to trailer.
func (h Header) DecodeTrailer(trailer []byte) (Blob, bool) {
	if HeaderSize+int(h.ref.Size)+len(trailer) != h.GetRecordSize() || model.ComputeCRC(trailer) != h.trailerCRC {
		return Blob{}, false
	}
	blob := Blob{Ref: h.ref}
	label := trailer[ComputeTableSize(int(h.ref.Size)):][:h.labelSize]
	bucketSize, nameSize := h.bucketSize, h.labelSize
	if h.version == RecordVersion2 {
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

// DecodeRecord verifies every byte of record. The result's Data and Descriptor refer to record.
func DecodeRecord(record []byte, address Address) (Blob, bool) {
	header, valid := DecodeHeader(record, address)
	if !valid || len(record) != header.GetRecordSize() {
		return Blob{}, false
	}
	data := record[HeaderSize:][:header.ref.Size]
	blob, valid := header.DecodeTrailer(record[HeaderSize+len(data):])
	blob.Data = data
	return blob, valid && model.ComputeCRC(data) == header.ref.CRC
}
