package indexcmd

import "photostore/internal/cluster/model"

// UpdateMirror stores the report of a mirror, so that every later leader can show it. It needs model.Format3.
// From model.Format4, the ModifiedAt of its result is the last reading of the group's clock.
type UpdateMirror struct {
	Report model.MirrorReport `cbor:"1,keyasint"`
	// Forget removes the report with that name instead.
	Forget bool `cbor:"2,keyasint,omitempty"`
	// UsesSourceClock means that the times of Report are bounded by such readings, and need no correction.
	UsesSourceClock bool `cbor:"3,keyasint,omitempty"`
	// RepeatsErasure means that Report.ErasedUntil is not from a new pass. From model.Format4, it then does not raise
	// the stored value, which the index may have corrected for a step of its clock.
	RepeatsErasure bool `cbor:"4,keyasint,omitempty"`
}
