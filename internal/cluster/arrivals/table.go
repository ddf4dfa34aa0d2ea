// Package arrivals tells a conflict that protects a later request from one that protects nothing
// (invariant I6).
//
// The index reports a conflict if a command's key, upload or bucket has changed after a log index
// that its gateway knew. A log index says when a change was committed. What matters is when its
// request was sent, because a client sends its next request only after it has given up. Call the
// last instant at which a client is known or assumed to have waited its command's cutoff:
//
//	A command may follow every change whose request arrived at any gateway before its cutoff.
//
// Gateways share no clock, so the leader compares the instants on its own monotonic clock:
//
//  1. With each batch, a gateway says how long ago the request of each command arrived. The leader
//     subtracts that from its clock, which errs late, and keeps the latest arrival for each Scope.
//  2. Each response has a reading of the leader's clock. After a conflict, the gateway converts the
//     cutoff with that reading, which errs early, and sends the command again with a Claim.
//  3. If no request for the claim's scopes arrived after the cutoff, the leader exempts the command
//     from the index's check.
//
// Example: copy A arrives at gateway 1 at 0 ms, and copy B at gateway 2 at 20 ms. A commits at 900 ms.
// B is ready at 1,000 ms and conflicts with A. Its cutoff is at 270 ms and A arrived before that, so
// its second attempt commits. If A had arrived at 500 ms, it could be the next request of B's client.
//
// The table is not replicated. A leader that lacks a record grants no claim, and the index's check
// decides. The only assumption is that the rates of two clocks differ by at most 1/driftDivisor.
package arrivals

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
)

// scopesPerGeneration bounds a Table to twice that many scopes: 30 to 60 s of the peak write rate.
const scopesPerGeneration = 1 << 18

// Timing accompanies one attempt to commit a batch.
type Timing struct {
	Arrivals []Arrival `cbor:"1,keyasint,omitempty"`
	Claims   []Claim   `cbor:"2,keyasint,omitempty"`
	// SignedChanges is set only while the gateway knows format 4, and LateCommands in every format. See signing.go.
	SignedChanges []SignedChange `cbor:"3,keyasint,omitempty"`
	LateCommands  []LateCommand  `cbor:"4,keyasint,omitempty"`
}

// Arrival says that a request which changes Scope had arrived Age before the attempt was sent.
type Arrival struct {
	_     struct{} `cbor:",toarray"`
	Scope Scope
	Age   time.Duration
}

// Claim asks to exempt the command at Position in the batch, which can undo only changes to Scopes.
type Claim struct {
	_        struct{} `cbor:",toarray"`
	Position int
	Scopes   []Scope
	Cutoff   Instant
}

// Table has an upper bound on the arrival of every request in the leader's log, by scope. The zero
// value is ready. It is not safe for concurrent use.
type Table struct {
	clock             Clock
	current, previous generation
	// horizon bounds the arrivals that neither generation has.
	horizon time.Duration
	dates   signingDates
}

type generation struct {
	arrivalsByScope map[Scope]time.Duration
	lastArrival     time.Duration
}

// BeginTerm starts the clock of term, unless it runs. The requests of all earlier terms had arrived by origin.
// The earlier that is, the more of the requests that waited for an election can be exempted.
func (t *Table) BeginTerm(term uint64, origin time.Time) {
	if t.clock.term != term || t.clock.origin.IsZero() {
		*t = Table{clock: Clock{term, origin}, dates: t.dates}
	}
}

// AdmitBatch returns the encoded batch to propose, and the clock for the response. The caller passes
// every batch that it proposes in the Raft term, in log order. Without timing, any key may have been
// changed by a request that has only just arrived.
func (t *Table) AdmitBatch(term uint64, now time.Time, batch []byte, timing *Timing) ([]byte, Clock) {
	t.BeginTerm(term, now)
	elapsed := t.clock.Read(now).Elapsed
	if timing == nil {
		t.horizon = elapsed
		return batch, t.clock
	}
	var exemptPositions []int
	for _, claim := range timing.Claims {
		if t.isGranted(claim) {
			exemptPositions = append(exemptPositions, claim.Position)
		}
	}
	// The gateway has ordered the commands of the batch, so they do not count against each other.
	for _, arrival := range timing.Arrivals {
		t.recordArrival(arrival.Scope, elapsed-subtractDrift(max(arrival.Age, 0)))
	}
	return indexcmd.ExemptFromConflicts(batch, exemptPositions), t.clock
}

func (t *Table) isGranted(claim Claim) bool {
	isOvertaken := func(scope Scope) bool {
		return max(t.horizon, t.current.arrivalsByScope[scope], t.previous.arrivalsByScope[scope]) >
			claim.Cutoff.Elapsed
	}
	return claim.Cutoff.Term == t.clock.term && len(claim.Scopes) > 0 && !slices.ContainsFunc(claim.Scopes, isOvertaken)
}

func (t *Table) recordArrival(scope Scope, arrival time.Duration) {
	if t.current.arrivalsByScope == nil || len(t.current.arrivalsByScope) >= scopesPerGeneration {
		t.horizon = max(t.horizon, t.previous.lastArrival)
		t.previous, t.current = t.current, generation{arrivalsByScope: map[Scope]time.Duration{}}
	}
	t.current.arrivalsByScope[scope] = max(t.current.arrivalsByScope[scope], arrival)
	t.current.lastArrival = max(t.current.lastArrival, arrival)
}
