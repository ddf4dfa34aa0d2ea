package logchain

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// A segment is the length of its header, the CBOR recoverylog.SegmentHeader, and a CBOR array of model.LogEntry.
// The header lies in the first sealed block, so a walk back along the chain reads only that.
const headerLengthSize = 4

// maxAncestorCount is the number of consecutive lost segments that a walk can pass without Reader.KnownSegments.
const maxAncestorCount = 8

func encodeSegment(header recoverylog.SegmentHeader, entries []model.LogEntry) []byte {
	encoded := codec.Marshal(header)
	content := make([]byte, 0, headerLengthSize+len(encoded)+model.EstimateEncodedSize(entries))
	content = append(binary.BigEndian.AppendUint32(content, uint32(len(encoded))), encoded...)
	return codec.AppendEncoding(content, entries)
}

func decodeSegmentHeader(content []byte) (header recoverylog.SegmentHeader, rest []byte, err error) {
	if len(content) < headerLengthSize ||
		uint64(binary.BigEndian.Uint32(content)) > uint64(len(content)-headerLengthSize) {
		return header, nil, fmt.Errorf("%d bytes do not hold the header of a segment", len(content))
	}
	end := headerLengthSize + int(binary.BigEndian.Uint32(content))
	return header, content[end:], codec.Unmarshal(content[headerLengthSize:end], &header)
}

// Run is a sequence of consecutive entries.
type Run struct {
	// Start is the entry before the first one.
	Start   model.EntryID
	Entries []model.LogEntry
}

// GetLast returns Start if the run is empty.
func (r Run) GetLast() model.EntryID {
	if len(r.Entries) == 0 {
		return r.Start
	}
	return r.Entries[len(r.Entries)-1].ID
}

// SliceAfter returns the part of r after position, which is empty if r ends at or before that index. It fails
// unless r continues position.
func (r Run) SliceAfter(position model.EntryID) (Run, error) {
	switch {
	case position.Index > r.GetLast().Index:
		return Run{Start: position}, nil
	case position.Index < r.Start.Index:
		return Run{}, fmt.Errorf("%w: it lacks entries %d to %d", ErrGap, position.Index+1, r.Start.Index)
	}
	skippedCount := position.Index - r.Start.Index
	if own := (Run{r.Start, r.Entries[:skippedCount]}).GetLast(); own != position {
		return Run{}, fmt.Errorf("%w: its entry %d has term %d, expected %d",
			ErrGap, own.Index, own.Term, position.Term)
	}
	return Run{position, r.Entries[skippedCount:]}, nil
}

// SplitEntries yields the entries in groups that end once their proposals reach maxBytes.
func (r Run) SplitEntries(maxBytes int) iter.Seq[[]model.LogEntry] {
	return func(yield func([]model.LogEntry) bool) {
		first, size := 0, 0
		for position, entry := range r.Entries {
			if size += len(entry.Proposal); size >= maxBytes || position == len(r.Entries)-1 {
				if !yield(r.Entries[first : position+1]) {
					return
				}
				first, size = position+1, 0
			}
		}
	}
}

func decodeSegment(content []byte) (Run, error) {
	header, rest, err := decodeSegmentHeader(content)
	if err != nil {
		return Run{}, err
	}
	run := Run{Start: header.Start}
	if err := codec.Unmarshal(rest, &run.Entries); err != nil {
		return Run{}, err
	}
	for position, entry := range run.Entries {
		if expected := run.Start.Index + uint64(position) + 1; entry.ID.Index != expected {
			return Run{}, fmt.Errorf("a segment has entry %d, expected %d", entry.ID.Index, expected)
		}
	}
	return run, nil
}

// Segment is a segment whose blobs have been found.
type Segment struct {
	recoverylog.SegmentHeader
	Last  model.EntryID
	blobs []storedBlob
}

