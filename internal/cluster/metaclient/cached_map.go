package metaclient

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// CachedMap is a placement map and the lineage in which its epoch counts. It is immutable, and at first has no map.
type CachedMap struct {
	Lineage model.Lineage
	Map     *ring.Map
	// stored is the newest map that no recovery can take back, or nil. It is the base of every delta. Maps are unstored
	// while the recovery log is late, so fetching whole ones then would make it later still.
	stored *ring.Map
}

// IsCurrent reports whether a fetch would add nothing to the map that state shows.
func (m *CachedMap) IsCurrent(state *indexquery.State) bool {
	if m.Map == nil || m.Lineage != state.Lineage {
		return false
	}
	return m.Map.GetEpoch() == state.Epoch || (m.Map.GetEpoch() > state.Epoch && m.IsStored())
}

// IsStored reports whether no recovery can take Map back.
func (m *CachedMap) IsStored() bool { return m.Map == m.stored }

// BuildQuery returns the query whose response ApplyResponse takes.
func (m *CachedMap) BuildQuery() indexquery.Query {
	var since model.Epoch
	if m.stored != nil {
		since = m.stored.GetEpoch()
	}
	return indexquery.Query{MapSince: &since}
}

// ApplyResponse returns the successor of m. That has no map if the index was restored, so the caller asks again.
func (m *CachedMap) ApplyResponse(response *wire.ReadResponse) (_ *CachedMap, err error) {
	result, next := response.Results[0], &CachedMap{Lineage: response.State.Lineage, stored: m.stored}
	switch {
	case result.Error != nil:
		return nil, result.Error
	case result.Map.Since == 0:
		next.stored = nil
		next.Map, err = ring.LoadMap(result.Map)
	case next.Lineage == m.Lineage:
		next.Map, err = m.stored.ApplyDelta(result.Map)
	default:
		return &CachedMap{}, nil
	}
	if !response.IsUnstored {
		next.stored = next.Map
	}
	return next, err
}
