package recoverylog

import (
	"cmp"
	"slices"
)

// Position is the part of a FrameHeader that orders it.
type Position struct {
	Epoch Epoch  `cbor:"1,keyasint,omitempty"`
	Index uint64 `cbor:"2,keyasint,omitempty"`
}

// GetPosition returns the position of the frame's end.
func (h *FrameHeader) GetPosition() Position { return Position{Epoch: h.Epoch, Index: h.Last.Index} }

// Outranks reports whether a search for the end of the log prefers h to other. Either may be nil, which is the lowest.
func (h *FrameHeader) Outranks(other *FrameHeader) bool {
	return h != nil && (other == nil || cmp.Or(cmp.Compare(h.Lineage, other.Lineage), h.Compare(other)) > 0)
}

// Compare orders positions by epoch, and then by index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Index, other.Index))
}

// ListVoters returns the addresses in Members that are not in Learners.
func (h *FrameHeader) ListVoters() []string {
	isLearner := func(address string) bool { return slices.Contains(h.Learners, address) }
	return slices.DeleteFunc(slices.Clone(h.Members), isLearner)
}
