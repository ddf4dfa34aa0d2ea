package metaclient

import (
	"time"

	"photostore/internal/cluster/arrivals"
)

// maxDelayedClaims is how often a delayed command is sent again with a claim. A claim can fail without a
// later request if a message took long, or if the leader has changed.
const maxDelayedClaims = 3

// clockReading pairs a reading of the leader's clock with a later one of this client's.
type clockReading struct {
	leaderTime arrivals.Instant
	receivedAt time.Time
}

// DescribeTiming returns the timing for an attempt to send batch now. See package arrivals.
func (c *Core) DescribeTiming(batch *CommitBatch) *arrivals.Timing {
	now := c.environment.ReadMonotonicClock()
	timing := &arrivals.Timing{Arrivals: make([]arrivals.Arrival, 0, len(batch.sent))}
	var scopes []arrivals.Scope
	for position, pending := range batch.sent {
		scopes = arrivals.AppendChangedScopes(scopes[:0], &pending.command, arrivals.NoAlias)
		for _, scope := range scopes {
			timing.Arrivals = append(timing.Arrivals, arrivals.Arrival{Scope: scope, Age: now.Sub(pending.arrivedAt)})
		}
		addSigningDates(timing, position, batch.built.Commands[position].Attempt, batch.needsSignedChanges)
		if reading := pending.conflictReading; reading != nil {
			timing.Claims = append(timing.Claims, arrivals.Claim{
				Position: position, Scopes: pending.listOverwrittenScopes(arrivals.NoAlias),
				Cutoff: reading.leaderTime.AddLowerBound(pending.cutoff.Sub(reading.receivedAt)),
			})
		}
	}
	return timing
}

// listOverwrittenScopes returns the scopes in which the command can undo a change, or none if some are unknown.
func (p *Proposal) listOverwrittenScopes(alias arrivals.BucketAlias) []arrivals.Scope {
	scopes := arrivals.AppendOverwrittenScopes(nil, &p.command, alias)
	if (len(scopes) == 0 && p.command.CreateUpload == nil) || p.timing.BucketName == "" {
		return scopes
	}
	return append(scopes, arrivals.ComputeDeletionScope(p.timing.BucketName))
}

// recordConflict reports whether the command is sent again. reading is nil if the leader grants no claims.
func (p *Proposal) recordConflict(reading *clockReading) (isRepeated bool) {
	p.conflictReading = reading
	if p.isDelayed {
		p.delayedConflictCount++
	}
	return !p.isDelayed || (reading != nil && p.delayedConflictCount <= maxDelayedClaims)
}

func (p *Proposal) canBackdate() bool {
	put := p.command.PutObject
	return put != nil && put.Upload != 0 && !p.command.IsBackdated
}

// startBackdating follows a final conflict, and reports whether the command is sent once more.
func (p *Proposal) startBackdating() (isRepeated bool) {
	if !p.canBackdate() {
		return false
	}
	p.command.IsBackdated, p.conflictReading, p.delayedConflictCount = true, nil, maxDelayedClaims
	return true
}
