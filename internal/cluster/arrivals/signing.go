package arrivals

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
)

// In format 4 the index cannot apply the attempt rule (invariant I6), so the leader applies its case 2 from
// memory, with the messages of release 0.4.0. This file ends with model.OldestServedFormat 4.
//
// The format may rise between a change and the late request that would undo it. So every command carries its
// indexcmd.Attempt, and every late one is checked both here and by the index. A change that the index has not recorded
// was applied in format 4. Its gateway then knew no later format, and has sent its date here.

// signedScopesPerGeneration bounds the dates to twice that many: 15 to 30 s of the peak write rate.
const signedScopesPerGeneration = 1 << 17

// SignedChange says that a request which changes Scope, one of indexcmd.Attempt.Scopes, was signed at SignedAt.
// All dates are in milliseconds since the Unix epoch.
type SignedChange struct {
	_        struct{} `cbor:",toarray"`
	Scope    Scope
	SignedAt int64
}

// LateCommand is at Position in the batch, and may have been abandoned from Cutoff on.
type LateCommand struct {
	_        struct{} `cbor:",toarray"`
	Position int
	Scopes   []Scope
	Cutoff   int64
}

// signingDates has the latest date for each Scope. It stays valid across terms.
type signingDates struct{ current, previous map[Scope]int64 }

func (d *signingDates) findDate(scope Scope) int64 { return max(d.current[scope], d.previous[scope]) }

func (d *signingDates) recordChange(change SignedChange) {
	date := max(d.findDate(change.Scope), change.SignedAt)
	if d.current == nil || len(d.current) >= signedScopesPerGeneration {
		d.previous, d.current = d.current, map[Scope]int64{}
	}
	d.current[change.Scope] = date
}

// RefuseSuperseded takes the result of AdmitBatch. It returns the batch to propose, in which the commands
// at positions conflict, because their signers have made later changes.
func (t *Table) RefuseSuperseded(batch []byte, timing *Timing) (_ []byte, positions []int) {
	if timing == nil {
		return batch, nil
	}
	for _, change := range timing.SignedChanges {
		t.dates.recordChange(change)
	}
	for _, late := range timing.LateCommands {
		if slices.ContainsFunc(late.Scopes, func(scope Scope) bool { return t.dates.findDate(scope) > late.Cutoff }) {
			positions = append(positions, late.Position)
		}
	}
	return indexcmd.ForceConflicts(batch, positions), positions
}
