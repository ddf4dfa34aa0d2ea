package arrivals

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
)

// A request that waits in a proxy or the network looks new when it arrives. Its only trace of the delay is
// the date in its signature. That date is on the client's clock, so it is compared only with the dates of the
// same Signer, and can only cause a refusal.
//
// Example: a client signs a PUT at second 10, gives up, and signs a DELETE at second 13, which commits. A proxy
// then delivers the PUT. Its cutoff is 11.25, and the key has a change with the date 13, so it is refused.

// signedScopesPerGeneration bounds the dates to twice that many: 15 to 30 s of the peak write rate.
const signedScopesPerGeneration = 1 << 17

// Signer is the hash of a client's access key and address.
type Signer uint64

// Restrict returns the scope of the changes that signer makes to s.
func (s Scope) Restrict(signer Signer) Scope { return s ^ Scope(signer) }

// SignedChange says that a request which changes a restricted Scope was signed at SignedAt or later.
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

// signingDates has the latest date for each restricted Scope. It stays valid across terms.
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
