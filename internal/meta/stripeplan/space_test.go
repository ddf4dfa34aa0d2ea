package stripeplan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
	"photostore/test/knownbug"
)

const outdatedStripeCount = 100

// setSpareSpace gives each data node but those of fullNodes the same space.
func (f *fixture) setSpareSpace(space SpareSpace, fullNodes ...model.NodeID) {
	f.view.ReadSpareSpace = func() map[model.NodeID]SpareSpace {
		spare := map[model.NodeID]SpareSpace{}
		for node := range f.view.Map.Nodes() {
			if !slices.Contains(fullNodes, node.ID) {
				spare[node.ID] = space
			}
		}
		return spare
	}
}

// newCodeChange returns 26 data nodes with outdatedStripeCount stripes of 7 MiB of blobs in an inadequate code.
func newCodeChange(t *testing.T) *fixture {
	f := newFixture(t, 11, 1)
	members := f.queueBlobs(7, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	f.queue, f.usage = nil, planner.Usage{3: {Count: outdatedStripeCount, Bytes: outdatedStripeCount << 20}}
	for number := range byte(outdatedStripeCount) {
		f.stripes = append(f.stripes,
			indexquery.ListedStripe{ID: model.NewStripeID(1, 3, [8]byte{number}), LiveMembers: members})
	}
	f.passTime(usageInterval)
	f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Register: newRegistrations(12, 26, 3)})
	return f
}

// rewriteStripes removes the stripes that the next step queues, and returns their number.
func (f *fixture) rewriteStripes() (count int) {
	if command := f.runSteps(); command != nil {
		count = len(command.Maintenance.QueueBlobs)
	}
	f.stripes = f.stripes[count:]
	return count
}

func TestCodeChangeQueuesOnlyTheStripesThatFit(t *testing.T) {
	const spareBytes = 10 << 20
	f := newCodeChange(t)
	f.setSpareSpace(SpareSpace{BatchBytes: spareBytes, TotalBytes: 2 * spareBytes})
	count := f.rewriteStripes()
	require.Positive(t, count)
	require.LessOrEqual(t, float64(count*7<<20)*ringtest.ZoneCode.GetOverhead(), float64(26*spareBytes))
	require.Zero(t, f.rewriteStripes(), "the reports do not have the new stripes yet")
	f.passTime(spaceReportDelay)
	require.Zero(t, f.rewriteStripes(), "the last stripe may have been written just now")

	f.setSpareSpace(SpareSpace{TotalBytes: spareBytes})
	f.passTime(spaceReportDelay)
	require.Zero(t, f.rewriteStripes())
	require.Equal(t, spaceObstacle, f.GetStatus().Obstacle)

	f.setSpareSpace(SpareSpace{BatchBytes: spareBytes, TotalBytes: 2 * spareBytes})
	require.Equal(t, count, f.rewriteStripes(), "the collection has returned the space")
}

func TestCodeChangeUsesTheUploadReserveIfAllOfItFits(t *testing.T) {
	f := newCodeChange(t)
	f.setSpareSpace(SpareSpace{BatchBytes: -1, TotalBytes: 200 << 20})
	require.Equal(t, outdatedStripeCount, f.rewriteStripes())
}

func TestCodeChangeGoesAroundANodeWithoutSpareSpace(t *testing.T) {
	const fullNode = 20
	f := newCodeChange(t)
	f.setSpareSpace(SpareSpace{BatchBytes: 1 << 30, TotalBytes: 1 << 30}, fullNode)
	require.Positive(t, f.rewriteStripes())
	f.queueBlobs(1000, 1<<20, indexquery.ReasonRewrite)
	f.runSteps()
	for range 50 {
		claim, err := f.Claim(f.now, f.view, &wire.ClaimStripesRequest{Node: 1, MaxBytes: 1})
		require.NoError(t, err)
		require.NotEmpty(t, claim.Stripes)
		for _, slot := range f.view.Map.GetGroup(claim.Group).Slots {
			require.Nil(t, slot.FindOwner(fullNode))
		}
	}
}

// checkRewriteAfterRetirement retires one of four nodes in a zone, so that every new group needs the other three.
func checkRewriteAfterRetirement(t *testing.T, fullNodes ...model.NodeID) error {
	f := newFixture(t, 12, 3)
	members := f.queueBlobs(7, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	f.queue, f.usage = nil, planner.Usage{3: {Count: 1, Bytes: 1 << 20}}
	f.stripes = []indexquery.ListedStripe{{ID: model.NewStripeID(1, 3, [8]byte{}), LiveMembers: members}}
	f.passTime(usageInterval)
	f.setSpareSpace(SpareSpace{BatchBytes: 1 << 30, TotalBytes: 1 << 30}, fullNodes...)
	f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Retire: []model.NodeID{12}})
	for range 3 {
		f.passTime(spaceReportDelay)
		if f.rewriteStripes() > 0 {
			return nil
		}
	}
	require.Equal(t, spaceObstacle, f.GetStatus().Obstacle)
	return fmt.Errorf("no stripe is rewritten into %s while nodes %v lack spare space", f.GetStatus().Code, fullNodes)
}

// A disk that is over 92.5% full has no spare space, although the rewrite needs little of its free space.
func TestKnownBugOneFullDiskStopsCodeChange(t *testing.T) {
	const fullNode = 9 // It is in the zone of the retired node.
	require.NoError(t, checkRewriteAfterRetirement(t))
	knownbug.ExpectFailure(t, checkRewriteAfterRetirement(t, fullNode))
}
