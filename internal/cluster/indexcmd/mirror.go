package indexcmd

import "photostore/internal/cluster/model"

// UpdateMirror stores the report of a mirror, so that every later leader can show it. It needs model.Format3.
// In model.Format4, the ModifiedAt of its result is the last reading of the group's clock.
type UpdateMirror struct {
	Report model.MirrorReport `cbor:"1,keyasint"`
	// Forget removes the report with that name instead.
	Forget bool `cbor:"2,keyasint,omitempty"`
	// UsesSourceClock means that the times of Report are bounded by such readings. Only model.Format4 reads it.
	UsesSourceClock bool `cbor:"3,keyasint,omitempty"`
	// RepeatsErasure, which only release 0.4.0 sets, keeps Report.ErasedUntil from raising the stored value.
	RepeatsErasure bool `cbor:"4,keyasint,omitempty"`
}
