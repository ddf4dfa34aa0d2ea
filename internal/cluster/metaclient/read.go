package metaclient

import (
	"context"
	"slices"
	"time"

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
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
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

// read asks the fastest member, and further members while no answer has come, until ctx ends.
func (c *Client) read(
	ctx context.Context, queries []indexquery.Query, minHedgeDelay time.Duration,
) (*wire.ReadResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		outcomes         = make(chan readOutcome)
		inFlight, failed []string
		backoff          wait.Backoff
		lastError        error
	)
	timer := time.NewTimer(maxHedgeDelay)
	defer timer.Stop()
	for {
		if address, latency := c.router.chooseReader(slices.Concat(inFlight, failed)); address != "" {
			inFlight = append(inFlight, address)
			timer.Reset(max(min(hedgeFactor*latency, maxHedgeDelay), minHedgeDelay, c.minHedgeInterval))
			go func() {
				response, err := c.readMember(ctx, address, queries)
				select {
				case outcomes <- readOutcome{address, response, err}:
				case <-ctx.Done():
				}
			}()
		} else {
			timer.Reset(backoff.Advance(minRetryDelay, maxRetryDelay))
		}
		select {
		case outcome := <-outcomes:
			if outcome.err == nil {
				return outcome.response, nil
			}
			lastError = outcome.err
			inFlight = slices.DeleteFunc(inFlight, func(address string) bool { return address == outcome.address })
			failed = append(failed, outcome.address)
		case <-timer.C:
			failed = nil
		case <-ctx.Done():
			if lastError == nil {
				lastError = context.Cause(ctx)
			}
			return nil, model.Errorf(model.CodeUnavailable,
				"no metadata node confirmed the read with a majority in time: %w", lastError)
		}
	}
}

// readMember sends queries to one member and records how long it took.
func (c *Client) readMember(
	ctx context.Context, address string, queries []indexquery.Query,
) (*wire.ReadResponse, error) {
	known := c.GetState()
	request := wire.ReadRequest{Witness: known.Witness, Queries: queries}
	start := time.Now()
	response, err := wire.MethodRead.Call(ctx, c.transport, address, &request)
	latency := time.Since(start)
	if err == nil {
		err = c.CheckLinearizableState(&known, &response.State)
	}
	switch {
	case err == nil:
		c.router.recordLatency(address, latency)
		c.ObserveState(response.State)
		return response, nil
	case ctx.Err() == nil:
		c.router.recordLatency(address, failurePenalty)
	case latency >= minLookupHedgeDelay:
		// Another member answered first. This one would have taken longer still.
		c.router.recordLatency(address, hedgeFactor*latency)
	}
	return nil, err
}
