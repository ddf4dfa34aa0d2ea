package dataclient

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// testSlotStart is the start of a round, in Unix time.
const testSlotStart = 1_000_000 * slotsPerRound * slotDuration

func newSlotSelector() *NodeSelector {
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	for range requestSmoothing {
		selector.RecordSlotRequest(true)
	}
	return selector
}

// listSlotNodes returns the nodes to which two gateways send their writes in the slot with the given index.
func listSlotNodes(t *testing.T, placementMap *ring.Map, slotIndex time.Duration) []model.NodeID {
	const writeTime = 30 * time.Millisecond
	nodes := map[model.NodeID]bool{}
	for _, selector := range []*NodeSelector{newSlotSelector(), newSlotSelector()} {
		for range 200 {
			partition, commitDelay := selector.chooseSlotPartition(0, testSlotStart+slotIndex*slotDuration+writeTime,
				placementMap, 1000)
			require.Equal(t, slotDuration-writeTime, commitDelay)
			for _, owner := range partition.Owners {
				nodes[owner.Node] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(nodes))
}

func TestGatewaysWriteToTheSameHalfOfTheDisksInTurn(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{6: 3, 7: 3, 9: 3, 13: 6} {
		placementMap := startFakeCluster(t, nodeCount).GetMap()
		first, second := listSlotNodes(t, placementMap, 0), listSlotNodes(t, placementMap, 1)
		require.Len(t, first, expectedCount, "%d nodes", nodeCount)
		require.Len(t, second, expectedCount, "%d nodes", nodeCount)
		for _, node := range first {
			require.NotContains(t, second, node, "%d nodes", nodeCount)
		}
	}
}

func TestWriteUsesNoSlot(t *testing.T) {
	placementMap := startFakeCluster(t, 6).GetMap()
	for name, prepare := range map[string]func(*NodeSelector){
		"the nodes have stopped asking": func(s *NodeSelector) {
			for range requestSmoothing {
				s.RecordSlotRequest(false)
			}
		},
		"the slot is full": func(s *NodeSelector) {
			s.chooseSlotPartition(0, testSlotStart, placementMap, maxSlotBytes)
		},
	} {
		selector := newSlotSelector()
		prepare(selector)
		partition, _ := selector.chooseSlotPartition(0, testSlotStart, placementMap, 1000)
		require.Nil(t, partition, name)
	}
}

func TestWriteAvoidsAnUnfitOwnerAndStaysInItsSlot(t *testing.T) {
	placementMap := startFakeCluster(t, 6).GetMap()
	group := listSlotNodes(t, placementMap, 0)
	owner := group[0]
	addSurplus := func(byteCount int64) func(*NodeSelector) {
		return func(s *NodeSelector) { s.writes.getHealth(owner).deficit.addBytes(-byteCount) }
	}
	for name, test := range map[string]struct {
		prepare   func(*NodeSelector)
		size      uint32
		isAvoided bool
	}{
		"a large write and a surplus":       {addSurplus(maxSlotSurplus + 1), minCorrectingSize, true},
		"a small write and a surplus":       {addSurplus(maxSlotSurplus + 1), 1000, false},
		"a small write and a large surplus": {addSurplus(maxWriteDeficit), 1000, true},
		"a slow owner": {func(s *NodeSelector) {
			s.fastestAckLatency.AddSample(slotDuration)
			s.writes.getHealth(owner).writeLatency.addSample(0, time.Second, 0)
		}, 1000, true},
		"a stalled owner": {func(s *NodeSelector) {
			s.writes.getHealth(owner).disk.recordReport(0, time.Second)
		}, 1000, true},
	} {
		const writeCount = 100
		commonCount := 0
		for range writeCount {
			selector := newSlotSelector()
			test.prepare(selector)
			partition, commitDelay := selector.chooseSlotPartition(0, testSlotStart, placementMap, test.size)
			require.Equal(t, slotDuration, commitDelay, name)
			require.Equal(t, test.isAvoided, !slices.Contains(partition.ListHolders(), owner), name)
			for _, node := range partition.ListHolders() {
				if slices.Contains(group, node) {
					commonCount++
				}
			}
		}
		require.Greater(t, commonCount, writeCount*3/2, "%s: a random partition has 1.2 common owners", name)
	}
}

func TestSlotsOfASmallClusterOverlapAsLittleAsPossible(t *testing.T) {
	for nodeCount := 4; nodeCount <= 5; nodeCount++ {
		placementMap := startFakeCluster(t, nodeCount).GetMap()
		first, second := listSlotNodes(t, placementMap, 0), listSlotNodes(t, placementMap, 1)
		require.Len(t, first, 3)
		require.Len(t, second, 3)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(append(first, second...)))), nodeCount)
	}
}

func TestThreeNodesHaveNoSlots(t *testing.T) {
	partition, _ := newSlotSelector().chooseSlotPartition(0, testSlotStart, startFakeCluster(t, 3).GetMap(), 1000)
	require.Nil(t, partition)
}

func TestOnlyTheFirstAttemptOfAWriteUsesASlot(t *testing.T) {
	placementMap := startFakeCluster(t, 6).GetMap()
	plan := newSlotSelector().PlanWrite(0, model.BlobRef{Size: 1000})
	plan.clockOrigin = testSlotStart
	first := plan.Advance(0, placementMap, 1).Calls[0]
	require.Equal(t, slotDuration, first.attempt.commitDelay)
	plan.RecordOutcome(0, first, model.Ack{}, model.Errorf(model.CodeUnavailable, "the disk has failed"))
	for _, call := range plan.Advance(0, placementMap, 1).Calls {
		require.NotEqual(t, first.GetNode().ID, call.GetNode().ID)
		require.Zero(t, call.attempt.commitDelay)
	}
}
