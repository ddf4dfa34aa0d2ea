package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

func TestFetchesAvoidASourceThatHasNotAnsweredAndKeepRunsWhole(t *testing.T) {
	const runCount, runLength = 10, 3
	busy, idle, unconfirmed := &ring.Node{ID: 1}, &ring.Node{ID: 2}, &ring.Node{ID: 3}
	sources := []*ring.Node{busy, idle, unconfirmed}
	var pulls []*pull
	for index := range runCount * runLength {
		id := model.BlobID{15: byte(index)}.JoinRun(model.BlobID{7: byte(index / runLength)})
		ref := model.BlobRef{ID: id, Size: fetchBytes / 2}
		pulls = append(pulls, &pull{task: &backfillTask{}, ref: ref, sources: sources, equalCount: 2})
	}

	plan := newFetchPlan(pulls)
	require.Equal(t, busy, plan.startFetch().source.node)
	for range runCount - 1 {
		fetch := plan.startFetch()
		require.Equal(t, idle, fetch.source.node)
		require.Len(t, fetch.Request.Blobs, runLength)
		fetch.source.pendingCount--
	}
	require.Nil(t, plan.startFetch())
	require.Equal(t, []*ring.Node{busy, unconfirmed}, pulls[runLength].sources)
}
