package deletionproof

import (
	"context"
	"time"

	"photostore/internal/cluster/indexquery"
)

// applyUnfinishedPuts precedes the stages. A PUT that began before c.Before and never committed may have staged the
// key and content of a deleted object, so the stages count from a time by which the index had discarded each one.
func (c *checker) applyUnfinishedPuts(ctx context.Context) ([]Holder, error) {
	before := c.Before.UnixMilli()
	result, _, err := c.index.Query(ctx, indexquery.Query{GenerationLog: true})
	if err != nil {
		return nil, err
	}
	if result.OldestPutAt != 0 && result.OldestPutAt < before {
		return []Holder{{Kind: KindUpload, Reason: "a PUT that began at " + formatTime(result.OldestPutAt) +
			" is unfinished; check again when it has ended, or has been idle for the grace period"}}, nil
	}
	if result, _, err = c.index.Query(ctx, indexquery.Query{Settings: true}); err != nil {
		return nil, err
	}
	discardedAt := time.UnixMilli(min(result.Settings.PutDiscardedAt, before+result.Settings.MaxDiscardedPutAge))
	if discardedAt.After(c.removedBefore) {
		c.removedBefore = discardedAt
	}
	return nil, nil
}
