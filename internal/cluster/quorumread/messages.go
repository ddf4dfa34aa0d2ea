package quorumread

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Request is one member's part of a Round.
type Request struct {
	// Witness is the newest one that the client has seen (invariant I8).
	Witness model.Witness `cbor:"1,keyasint,omitzero"`
	// Slots has one element for each lookup of the round. It is empty if only answers are requested.
	Slots []Slot `cbor:"2,keyasint,omitempty"`
	// KnownIndex shortens the probe: changes up to it are reported as one.
	KnownIndex model.LogIndex            `cbor:"3,keyasint,omitempty"`
	Lookups    []indexquery.ResolveQuery `cbor:"4,keyasint,omitempty"`
	// Client is a random number that identifies the gateway's process.
	Client uint64 `cbor:"5,keyasint,omitempty"`
}

// Response answers a Request. Only a voter that may send probes answers without an error.
type Response struct {
	// MemberID is the sender's Raft ID.
	MemberID uint64 `cbor:"1,keyasint"`
	// Applied is the last entry in the view that State, Voters and Results describe.
	Applied model.Witness              `cbor:"2,keyasint"`
	State   indexquery.State           `cbor:"3,keyasint"`
	Voters  []uint64                   `cbor:"4,keyasint"`
	Results []indexquery.ResolveResult `cbor:"5,keyasint,omitempty"`
	Probe   Probe                      `cbor:"6,keyasint"`
	// ClientCount is the number of gateways that have recently called this member.
	ClientCount int `cbor:"7,keyasint,omitempty"`
	// Unstored has the indexes of the Results that may show an entry which the recovery log has not stored yet.
	Unstored []int `cbor:"500,keyasint,omitempty"`
}

// Probe bounds the last change in a voter's log to each of Request.Slots.
type Probe struct {
	_ struct{} `cbor:",toarray"`
	// BaseIndex is the bound for the slots that Changes lacks.
	BaseIndex model.LogIndex
	// Changes is in order of Position.
	Changes []Change
	// HoldsWitness means that the log contains the entry that Request.Witness names.
	HoldsWitness bool
}

// Change is the bound for one slot.
type Change struct {
	_ struct{} `cbor:",toarray"`
	// Position is an index into Request.Slots.
	Position int
	Index    model.LogIndex
}

func (p *Probe) getLastChange(position int) model.LogIndex {
	offset, isFound := slices.BinarySearchFunc(p.Changes, position, func(change Change, position int) int {
		return change.Position - position
	})
	if isFound {
		return max(p.Changes[offset].Index, p.BaseIndex)
	}
	return p.BaseIndex
}