// OpenSegment reads the header of the segment that ref names.
func (r *Reader) OpenSegment(ctx context.Context, ref recoverylog.SegmentRef) (segment Segment, err error) {
	if len(ref.Blobs) == 0 {
		return segment, fmt.Errorf("%w: no segment was written before the metadata group was lost", ErrGap)
	}
	segment.Last = ref.Last
	segment.blobs, err = r.locateBlobs(ctx, recoverylog.BlobList{Blobs: ref.Blobs, Seals: ref.Seals})
	var content []byte
	if err == nil {
		content, err = r.readBlob(ctx, segment.blobs[0], model.BlockContentSize)
	}
	if err == nil {
		segment.SegmentHeader, _, err = decodeSegmentHeader(content)
	}
	if err != nil {
		return segment, fmt.Errorf("the segment that ends at log entry %d: %w", ref.Last.Index, err)
	}
	return segment, nil
}

// FindCheckpoint returns the checkpoint to which the segment that ref names leads.
func (r *Reader) FindCheckpoint(ctx context.Context, ref recoverylog.SegmentRef) (recoverylog.CheckpointRef, error) {
	if ref.Header != nil {
		return ref.Header.Checkpoint, nil
	}
	segment, err := r.OpenSegment(ctx, ref)
	return segment.Checkpoint, err
}

// listSegments returns the segments up to newest that end after afterIndex, oldest first. If open fails, it returns
// that error, and with skipsLost also the segments before the earliest failure. It then continues with known, which
// begins with the newest, wherever the intact segments name no earlier one.
func listSegments(
	newest recoverylog.SegmentRef, afterIndex uint64, skipsLost bool, known []recoverylog.SegmentRef,
	open func(recoverylog.SegmentRef) (Segment, error),
) (segments []Segment, failure error) {
	for unread := []recoverylog.SegmentRef{newest}; len(unread) > 0 && unread[0].Last.Index > afterIndex; {
		segment, err := open(unread[0])
		switch {
		case err == nil:
			segments = append(segments, segment)
			unread = append([]recoverylog.SegmentRef{segment.Predecessor}, segment.Ancestors...)
		case !skipsLost:
			return nil, err
		case unread[0].Header != nil:
			segments, failure, unread = nil, err, []recoverylog.SegmentRef{unread[0].Header.Predecessor}
		case len(unread) > 1:
			segments, failure, unread = nil, err, unread[1:]
		default:
			isTried := func(ref recoverylog.SegmentRef) bool { return ref.Last.Index >= unread[0].Last.Index }
			segments, failure, unread = nil, err, slices.DeleteFunc(slices.Clone(known), isTried)
		}
	}
	slices.Reverse(segments)
	return segments, failure
}

// buildSegmentHeader returns the header of the segment that follows chain.Newest and begins after start.
// knownAncestors, which may be empty, are those in the header of an earlier segment.
func buildSegmentHeader(
	chain *recoverylog.Chain, start model.EntryID, knownAncestors []recoverylog.SegmentRef,
) recoverylog.SegmentHeader {
	header := recoverylog.SegmentHeader{Start: start, Predecessor: chain.Newest, Checkpoint: chain.Complete}
	header.Predecessor.Header = nil
	candidates := []recoverylog.SegmentRef{chain.Former}
	if chain.Former.Header != nil {
		candidates = append(candidates, chain.Former.Header.Predecessor)
	}
	header.Ancestors = recoverylog.AppendEarlierSegments(nil, append(candidates, knownAncestors...),
		chain.Newest.Last.Index, chain.Complete, maxAncestorCount)
	return header
}

// visitSegments passes the entries of each segment to visit, while it reads the next ones.
func (r *Reader) visitSegments(ctx context.Context, segments []Segment, visit func(Run) error) error {
	var blobs []storedBlob
	for _, segment := range segments {
		blobs = append(blobs, segment.blobs...)
	}
	var content []byte
	blobCount := 0
	for part, err := range r.readBlobs(ctx, blobs) {
		if err != nil {
			return err
		}
		content, blobCount = append(content, part...), blobCount+1
		if blobCount < len(segments[0].blobs) {
			continue
		}
		run, err := decodeSegment(content)
		if err == nil {
			err = visit(run)
		}
		if err != nil {
			return err
		}
		segments, content, blobCount = segments[1:], nil, 0
	}
	return nil
}
