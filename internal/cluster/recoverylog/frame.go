package recoverylog

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/model"
)

// Epoch orders the cold starts and restores of a cluster. Terms only identify entries. The high 32 bits are a
// counter, and the low 32 bits are random, so that two groups that start at once choose different epochs.
type Epoch uint64

// GetSuccessor returns an epoch above every epoch that has the counter of e.
func (e Epoch) GetSuccessor(random uint32) Epoch { return (e>>32+1)<<32 | Epoch(random) }

// FrameHeader is the part of a Frame that a log node can read. It holds no key, name or metadata of an object.
type FrameHeader struct {
	Cluster model.ClusterID `cbor:"1,keyasint"`
	Lineage model.Lineage   `cbor:"2,keyasint,omitempty"`
	Epoch   Epoch           `cbor:"3,keyasint"`
	// The frame holds the entries after Previous through Last.
	Previous model.EntryID `cbor:"4,keyasint"`
	Last     model.EntryID `cbor:"5,keyasint"`
	// Nodes is in force at Previous, and receives the frame. NextNodes is in force after Last.
	// A frame ends at the first entry that changes the set.
	Nodes     NodeSet `cbor:"6,keyasint"`
	NextNodes NodeSet `cbor:"7,keyasint"`
	// Members has the addresses of the metadata nodes, and Learners those of them that do not vote.
	Members  []string `cbor:"8,keyasint,omitempty"`
	Learners []string `cbor:"720,keyasint,omitempty"`
	// NewestSegment was committed at or before Previous. It is zero until the first checkpoint is complete.
	NewestSegment SegmentRef `cbor:"9,keyasint,omitzero"`
	// Stored, unless zero, was on a write quorum before the frame was sent. It is Previous, except after a gap and
	// while the log leaves a set that has lost its quorum.
	Stored model.EntryID `cbor:"501,keyasint,omitzero"`
	// Acknowledged is empty, or has for each of Nodes the end of a frame of this epoch that it has synced, or zero.
	Acknowledged []uint64 `cbor:"500,keyasint,omitempty"`
}

// Compare orders frames by epoch, then by their ends, and then by their beginnings. The greatest one ends the log.
func (h *FrameHeader) Compare(other *FrameHeader) int {
	return cmp.Or(h.GetPosition().Compare(other.GetPosition()), cmp.Compare(h.Previous.Index, other.Previous.Index))
}

// EndsAfter compares the lineages, and then the last indexes. Either header may be nil, which is the earliest.
func (h *FrameHeader) EndsAfter(other *FrameHeader) bool {
	return h != nil &&
		(other == nil || cmp.Or(cmp.Compare(h.Lineage, other.Lineage), cmp.Compare(h.Last.Index, other.Last.Index)) > 0)
}

// FindAcknowledged returns a position that the tail file is known to have reached. Its index is zero if there is none.
func (h *FrameHeader) FindAcknowledged(tail TailID) Position {
	index := slices.IndexFunc(h.Nodes.Nodes, func(node Node) bool { return node.Tail == tail })
	if index < 0 || index >= len(h.Acknowledged) {
		return Position{}
	}
	return Position{Epoch: h.Epoch, Index: h.Acknowledged[index]}
}

// Frame is a run of consecutive committed entries.
type Frame struct {
	Header  FrameHeader   `cbor:"1,keyasint"`
	Entries SealedEntries `cbor:"2,keyasint"`
}

// SegmentRef lets a restore read a segment without an index or a placement map.
type SegmentRef struct {
	// Last is the segment's last entry. A log node may erase the frames that end at or before it.
	Last model.EntryID `cbor:"1,keyasint"`
	// Blobs and Seals are those of the segment's object.
	Blobs []model.BlobRef `cbor:"2,keyasint"`
	Seals model.Seals     `cbor:"3,keyasint"`
	// Header, unless nil, repeats that of the segment without its Ancestors, because no later segment leads past the
	// newest one if that is lost. It needs model.Format6, and a reference in a SegmentHeader omits it.
	Header *SegmentHeader `cbor:"1740,keyasint,omitempty"`
}
