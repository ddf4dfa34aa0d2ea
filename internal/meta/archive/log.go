package archive

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/model"
)

const (
	// A segment is the unit of deletion. It ends at maxSegmentBytes or after maxSegmentAge.
	maxSegmentBytes = 64 << 20
	maxSegmentAge   = 10 * time.Minute
	// frameHeaderBytes holds the length and the CRC-32C of a frame.
	frameHeaderBytes = 8
	// maxFrameBytes exceeds the largest log entry.
	maxFrameBytes = 16 << 20
)

// frame is one page of the log in a segment.
type frame struct {
	// Previous is the entry before the first of the frame. It links the frames, so a gap or a fork shows.
	Previous model.Witness `cbor:"1,keyasint"`
	// Entries is an encoded, non-empty []model.LogEntry, which may be encrypted.
	Entries []byte `cbor:"2,keyasint"`
	// ReceivedAt is when the entries were received, in milliseconds since the Unix epoch.
	ReceivedAt int64 `cbor:"3,keyasint,omitempty"`
	// Last is the last entry of the frame, for a reader without the recovery key. Release 0.3.0 omitted it.
	Last model.Witness `cbor:"4,keyasint"`
}

// logWriter appends to a chain. It begins a new segment, so it never has to repair a torn one.
type logWriter struct {
	chainRecord
	directory string
	// publicKey is nil if the log is not encrypted.
	publicKey *PublicKey

	segment          *os.File
	segmentBytes     int
	segmentCreatedAt time.Time
}

// appendPage durably adds page, which has entries. After an error the writer must not be used again.
func (w *logWriter) appendPage(page changelog.Page, now time.Time, maxAge time.Duration) error {
	// now is the cluster time, which `clock set` can move back.
	if w.segment == nil || w.segmentBytes >= maxSegmentBytes || now.Sub(w.segmentCreatedAt).Abs() >= maxAge {
		if err := w.startSegment(now); err != nil {
			return err
		}
	}
	entries, err := encryptBytes(codec.Marshal(page.Entries), w.publicKey)
	if err != nil {
		return err
	}
	page.End.Group = w.Group
	encoded := encodeFrame(frame{Previous: w.getEnd(), Entries: entries, ReceivedAt: now.UnixMilli(), Last: page.End})
	if _, err := w.segment.Write(encoded); err != nil {
		return err
	}
	if err := w.segment.Sync(); err != nil {
		return err
	}
	w.segmentBytes += len(encoded)
	w.EndTerm, w.EndIndex, w.UpdatedAt = page.End.Term, page.End.Index, now.UTC()
	return w.storeRecord()
}

func (w *logWriter) storeRecord() error {
	return writeRecord(filepath.Join(w.directory, chainRecordName), w.chainRecord)
}

func (w *logWriter) startSegment(now time.Time) (err error) {
	w.closeSegment()
	path := joinNumberedPath(w.directory, segmentPrefix, uint64(w.EndIndex)+1)
	w.segment, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	w.segmentBytes, w.segmentCreatedAt = 0, now
	return fsync.SyncDirectory(vfs.Default, w.directory)
}

func (w *logWriter) closeSegment() {
	_ = w.segment.Close() // Every committed frame is synced, and there may be no segment.
}

func encodeFrame(content frame) []byte {
	encoded := codec.Marshal(content)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	return append(binary.BigEndian.AppendUint32(header, crc32.Checksum(encoded, castagnoliTable)), encoded...)
}

// readFrame returns io.EOF at the end of a segment.
func readFrame(reader io.Reader) (content frame, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return content, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxFrameBytes {
		return content, fmt.Errorf("a frame has %d bytes, expected at most %d", length, maxFrameBytes)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return content, err
	}
	if crc32.Checksum(encoded, castagnoliTable) != binary.BigEndian.Uint32(header[4:]) {
		return content, errors.New("the checksum of a frame does not match")
	}
	return content, codec.Unmarshal(encoded, &content)
}

// findLogEnd returns the entry before the last readable frame of a chain, or zero. It needs no recovery key.
func (c *chain) findLogEnd() (end model.Witness, storedAt time.Time) {
	for _, start := range slices.Backward(c.segmentStarts) {
		segment, _ := os.ReadFile(joinNumberedPath(c.directory, segmentPrefix, start)) // A scan reports the error.
		reader := bytes.NewReader(segment)
		for content, err := readFrame(reader); err == nil; content, err = readFrame(reader) {
			end, storedAt = content.Previous, time.UnixMilli(content.ReceivedAt)
		}
		if end.Index != 0 {
			break
		}
	}
	return end, storedAt
}

