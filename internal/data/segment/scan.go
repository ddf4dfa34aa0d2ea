package segment

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// Scan returns the records in a segment of the given size, starting at address.
//
// Bytes that are not a record, whether padding, a hole or corruption, are skipped up to the next
// valid header, so corruption never hides a later record. A record with a valid header and an
// invalid body is flagged as corrupt, unless no valid record follows: that is a torn tail.
func Scan(file io.Reader, size int64, address Address) ([]Entry, error) {
	reader := bufio.NewReaderSize(file, int(min(size+HeaderSize, MaxRecordSize)))
	var entries []Entry
	validCount := 0
	for {
		window, err := reader.Peek(max(HeaderSize, reader.Buffered()))
		if errors.Is(err, io.EOF) {
			return entries[:validCount], nil
		} else if err != nil {
			return nil, err
		}
		header, valid := DecodeHeader(window, address)
		advance := 1
		if !valid {
			advance += findMagic(window[1:])
		} else if int64(address.Offset)+int64(header.GetRecordSize()) <= size {
			record, err := reader.Peek(header.GetRecordSize())
			if err != nil {
				return nil, err
			}
			entries = append(entries, NewEntry(header.ref, header.labelSize, address))
			if _, valid := DecodeRecord(record, address); valid {
				advance, validCount = len(record), len(entries)
			} else {
				entries[len(entries)-1].packed |= corruptFlag
			}
		}
		if _, err := reader.Discard(advance); err != nil {
			return nil, err
		}
		address.Offset += uint32(advance)
	}
}

// findMagic returns the first index in window at which a record can start.
func findMagic(window []byte) int {
	if index := bytes.Index(window, []byte(recordMagic)); index >= 0 {
		return index
	}
	return len(window) - len(recordMagic) + 1
}
