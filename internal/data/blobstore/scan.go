package blobstore

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// zeroFillingReader reads the pages that the disk cannot return as zeros, which a scan skips.
type zeroFillingReader struct {
	file                io.ReaderAt
	unreadablePageCount int
}

func (r *zeroFillingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(buffer, offset)
	if !isUnreadable(err) {
		return count, err
	}
	for count < len(buffer) {
		position := offset + int64(count)
		page := buffer[count:min(len(buffer), count+int(pageSize-position%pageSize))]
		if err := readFull(r.file, position, page); isUnreadable(err) {
			clear(page)
			r.unreadablePageCount++
		} else if err != nil {
			return count, err
		}
		count += len(page)
	}
	return count, nil
}

// scanSegment returns the records in a segment of the given size, starting at address.
//
// Bytes that are not a record, whether padding, a hole or corruption, are skipped up to the next
// valid header, so corruption never hides a later record. A record with a valid header and an
// invalid body is flagged as corrupt, unless no valid record follows: that is a torn tail.
func scanSegment(file io.Reader, size int64, address recordAddress) ([]entry, error) {
	reader := bufio.NewReaderSize(file, int(min(size+headerSize, maxRecordSize)))
	var entries []entry
	validCount := 0
	for {
		window, err := reader.Peek(max(headerSize, reader.Buffered()))
		if errors.Is(err, io.EOF) {
			return entries[:validCount], nil
		} else if err != nil {
			return nil, err
		}
		header, valid := decodeHeader(window, address)
		advance := 1
		if !valid {
			advance += findMagic(window[1:])
		} else if int64(address.offset)+int64(header.getRecordSize()) <= size {
			record, err := reader.Peek(header.getRecordSize())
			if err != nil {
				return nil, err
			}
			entries = append(entries, newEntry(header.ref, header.labelSize, address))
			if _, valid := decodeRecord(record, address); valid {
				advance, validCount = len(record), len(entries)
			} else {
				entries[len(entries)-1].packed |= corruptFlag
			}
		}
		if _, err := reader.Discard(advance); err != nil {
			return nil, err
		}
		address.offset += uint32(advance)
	}
}

// findMagic returns the first index in window at which a record can start.
func findMagic(window []byte) int {
	if index := bytes.Index(window, []byte(recordMagic)); index >= 0 {
		return index
	}
	return len(window) - len(recordMagic) + 1
}
