package dataclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// planBlobWrite returns the ID of a write that its first owner answers with outcome.
func planBlobWrite(selector *NodeSelector, placementMap *ring.Map, size uint32, outcome error) model.BlobID {
	plan := selector.PlanWrite(0, model.BlobRef{Size: size})
	calls := plan.Advance(0, placementMap, 1).Calls
	for _, call := range calls {
		node := call.GetNode()
		plan.RecordOutcome(0, call, model.Ack{Node: node.ID, Incarnation: node.Incarnation}, outcome)
		outcome = nil
	}
	return calls[0].GetBlob().ID
}

func TestSmallBlobsShareThePartitionOfTheNextLargeOne(t *testing.T) {
	const small, large = 1000, 2_000_000
	placementMap := startFakeCluster(t, 9).GetMap()
	for name, test := range map[string]struct {
		sizes              []uint32
		expectedRunLengths []int
	}{
		"mixed sizes": {[]uint32{large, small, small, large, large, small, large}, []int{1, 3, 1, 2}},
		"one size":    {[]uint32{small, small, small}, []int{1, 1, 1}},
		"many small":  {append([]uint32{large}, slices.Repeat([]uint32{small}, 20)...), []int{1, maxRunBlobCount, 4}},
	} {
		selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
		var runLengths []int
		var previous model.BlobID
		for _, size := range test.sizes {
			id := planBlobWrite(selector, placementMap, size, nil)
			if id.GetRun() != previous.GetRun() {
				runLengths = append(runLengths, 0)
			}
			require.NotEqual(t, previous, id)
			runLengths[len(runLengths)-1]++
			previous = id
		}
		require.Equal(t, test.expectedRunLengths, runLengths, name)
	}
}

func TestRunLeavesAPartitionWhoseOwnerHasFailed(t *testing.T) {
	placementMap := startFakeCluster(t, 9).GetMap()
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	planBlobWrite(selector, placementMap, 2_000_000, nil)
	failed := planBlobWrite(selector, placementMap, 1000, model.Errorf(model.CodeUnavailable, "connection refused"))
	next := planBlobWrite(selector, placementMap, 1000, nil)
	require.Nil(t, placementMap.LocateBlob(next).FindOwner(placementMap.LocateBlob(failed).Owners[0].Node))
}
