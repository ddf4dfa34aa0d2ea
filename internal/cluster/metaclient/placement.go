package metaclient

import (
	"context"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// cachedMap is a placement map and the lineage in which its epoch counts.
type cachedMap struct {
	lineage      model.Lineage
	placementMap *ring.Map
}

func (m *cachedMap) isCurrent(state *indexquery.State) bool {
	return m.placementMap != nil && m.lineage == state.Lineage && m.placementMap.GetEpoch() >= state.Epoch
}

// GetMap returns the cached placement map, which is nil until the first one has arrived.
func (c *Client) GetMap() *ring.Map { return c.currentMap.Load().placementMap }

// RefreshMap returns a placement map that is at least as new as the call.
func (c *Client) RefreshMap(ctx context.Context) (*ring.Map, error) {
	refreshed, _, err := c.mapRefreshes.submit(ctx, struct{}{})
	if err != nil {
		return nil, err
	}
	return refreshed.placementMap, nil
}

// fetchMap never runs concurrently with itself.
func (c *Client) fetchMap(ctx context.Context, _ []struct{}) (*cachedMap, error) {
	cached := c.currentMap.Load()
	for {
		var since model.Epoch
		if cached.placementMap != nil {
			since = cached.placementMap.GetEpoch()
		}
		result, state, err := c.Query(ctx, indexquery.Query{MapSince: &since})
		if err != nil {
			return nil, err
		}
		refreshed := &cachedMap{lineage: state.Lineage}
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
