package blobstore

// A power loss may destroy the block that is being written, so every batch starts a block. A client's record is
// isolated: it shares no block with another, and a hole erases it without a read or a write.
//
// Consecutive background records of a batch are packed, because their sources may be: padding would make a
// compaction or a repair need several times the space of small blobs. double_write.go protects their erasure.
//
// A direct write takes the data of a large blob from the buffer that received it, without a copy.
// Direct I/O needs aligned memory at aligned offsets. Large buffers are aligned, so the record is positioned
// such that its data starts a block. The data's whole blocks are then borrowed from the blob, and only the
// bytes between them are assembled in the store's own buffer. Such a record is always isolated.
//
// Example, with blocks of 4,096 bytes: a batch that starts at 0 has the header of a blob of 300,000 bytes at
// 4,056. The write has three parts: [0, 4,096) with zeros and the header, 299,008 borrowed bytes, and one
// block with the last 992 bytes of the data, the trailer and zeros.

import (
	"photostore/internal/base/uncached"
	"photostore/internal/data/segment"
)

// batchLayout positions a batch in its segment. It performs no I/O.
type batchLayout struct {
	isDirect bool
	// The write covers [start, writeEnd), with zeros outside the records. The next batch starts at recordsEnd.
	start, recordsEnd, writeEnd int64
	records                     []recordLayout
}

type recordLayout struct {
	offset int64
	// borrowedBytes is the prefix of the blob's data that is written from the blob's own memory.
	borrowedBytes int
}

// maxIsolatedRecords bounds the large records of one batch, each of which has one more block for its header.
const maxIsolatedRecords = maxBatchBytes / minDirectBytes

// computeMaxDirectWriteBytes returns the size of the largest direct write, with the padding of its records.
func computeMaxDirectWriteBytes(fileSystem uncached.Geometry) int64 {
	// Packed records end with padding before each large record, before the clients' records and at the batch's end.
	const maxPackedExtents = maxIsolatedRecords + 2
	return fileSystem.AlignUp(maxBatchBytes) + (maxIsolatedRecords+maxPackedExtents)*fileSystem.AlignUp(1)
}

// planWrite returns the layout of the next batch.
func (w *segmentWriter) planWrite(
	batch requestList, isDirect, zeroFill bool, fileSystem uncached.Geometry,
) batchLayout {
	layout := batchLayout{isDirect: isDirect, start: w.offset, records: make([]recordLayout, len(batch.requests))}
	end := layout.start
	for index := range batch.requests {
		blob, record := &batch.requests[index].blob, &layout.records[index]
		alignsData := isDirect && len(blob.Data) >= minDirectBytes
		if batch.requests[index].IsBackground && !alignsData {
			record.offset, end = end, end+int64(blob.GetRecordSize())
			continue
		}
		record.offset = fileSystem.AlignUp(end)
		if alignsData {
			record.offset = fileSystem.AlignUp(record.offset+segment.HeaderSize) - segment.HeaderSize
			if fileSystem.IsAligned(blob.Data) {
				record.borrowedBytes = int(fileSystem.AlignDown(int64(len(blob.Data))))
			}
		}
		end = fileSystem.AlignUp(record.offset + int64(blob.GetRecordSize()))
	}
	end = fileSystem.AlignUp(end)
	layout.recordsEnd, layout.writeEnd = end, end
	if !isDirect && zeroFill && end > w.fileSize && end-layout.start < minDirectBytes {
		// The zeros never exceed the recent small records. A nearly empty store so stays small, and a
		// mix of sizes does not write zeros that only the next photo overwrites.
		layout.writeEnd = fileSystem.AlignUp(end + min(w.offset-w.directEnd, maxZeroFillBytes))
	}
	return layout
}

// encodeBatch returns the consecutive parts of the write, and the records' entries. content stands for
// [start, writeEnd), and stays untouched where a part is borrowed. address lacks only the offset.
func (l *batchLayout) encodeBatch(
	batch []writeRequest, content []byte, address segment.Address, entries []segment.Entry,
) (parts [][]byte, _ []segment.Entry) {
	position, partStart := 0, 0
	for index, layout := range l.records {
		blob, recordStart := &batch[index].blob, int(layout.offset-l.start)
		clear(content[position:recordStart])
		position, address.Offset = recordStart+blob.GetRecordSize(), uint32(layout.offset)
		segment.EncodeRecord(content[recordStart:position], blob, batch[index].table, address, layout.borrowedBytes)
		entries = append(entries, segment.NewEntry(blob.Ref, blob.GetLabelSize(), address))
		if layout.borrowedBytes > 0 {
			dataStart := recordStart + segment.HeaderSize
			parts = append(parts, content[partStart:dataStart], blob.Data[:layout.borrowedBytes])
			partStart = dataStart + layout.borrowedBytes
		}
	}
	clear(content[position:])
	return append(parts, content[partStart:]), entries
}
