package indexcmd

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
)

// UpdateDestination is an operator's command for the destination Name. Exactly one of Store, Remove, DiscardCount and
// ClearLoss is set. It needs model.Format6.
type UpdateDestination struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// Store creates the destination. With IsForced it replaces the settings of an existing one, whose backlog stays,
	// and so does its signing secret if Store has none.
	Store *model.Destination `cbor:"2,keyasint,omitempty"`
	// Remove fails without IsForced while the destination has a backlog or a bucket names it.
	Remove   bool `cbor:"3,keyasint,omitempty"`
	IsForced bool `cbor:"4,keyasint,omitempty"`
	// DiscardCount drops up to that many of the oldest events.
	DiscardCount uint64 `cbor:"5,keyasint,omitempty"`
	// ClearLoss clears change.Queue.UnclearedLoss.
	ClearLoss bool `cbor:"6,keyasint,omitempty"`
}

// AcknowledgeEvents records what a destination has accepted. Only the leader proposes it, and it never moves a queue
// backward. It needs model.Format6.
type AcknowledgeEvents struct {
	// Queue is a change.Queue.ID. The other fields are new values for that queue.
	Queue          uint64 `cbor:"1,keyasint,omitempty"`
	Head           uint64 `cbor:"2,keyasint,omitempty"`
	DeliveredUntil int64  `cbor:"3,keyasint,omitempty"`
	// ReportedLoss clears change.Queue.UnreportedLoss if they are equal.
	ReportedLoss change.Loss `cbor:"4,keyasint,omitzero"`
}
