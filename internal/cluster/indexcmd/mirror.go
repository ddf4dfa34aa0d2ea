package indexcmd

import "photostore/internal/cluster/model"

// UpdateMirror stores the report of a mirror, so that every later leader can show it. It needs model.Format3.
type UpdateMirror struct {
	Report model.MirrorReport `cbor:"1,keyasint"`
	// Forget removes the report with that name instead.
	Forget bool `cbor:"2,keyasint,omitempty"`
}
