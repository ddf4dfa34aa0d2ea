package deletionproof

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/ops/indexread"
)

// An undo or a `restore --until` takes back every delete in its selection, also those that a user has asked for. The
// index cannot tell them from the mistake, so each returned object is a holder until the operator decides.

// applyRevivals precedes the stages. A time by which the versions were gone says nothing about those that have
// returned since.
func (c *checker) applyRevivals(ctx context.Context) ([]Holder, error) {
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, err
	}
	target := result.Settings.EarliestUndoTarget
	c.hasEarlierUndoTarget = target != 0 && target < c.Before.UnixMilli()
	if !c.hasEarlierUndoTarget || c.KeepsRestoredObjects || c.VersionsGoneAt.IsZero() ||
		c.VersionsGoneAt.UnixMilli() >= result.Settings.RevivalChangedAt {
		return nil, nil
	}
	c.VersionsGoneAt = time.Time{}
	return []Holder{{Kind: KindRestore, Reason: "an object was brought back after --versions-gone, or such an object " +
		"was removed after it; give a later time, or --keep-restored-objects if none of them had to be erased"}}, nil
}

// revivalCount describes the versions of a bucket that may have been deleted before the time, and have returned.
type revivalCount struct {
	count   int
	example string
}

// countRevivals also counts a version with a later target if there was an earlier one, since a version may return
// several times.
func (c *checker) countRevivals(counted *revivalCount, history indexread.KeyHistory) {
	for _, version := range history {
		target := version.Origin.UndoTarget
		if target != 0 && !version.IsDeleteMarker && !c.KeepsRestoredObjects &&
			(target < c.Before.UnixMilli() || c.hasEarlierUndoTarget) {
			counted.count, counted.example = counted.count+1, version.Key
		}
	}
}

func (r revivalCount) listHolders(bucket string) []Holder {
	if r.count == 0 {
		return nil
	}
	return []Holder{{KindRestore, bucket, fmt.Sprintf("`undo` or `restore --until` has brought back %d versions, "+
		"such as %q, which may have been deleted before that time; delete those again that must go, "+
		"and give --keep-restored-objects if all others are meant to stay", r.count, r.example)}}
}
