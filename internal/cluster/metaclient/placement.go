package metaclient

import (
	"cmp"
	"context"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// mapFetchTimeout is long, because a member goes on encoding an abandoned map, so that a repetition is slower
// still. The transport ends the calls to a member that has died or frozen.
const mapFetchTimeout = 5 * time.Minute

// cachedMap is a placement map and the lineage in which its epoch counts.
type cachedMap struct {
	lineage      model.Lineage
	placementMap *ring.Map
	// isUnstored is that of wire.ReadResponse.
	isUnstored bool
}

func (m *cachedMap) isCurrent(state *indexquery.State) bool {
	if m.placementMap == nil || m.lineage != state.Lineage {
		return false
	}
	return m.placementMap.GetEpoch() == state.Epoch || (m.placementMap.GetEpoch() > state.Epoch && !m.isUnstored)
}

// GetMap returns the cached placement map, which is nil until the first one has arrived.
func (c *Client) GetMap() *ring.Map { return c.currentMap.Load().placementMap }

// RefreshMap returns a placement map that is at least as new as the call.
func (c *Client) RefreshMap(ctx context.Context) (*ring.Map, error) {
	waitCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	refreshed, _, err := c.mapRefreshes.submit(waitCtx, struct{}{})
	if err != nil {
		if waitCtx.Err() != nil {
			return nil, newReadTimeoutError(*cmp.Or(c.lastReadError.Load(), new(context.Cause(waitCtx))))
		}
		return nil, err
	}
	return refreshed.placementMap, nil
}

// fetchMap never runs concurrently with itself. It outlasts its callers, so that a slow answer still fills the cache.
func (c *Client) fetchMap(ctx context.Context) (*cachedMap, error) {
	ctx, cancel := context.WithTimeout(ctx, mapFetchTimeout)
	defer cancel()
	cached := c.currentMap.Load()
	for {
		var since model.Epoch
		if cached.placementMap != nil && !cached.isUnstored {
			since = cached.placementMap.GetEpoch()
		}
		response, err := c.read(ctx, []indexquery.Query{{MapSince: &since}}, maxHedgeDelay)
		if err != nil {
			return nil, err
		}
		result, state := response.Results[0], response.State
		if result.Error != nil {
			return nil, result.Error
		}
		refreshed := &cachedMap{lineage: state.Lineage, isUnstored: response.IsUnstored}
		switch {
		case since == 0:
			refreshed.placementMap, err = ring.LoadMap(result.Map)
		case state.Lineage == cached.lineage:
			refreshed.placementMap, err = cached.placementMap.ApplyDelta(result.Map)
		default: // The index was restored, so the delta does not fit the cached map.
			cached = &cachedMap{}
			continue
		}
		if err != nil {
			return nil, err
		}
		c.currentMap.Store(refreshed)
		return refreshed, nil
	}
}

func (c *Client) followMap(ctx context.Context) {
	for {
		select {
		case <-c.mapOutdated:
		case <-ctx.Done():
			return
		}
		if !c.currentMap.Load().isCurrent(c.state.Load()) {
			_, _ = c.RefreshMap(ctx) // After a failure, the next state triggers another attempt.
		}
	}
}
