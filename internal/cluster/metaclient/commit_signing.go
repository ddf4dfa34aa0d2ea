package metaclient

import (
	"time"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/model"
)

// signingResolution is that of the date in a signature.
const signingResolution = time.Second

var errSuperseded = model.Errorf(model.CodeUnavailable,
	"the request would undo a newer one: the same access key and address have made a change with a later date in its "+
		"signature; sign the request again, and check the client's clock")

// Signing describes the signature of a request that its client signed in order to send it at once.
type Signing struct {
	Signer arrivals.Signer
	// SignedAt is on the client's clock. It is zero for a presigned or anonymous request.
	SignedAt time.Time
}

// SignedRequester adds a Signing to the timing of a Requester.
type SignedRequester struct {
	Requester
	Signing Signing
}

// GetTiming implements Requester.
func (r SignedRequester) GetTiming() RequestTiming {
	timing := r.Requester.GetTiming()
	timing.Signing = r.Signing
	return timing
}

// describeSigning adds the command at position, which changes changedScopes, to timing. See arrivals/signing.go.
func (c *Core) describeSigning(
	timing *arrivals.Timing, position int, pending *Proposal, changedScopes []arrivals.Scope,
) {
	signing := pending.timing.Signing
	if signing.SignedAt.IsZero() || !pending.hasDeadline() {
		return
	}
	for _, scope := range changedScopes {
		timing.SignedChanges = append(timing.SignedChanges,
			arrivals.SignedChange{Scope: scope.Restrict(signing.Signer), SignedAt: signing.SignedAt.UnixMilli()})
	}
	// A request that is on time by this host's clock needs no check, so another client's fast clock cannot refuse it.
	age := c.environment.ReadMonotonicClock().Sub(pending.arrivedAt)
	lag := c.environment.ReadWallClock().Add(-age).Sub(signing.SignedAt)
	if lag >= 0 && lag < signingResolution+MaxUndetectedDelay {
		return
	}
	scopes := pending.listOverwrittenScopes()
	for index := range scopes {
		scopes[index] = scopes[index].Restrict(signing.Signer)
	}
	cutoff := signing.SignedAt.Add(signingResolution +
		max(MaxUndetectedDelay, pending.getDeadline().Sub(pending.arrivedAt)))
	timing.LateCommands = append(timing.LateCommands,
		arrivals.LateCommand{Position: position, Scopes: scopes, Cutoff: cutoff.UnixMilli()})
}
