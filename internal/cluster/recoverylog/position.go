package recoverylog

import "cmp"

// Position is the part of a FrameHeader that orders it.
type Position struct {
	Epoch Epoch  `cbor:"1,keyasint,omitempty"`
	Index uint64 `cbor:"2,keyasint,omitempty"`
}

// GetPosition returns the position of the frame's end.
func (h *FrameHeader) GetPosition() Position { return Position{Epoch: h.Epoch, Index: h.Last.Index} }

// Compare orders positions by epoch, and then by index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Index, other.Index))
}
