package metaclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/hedge"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// A lookup is sent to one more member when it has taken hedgeFactor times the usual latency,
	// within these bounds. The lower bound keeps scheduling noise from doubling the load.
	minLookupHedgeDelay = 10 * time.Millisecond
	hedgeFactor         = 4
	// maxHedgeDelay is also the delay for queries other than lookups, which may scan for a while.
	maxHedgeDelay = 200 * time.Millisecond
	// backgroundHedgeDelay lets a data node find a new leader in two such delays, well within the
	// 2.5 s for which that leader waits for its first heartbeat.
	backgroundHedgeDelay = 500 * time.Millisecond
	// minRetryDelay and maxRetryDelay bound the backoff after every member has refused a request.
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// Query returns the linearizable answer to query, and the state of the view that it came from.
func (c *Client) Query(ctx context.Context, query indexquery.Query) (indexquery.QueryResult, indexquery.State, error) {
	results, state, err := c.QueryAll(ctx, []indexquery.Query{query})
	if err != nil {
		return indexquery.QueryResult{}, state, err
	}
	if results[0].Error != nil {
		return indexquery.QueryResult{}, state, results[0].Error
	}
	return results[0], state, nil
}

// QueryAll answers all queries from one view. Each result may hold an error of its own.
func (c *Client) QueryAll(
	ctx context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	response, err := c.read(ctx, queries, maxHedgeDelay)
	if err != nil {
		return nil, indexquery.State{}, err
	}
	return response.Results, response.State, nil
}

type readOutcome struct {
	address  string
	response *wire.ReadResponse
	err      error
}

// hedgedRead is the hedge.Plan of a read through ReadIndex.
type hedgedRead struct {
	ctx           context.Context
	client        *Client
	queries       []indexquery.Query
	minHedgeDelay time.Duration

	// failed has the members that are not asked again before the next delay has passed.
	inFlight, failed []string
	backoff          wait.Backoff
	lastErr          error
	hasAnswer        bool
}

// read asks the fastest member, and further members while no answer has come, until ctx ends.
func (c *Client) read(
	ctx context.Context, queries []indexquery.Query, minHedgeDelay time.Duration,
) (*wire.ReadResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	plan := &hedgedRead{ctx: ctx, client: c, queries: queries, minHedgeDelay: max(minHedgeDelay, c.minHedgeInterval)}
	winner, err := c.readRunner.Run(ctx, plan)
	if err != nil {
		if !plan.hasAnswer && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			c.router.isGroupSilent.Store(true)
		}
		return nil, newReadTimeoutError(cmp.Or(c.getRejection(), plan.lastErr, context.Cause(ctx)))
	}
	return winner.response, winner.err
}

// getRejection returns why the client rejects the group that answers, or nil. That explains a failed read better than
// the error of another entry of Config.Addresses, which may be a former member.
func (c *Client) getRejection() error {
	if rejection := c.lastRejection.Load(); rejection != nil {
		return rejection.err
	}
	return nil
}

// getLastReadError returns the cause for a caller whose context ends before its batch does, or nil.
func (c *Client) getLastReadError() error {
	return cmp.Or(c.getRejection(), *cmp.Or(c.lastReadError.Load(), new(error)))
}

func newReadTimeoutError(cause error) error {
	return model.Errorf(model.CodeUnavailable, "no metadata node confirmed the read with a majority in time: %w", cause)
}

func (h *hedgedRead) StartAttempts(reporter hedge.Reporter[readOutcome], isLate bool) (time.Duration, error) {
	if isLate {
		h.failed = nil
	}
	address, latency := h.client.router.chooseReader(slices.Concat(h.inFlight, h.failed))
	if address == "" && len(h.failed) == 0 {
		// Every member has the read already, and a failure causes the next call.
		return max(maxRetryDelay, 2*h.client.minHedgeInterval), nil
	} else if address == "" {
		return h.backoff.Advance(minRetryDelay, maxRetryDelay), nil
	}
	h.inFlight = append(h.inFlight, address)
	h.client.startMemberRead(h.ctx, address, h.queries, reporter.Report)
	return max(min(hedgeFactor*latency, maxHedgeDelay), h.minHedgeDelay), nil
}

func (h *hedgedRead) AcceptOutcome(outcome readOutcome) bool {
	if !isTransportFailure(outcome.err) {
		h.hasAnswer = true
		h.client.router.isGroupSilent.Store(false)
	}
	if model.CodeOf(outcome.err) == model.CodeAccessDenied {
		return true // Every member refuses the credential.
	}
	// The end of ctx fails the calls in flight, which would hide the last refusal.
	if outcome.err != nil && h.ctx.Err() == nil {
		h.lastErr = outcome.err
		h.inFlight = slices.DeleteFunc(h.inFlight, func(address string) bool { return address == outcome.address })
		h.failed = append(h.failed, outcome.address)
	}
	return outcome.err == nil
}

// startMemberRead sends queries to one member and records how long it took. complete must not block.
func (c *Client) startMemberRead(
	ctx context.Context, address string, queries []indexquery.Query, complete func(readOutcome),
) {
	known, startTime := c.state.Load(), time.Now()
	finishRead := func(response *wire.ReadResponse, latency time.Duration, err error) {
		switch {
		case err == nil:
			c.lastReadError.Store(nil)
			c.lastRejection.Store(nil)
			c.router.recordLatency(address, latency)
			c.ObserveState(response.State)
		case ctx.Err() == nil:
			c.lastReadError.Store(new(err))
			c.router.recordLatency(address, failurePenalty)
		case latency >= minLookupHedgeDelay:
			// Another member answered first. This one would have taken longer still.
			c.router.recordLatency(address, hedgeFactor*latency)
		}
		complete(readOutcome{address, response, err})
	}
	wire.MethodRead.Start(ctx, c.transport, address, &wire.ReadRequest{Witness: known.Witness, Queries: queries}, nil,
		func(response *wire.ReadResponse, _ *buffer.Buffer, err error) {
			latency := time.Since(startTime)
			if err == nil {
				err = c.CheckLinearizableState(known, &response.State)
			}
			if err == nil && known.Cluster == 0 {
				go func() {
					err := c.checkFirstState(&response.State)
					if err != nil {
						c.lastRejection.Store(&readOutcome{address: address, err: err})
					}
					finishRead(response, latency, err)
				}()
				return
			}
			if last := c.lastRejection.Load(); last != nil && last.address == address && ctx.Err() == nil {
				c.lastRejection.CompareAndSwap(last, nil)
			}
			finishRead(response, latency, err)
		})
}
