package metaclient

import (
	"cmp"
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/ring"
)

// mapFetchTimeout is long, because a member goes on encoding an abandoned map, so that a repetition is slower
// still. The transport ends the calls to a member that has died or frozen.
const mapFetchTimeout = 5 * time.Minute

// mapIntervalFactor commit intervals separate two fetches for which no request waits.
const mapIntervalFactor = 8

// GetMap returns the cached placement map, which is nil until the first one has arrived.
func (c *Client) GetMap() *ring.Map { return c.currentMap.Load().Map }

// RefreshMap returns a placement map that is at least as new as the call.
func (c *Client) RefreshMap(ctx context.Context) (*ring.Map, error) {
	waitCtx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	refreshed, _, err := c.mapRefreshes.submit(waitCtx, struct{}{})
	if err != nil {
		if waitCtx.Err() != nil {
			return nil, newReadTimeoutError(cmp.Or(c.getLastReadError(), context.Cause(waitCtx)))
		}
		return nil, err
	}
	return refreshed.Map, nil
}

// fetchMap never runs concurrently with itself. It outlasts its callers, so that a slow answer still fills the cache.
func (c *Client) fetchMap(ctx context.Context) (*CachedMap, error) {
	ctx, cancel := context.WithTimeout(ctx, mapFetchTimeout)
	defer cancel()
	cached := c.currentMap.Load()
	for {
		response, err := c.read(ctx, []indexquery.Query{cached.BuildQuery()}, maxHedgeDelay)
		if err != nil {
			return nil, err
		}
		if cached, err = cached.ApplyResponse(response); err != nil {
			return nil, err
		}
		if cached.Map != nil {
			c.currentMap.Store(cached)
			return cached, nil
		}
	}
}

// followMap is paced like commits, because every confirmation of a rebalance is an epoch.
func (c *Client) followMap(ctx context.Context) {
	for {
		select {
		case <-c.mapOutdated:
		case <-ctx.Done():
			return
		}
		if !c.currentMap.Load().IsCurrent(c.state.Load()) {
			_, _ = c.RefreshMap(ctx) // After a failure, the next state triggers another attempt.
			_ = wait.Sleep(ctx, mapIntervalFactor*c.GetCommitInterval())
		}
	}
}
