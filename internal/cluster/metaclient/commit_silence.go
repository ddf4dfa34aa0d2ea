package metaclient

import (
	"context"
	"time"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Silence is the time before a request in which its connection has carried no sign of the client (invariant I6).
//
// After a network outage, a kernel retransmits the request of a socket that is long closed, and sends the FIN only
// a round trip later. The request may thus be as old as the gateway's last bytes on the connection. So its command
// is first sent with the log index of that time. Only after a conflict does the gateway spend a round trip on the
// proof that the socket is open, and then sends the command as any other. Behind a proxy, it waits for the FIN instead.
//
// Example: a client's DELETE is lost at 0 s, and it gives up at 1 s. Another host's PUT commits at 4 s, and the
// DELETE arrives at 7 s. It conflicts with the PUT, the probe is answered by a reset, and the command is dropped.
type Silence struct {
	Start time.Time
	// Probe fails unless the peer's socket is open. It is called on the goroutine of the commit, after the body's end.
	// roundTrip is the part of its duration that the distance to the peer explains.
	Probe func(ctx context.Context) (roundTrip time.Duration, _ error)
}

// errNeedsProbe is the result of a command whose target has changed during its Silence.
var errNeedsProbe = model.Errorf(model.CodeUnavailable, "the target changed while the client's connection was silent")

// needsProbe is false for a command that stages an upload, which undoes nothing and may precede the body's end.
func (p *Proposal) needsProbe() bool {
	return p.timing.Silence != nil && len(arrivals.AppendChangedScopes(nil, &p.command, arrivals.NoAlias)) > 0
}

// lowerKnownIndex follows assignKnownIndex for a proposal that needs a probe.
func (c *Core) lowerKnownIndex(pending *Proposal, newest *indexquery.State) {
	if !pending.isDelayed || pending.deadlineIndex > pending.knownIndex {
		pending.deadlineIndex = pending.knownIndex
	}
	waitedUntil := pending.timing.Silence.Start.Add(MaxUndetectedDelay)
	pending.knownIndex = min(pending.knownIndex, c.findKnownIndex(waitedUntil, newest))
}

// repeatAfterProbe replaces each errNeedsProbe in results, which belong to commands.
func (c *Client) repeatAfterProbe(
	ctx context.Context, commands []indexcmd.Command, results []indexcmd.CommandResult, timing RequestTiming,
	checkClient func() error,
) error {
	var positions []int
	var repeated []indexcmd.Command
	for position, result := range results {
		if result.Error == errNeedsProbe {
			positions, repeated = append(positions, position), append(repeated, commands[position])
		}
	}
	if len(repeated) == 0 {
		return nil
	}
	roundTrip, err := timing.Silence.Probe(ctx)
	if err != nil {
		for _, position := range positions {
			results[position].Error = newDroppedError(err)
		}
		return nil //nolint:nilerr // The other commands keep their results.
	}
	// The peer has waited for the round trip. It may be a proxy whose client has left, so any other delay still counts.
	timing.Silence, timing.DelayStart, timing.probeRoundTrip = nil, timing.DelayStart.Add(roundTrip), roundTrip
	newResults, err := c.awaitResults(ctx, repeated, timing, checkClient)
	for index, result := range newResults {
		results[positions[index]] = result
	}
	if err != nil && model.CodeOf(err) != model.CodeOutcomeUnknown && len(repeated) < len(commands) {
		return model.Errorf(model.CodeOutcomeUnknown, "only some of the commands were applied: %v", err)
	}
	return err
}
