package blobstore

// A direct write takes the data of a large blob from the buffer that received it, without a copy.
//
// Direct I/O needs aligned memory at aligned offsets. Large buffers are aligned, so the record is positioned
// such that its data starts a block. The data's whole blocks are then borrowed from the blob, and only the
// bytes between them are assembled in the store's own buffer.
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
	// The write covers [start, writeEnd), with zeros outside the records. The next batch starts at or after recordsEnd.
	start, recordsEnd, writeEnd int64
	records                     []recordLayout
}

type recordLayout struct {
	offset int64
	// borrowedBytes is the prefix of the blob's data that is written from the blob's own memory.
	borrowedBytes int
}

// computeMaxDirectWriteBytes returns the size of the largest direct write, with the padding of its records.
func computeMaxDirectWriteBytes(fileSystem uncached.Geometry) int64 {
	return fileSystem.AlignUp(maxBatchBytes) + maxBatchBytes/minDirectBytes*fileSystem.AlignUp(1)
}

// planWrite returns the layout of the next batch.
func (w *segmentWriter) planWrite(batch []writeRequest, fileSystem uncached.Geometry, zeroFill bool) batchLayout {
	layout := batchLayout{start: w.offset, records: make([]recordLayout, len(batch))}
	for index := range batch {
		if batch[index].blob.GetRecordSize() >= minDirectBytes && w.directFile != nil {
			layout.isDirect, layout.start = true, fileSystem.AlignUp(w.offset)
		}
	}
	end := layout.start
	for index := range batch {
		blob, record := &batch[index].blob, recordLayout{offset: end}
		if layout.isDirect && len(blob.Data) >= minDirectBytes && fileSystem.IsAligned(blob.Data) {
			record.offset = fileSystem.AlignUp(end+segment.HeaderSize) - segment.HeaderSize
			record.borrowedBytes = int(fileSystem.AlignDown(int64(len(blob.Data))))
		}
		layout.records[index], end = record, record.offset+int64(blob.GetRecordSize())
	}
	layout.recordsEnd, layout.writeEnd = end, end
	if layout.isDirect {
		layout.recordsEnd, layout.writeEnd = fileSystem.AlignUp(end), fileSystem.AlignUp(end)
	} else if zeroFill && end > w.fileSize && end-layout.start < minDirectBytes {
		// The zeros never exceed the recent small records. A nearly empty store so stays small, and a
		// mix of sizes does not write zeros that only the next photo overwrites.
		layout.writeEnd = segment.RoundUp(end+min(w.offset-w.directEnd, maxZeroFillBytes), pageSize)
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
