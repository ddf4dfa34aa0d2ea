package logtail

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

const (
	// pageSize aligns the records, so that a torn write cannot damage an earlier one.
	pageSize = 4096
	// An envelope is magic, a CRC-32C of the rest, the size of the body, and the body in CBOR.
	magic              = "pstail\x00\x01"
	checksumOffset     = len(magic)
	bodySizeOffset     = checksumOffset + 4
	envelopeHeaderSize = bodySizeOffset + 4
)

var errNoRecord = errors.New("no valid record")

// state is what the file promises. Every record holds all of it, so the file needs no superblock.
type state struct {
	Tail recoverylog.TailID `cbor:"1,keyasint"`
	Disk model.DiskID       `cbor:"2,keyasint"`
	// Cluster is zero until the first promise.
	Cluster model.ClusterID `cbor:"3,keyasint,omitempty"`
	// Sequence numbers the records from 1. Those from FirstLive through Sequence are live.
	Sequence  uint64 `cbor:"4,keyasint"`
	FirstLive uint64 `cbor:"5,keyasint"`
	// FirstOwn is the first record under this Tail. A missing live record is damage only from there on.
	FirstOwn      uint64            `cbor:"6,keyasint"`
	PromisedEpoch recoverylog.Epoch `cbor:"7,keyasint,omitempty"`
	// Newest is not stored if it is the header of the record's frame.
	Newest *recoverylog.FrameHeader `cbor:"8,keyasint,omitempty"`
	// Overwritten is the last frame that an evacuation gave up, or that an earlier release dropped for
	// space. It is zero once a segment covers it.
	Overwritten recoverylog.Position `cbor:"9,keyasint,omitzero"`
}

type record struct {
	State state `cbor:"1,keyasint"`
	// Frame is nil in a record that only changes the state.
	Frame *recoverylog.Frame `cbor:"2,keyasint,omitempty"`
}

// extent is a run of pages.
type extent struct{ first, count int }

func (e extent) getOffset() int64 { return int64(e.first) * pageSize }

func countPages(size int) int { return (size + pageSize - 1) / pageSize }

// recordRef locates a record. Its position is zero unless it has a frame.
type recordRef struct {
	sequence uint64
	extent   extent
	hasFrame bool
	position recoverylog.Position
	// The frame holds the entries of lineage after previousIndex.
	lineage       model.Lineage
	previousIndex uint64
}

func (r *record) buildRef(pages extent) recordRef {
	ref := recordRef{sequence: r.State.Sequence, extent: pages, hasFrame: r.Frame != nil}
	if ref.hasFrame {
		header := &r.Frame.Header
		ref.position, ref.lineage, ref.previousIndex = header.GetPosition(), header.Lineage, header.Previous.Index
	}
	return ref
}

// encodeEnvelope returns whole pages.
func encodeEnvelope(body []byte) []byte {
	end := envelopeHeaderSize + len(body)
	pages := make([]byte, countPages(end)*pageSize)
	copy(pages, magic)
	binary.LittleEndian.PutUint32(pages[bodySizeOffset:], uint32(len(body)))
	copy(pages[envelopeHeaderSize:], body)
	binary.LittleEndian.PutUint32(pages[checksumOffset:], model.ComputeCRC(pages[bodySizeOffset:end]))
	return pages
}

func (r record) encode() (pages []byte) {
	if r.Frame != nil && r.State.Newest == &r.Frame.Header {
		r.State.Newest = nil
	}
	codec.UseEncoding(&r, func(body []byte) { pages = encodeEnvelope(body) })
	return pages
}

// readEnvelope decodes the envelope that begins at the first page of within, and returns its length in pages.
func readEnvelope(file io.ReaderAt, within extent, body any) (pageCount int, err error) {
	var header [envelopeHeaderSize]byte
	if _, err := file.ReadAt(header[:], within.getOffset()); err != nil {
		return 0, err
	}
	size := envelopeHeaderSize + int(binary.LittleEndian.Uint32(header[bodySizeOffset:]))
	if string(header[:len(magic)]) != magic || countPages(size) > within.count {
		return 0, errNoRecord
	}
	envelope := make([]byte, size)
	if _, err := file.ReadAt(envelope, within.getOffset()); err != nil {
		return 0, err
	}
	if binary.LittleEndian.Uint32(envelope[checksumOffset:]) != model.ComputeCRC(envelope[bodySizeOffset:]) ||
		codec.Unmarshal(envelope[envelopeHeaderSize:], body) != nil {
		return 0, errNoRecord
	}
	return countPages(size), nil
}

// isDamage reports whether err is about the content of the file, and not about this process.
func isDamage(err error) bool {
	return errors.Is(err, errNoRecord) || errors.Is(err, io.EOF) || uncached.IsUnreadable(err)
}

// content is the result of scanFile.
type content struct {
	// state is that of the last record, or zero if there is none.
	state state
	live  []recordRef
	pages pageMap
}

// scanFile examines every page, because a record may begin at any.
func scanFile(file io.ReaderAt, pageCount int) (content, error) {
	found := content{pages: pageMap{states: make([]pageState, pageCount)}}
	page := make([]byte, pageSize)
	for pages := (extent{count: 1}); pages.first < pageCount; pages = (extent{pages.first + pages.count, 1}) {
		_, err := file.ReadAt(page, pages.getOffset())
		if err == nil && bytes.Count(page, []byte{0}) == pageSize {
			continue
		}
		var decoded record
		var length int
		if err == nil {
			length, err = readEnvelope(file, extent{pages.first, pageCount - pages.first}, &decoded)
		}
		if err == nil {
			pages.count = length
			found.addRecord(&decoded, pages)
		} else if !isDamage(err) {
			return content{}, err
		}
		found.pages.setStates(pages, pageStale)
	}
	found.live = slices.DeleteFunc(found.live, func(r recordRef) bool { return r.sequence < found.state.FirstLive })
	slices.SortFunc(found.live, func(a, b recordRef) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, ref := range found.live {
		found.pages.claimExtent(ref.extent)
	}
	return found, nil
}

func (c *content) addRecord(decoded *record, pages extent) {
	c.live = append(c.live, decoded.buildRef(pages))
	if decoded.State.Sequence > c.state.Sequence {
		c.state = decoded.State
		if c.state.Newest == nil && decoded.Frame != nil {
			c.state.Newest = new(decoded.Frame.Header)
		}
	}
}

// isComplete reports whether the file has every live record of its Tail, and the record syncedSequence or a later one.
func (c *content) isComplete(syncedSequence uint64) bool {
	expected := max(c.state.FirstLive, c.state.FirstOwn)
	for _, ref := range c.live {
		if ref.sequence == expected {
			expected++
		}
	}
	return c.state.Tail != 0 && len(c.live) > 0 && expected == c.state.Sequence+1 && c.state.Sequence >= syncedSequence
}

func measureEncoding(value any) (size int) {
	codec.UseEncoding(value, func(data []byte) { size = len(data) })
	return size
}
