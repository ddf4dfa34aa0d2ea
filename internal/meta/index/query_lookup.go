package index

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// LookUp is Read for lookups. It also returns the position of the view.
func (x *Index) LookUp(lookups []indexquery.ResolveQuery) ([]indexquery.QueryResult, indexquery.State, model.AppliedPosition, error) {
	if len(lookups) == 0 {
		newest := x.state.Load()
		return nil, newest.buildWireState(), newest.Position, nil
	}
	results := make([]indexquery.QueryResult, len(lookups))
	var viewed *state
	err := x.readView(func(v *view) {
		viewed = v.state
		for i := range lookups {
			if err := v.answerQuery(&indexquery.Query{Resolve: &lookups[i]}, &results[i]); err != nil {
				results[i] = indexquery.QueryResult{Error: model.ClassifyError(err)}
			}
		}
	})
	if err != nil {
		return nil, indexquery.State{}, model.AppliedPosition{}, err
	}
	x.metrics.queries.Add(float64(len(lookups)))
	return results, viewed.buildWireState(), viewed.Position, nil
}