// errScanStopped ends a logScanner early, without an error.
var errScanStopped = errors.New("the scan was stopped")

// logScanner passes the frames of a chain to visit, and verifies that they form one log.
type logScanner struct {
	chain *chain
	// recoveryKey is nil if the operator gave none.
	recoveryKey *RecoveryKey
	// visit is nil for a scan that does not decode the entries.
	visit func(previous model.Witness, entries []model.LogEntry) error
	// filterSegment, unless nil, skips each segment but the last by not calling scan.
	filterSegment func(path string, lastIndex uint64, scan func() error) error
	// receivedAt is the follower's clock when it received the last visited frame.
	receivedAt time.Time
	// position is the last visited entry. Its term is zero before the first frame.
	position model.Witness
}

// scanFrom begins with the segment that holds the entry at index or, if none does, the entry after it.
func (s *logScanner) scanFrom(index uint64) error {
	starts, endIndex := s.chain.segmentStarts, uint64(s.chain.EndIndex)
	for len(starts) > 1 && starts[1] <= index {
		starts = starts[1:]
	}
	s.position = model.Witness{Group: s.chain.Group, Index: model.LogIndex(index)}
	if len(starts) > 0 {
		s.position.Index = min(s.position.Index, model.LogIndex(starts[0]-1))
	}
	for ; uint64(s.position.Index) < endIndex; starts = starts[1:] {
		path := joinNumberedPath(s.chain.directory, segmentPrefix, uint64(s.position.Index)+1)
		if len(starts) == 0 || starts[0] != uint64(s.position.Index)+1 {
			return fmt.Errorf("the archive is incomplete: %s is missing", path)
		}
		lastIndex := endIndex
		if len(starts) > 1 {
			lastIndex = min(lastIndex, starts[1]-1)
		}
		scan := func() error { return s.scanSegment(path, model.LogIndex(lastIndex)) }
		var err error
		if s.filterSegment != nil && lastIndex < endIndex {
			err = s.filterSegment(path, lastIndex, scan)
		} else {
			err = scan()
		}
		if errors.Is(err, errScanStopped) {
			return nil
		} else if err != nil {
			return err
		}
		if uint64(s.position.Index) < lastIndex {
			s.position.Term, s.position.Index = 0, model.LogIndex(lastIndex)
		}
	}
	return nil
}

func (s *logScanner) scanSegment(path string, lastIndex model.LogIndex) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := bufio.NewReader(file); s.position.Index < lastIndex; {
		content, err := readFrame(reader)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("the archive is incomplete: %s is truncated, or %s is missing",
				path, joinNumberedPath(s.chain.directory, segmentPrefix, uint64(s.position.Index)+1))
		} else if err != nil {
			return fmt.Errorf("%s is damaged after log entry %d: %w", path, s.position.Index, err)
		}
		entries, last, err := s.decodeEntries(content)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if !s.advancePosition(content.Previous, last) {
			return fmt.Errorf("the archive has forked: %s has entries of another log after entry %d",
				path, s.position.Index)
		}
		s.receivedAt = time.UnixMilli(content.ReceivedAt)
		if s.visit == nil {
			continue
		}
		if err := s.visit(content.Previous, entries); err != nil {
			return err
		}
	}
	return nil
}

func (s *logScanner) decodeEntries(content frame) (entries []model.LogEntry, last model.EntryID, err error) {
	if s.visit == nil && content.Last.Index != 0 {
		return nil, content.Last.GetEntryID(), nil
	}
	encoded, err := decryptBytes(content.Entries, s.recoveryKey)
	if err == nil {
		err = codec.Unmarshal(encoded, &entries)
	}
	if err == nil && len(entries) == 0 {
		err = errors.New("a frame has no entries")
	}
	if err != nil {
		return nil, last, err
	}
	return entries, entries[len(entries)-1].ID, nil
}

// advancePosition reports whether a frame continues the log, and leads to the chain's end.
func (s *logScanner) advancePosition(previous model.Witness, last model.EntryID) bool {
	expected, end := s.position, s.chain.getEnd()
	if expected.Term == 0 {
		expected.Term = previous.Term
	}
	if previous != expected || (last.Index >= uint64(end.Index) && last != end.GetEntryID()) {
		return false
	}
	s.position.Term, s.position.Index = last.Term, model.LogIndex(last.Index)
	return true
}
