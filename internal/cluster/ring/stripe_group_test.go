package ring_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// newCodedMap returns a map with one group, whose slot i is on node i + 1. Node IDs cycle through three zones, and
// each host has disksPerHost nodes.
func newCodedMap(t *testing.T, code model.StripeCode, nodeCount, disksPerHost int) *ring.Map {
	registrations := ringtest.NewRegistrations(1, nodeCount)
	for index := range registrations {
		registrations[index].Zone = fmt.Sprint("zone-", index%3)
		registrations[index].Host = fmt.Sprint("host-", index%3, "-", index/3/disksPerHost)
	}
	placementMap := ringtest.AddGroups(t, ringtest.NewMap(t, 1, 3, registrations), code, 1)
	for position, slot := range placementMap.GetGroup(0).Slots {
		move := ringtest.NewMove(placementMap, slot.ID, model.NodeID(position+1))
		placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, move)
	}
	return placementMap
}

func moveSlot(t *testing.T, placementMap *ring.Map, slot int, owners ...model.NodeID) *ring.Map {
	move := ringtest.NewMove(placementMap, model.GroupID(0).GetSlotPartition(slot), owners...)
	return ringtest.ApplyChange(t, placementMap, ring.Change{Moves: []ring.Move{move}})
}

func confirmSlot(t *testing.T, placementMap *ring.Map, slot int) *ring.Map {
	record := placementMap.GetGroup(0).Slots[slot]
	node := placementMap.GetNode(record.Owners[0].Node)
	return ringtest.ApplyChange(t, placementMap, ring.Change{Confirm: &ring.Confirm{
		Node: node.ID, Incarnation: node.Incarnation,
		Partitions: []ring.Confirmation{{Partition: record.ID, Epoch: placementMap.GetEpoch()}},
	}})
}

func TestGroupsReachEveryFollowerOfTheMap(t *testing.T) {
	for _, partitionCount := range []int{1, 128, 512} {
		first := ringtest.NewMap(t, partitionCount, 3, ringtest.NewRegistrations(1, 3))
		follower, placementMap := first, first
		codes := []model.StripeCode{ringtest.ZoneCode, {DataCount: 4, ParityCount: 2}, ringtest.ZoneCode}
		for round, code := range codes {
			placementMap = ringtest.AddGroups(t, placementMap, code, 5)
			placementMap = moveSlot(t, placementMap, 0, model.NodeID(round+1))
			var delta ring.Delta
			require.NoError(t, codec.Unmarshal(codec.Marshal(placementMap.DeltaSince(follower.GetEpoch())), &delta))
			var err error
			follower, err = follower.ApplyDelta(&delta)
			require.NoError(t, err)
			require.Equal(t, codec.Marshal(placementMap.DeltaSince(0)), codec.Marshal(follower.DeltaSince(0)))
			require.Equal(t, code, follower.GetGroup(model.GroupID(5*round+4)).Code)
		}
		loaded, err := ring.LoadMap(placementMap.DeltaSince(0))
		require.NoError(t, err)
		require.Equal(t, 15, loaded.GetGroupCount())
		require.Zero(t, first.GetGroupCount())
		require.Len(t, slices.Collect(loaded.Partitions()), partitionCount)
		require.Len(t, slices.Collect(loaded.PartitionsAndSlots()), partitionCount+5*(12+6+12))
		require.True(t, loaded.HasPartition(model.GroupID(5).GetSlotPartition(5)))
		require.False(t, loaded.HasPartition(model.GroupID(5).GetSlotPartition(6)))
		require.False(t, loaded.HasPartition(model.GroupID(15).GetSlotPartition(0)))
	}
}

func TestInvalidGroupsAreRefused(t *testing.T) {
	placementMap := newCodedMap(t, ringtest.ZoneCode, 15, 1)
	for _, added := range []ring.AddGroups{
		{First: 1, Count: 1}, {First: 1, Count: 1, Code: model.StripeCode{DataCount: 9, ParityCount: 4}},
		{First: 1, Code: ringtest.ZoneCode}, {First: 1, Count: model.MaxGroupCount, Code: ringtest.ZoneCode},
	} {
		_, err := placementMap.Apply(&ring.Change{AddGroups: &added}, ringtest.NewEnvironment(false))
		require.Equal(t, model.CodeInvalidArgument, model.CodeOf(err), "%+v", added)
	}
	change := ring.Change{AddGroups: &ring.AddGroups{Count: 1, Code: ringtest.ZoneCode}}
	require.Same(t, placementMap, ringtest.ApplyChange(t, placementMap, change))
	_, err := placementMap.Apply(&change, ring.Environment{Format: model.Format5})
	require.Error(t, err)
	require.Same(t, placementMap, moveSlot(t, placementMap, 0, 13, 14, 15))

	for _, record := range []ring.Partition{
		{ID: model.GroupID(2).GetSlotPartition(0), Code: ringtest.ZoneCode},
		{ID: model.GroupID(0).GetSlotPartition(1)},
		{ID: 0, Code: ringtest.ZoneCode},
	} {
		delta := placementMap.DeltaSince(placementMap.GetEpoch())
		delta.Header.Epoch, delta.Partitions = delta.Header.Epoch+1, []*ring.Partition{&record}
		_, err := placementMap.ApplyDelta(delta)
		require.ErrorContains(t, err, "invalid partition record")
	}
}

func TestGroupRedundancyFollowsTheEvidence(t *testing.T) {
	placed, down := newCodedMap(t, ringtest.ZoneCode, 15, 1), ring.Health{IsDown: true}
	full := ring.GroupRedundancy{
		SpareCount: 5, ToleratedCounts: ring.DomainCounts{1, 5, 5, 5}, ToleratesZoneAndHost: true,
	}
	restored := placed.RevokeAllConfirmations(model.NewestFormat)
	lacksOne := ring.GroupRedundancy{SpareCount: 4, ToleratedCounts: ring.DomainCounts{1, 4, 4, 4}}
	moved := moveSlot(t, placed, 0, 13)
	for name, testCase := range map[string]struct {
		placementMap *ring.Map
		expected     ring.GroupRedundancy
	}{
		"placed":                   {placed, full},
		"restarted":                {restartNode(t, placed, 1), lacksOne},
		"moving":                   {moved, full},
		"former owner is down":     {setHealth(t, moved, 1, down), lacksOne},
		"new owner is down":        {setHealth(t, moved, 13, down), lacksOne},
		"moved":                    {setHealth(t, confirmSlot(t, moved, 0), 1, down), full},
		"restored":                 {restored, ring.GroupRedundancy{SpareCount: -7}},
		"moving into another zone": {moveSlot(t, placed, 0, 14), ring.GroupRedundancy{5, full.ToleratedCounts, false}},
		"hosts of two disks": {
			newCodedMap(t, ringtest.ZoneCode, 15, 2), ring.GroupRedundancy{5, ring.DomainCounts{1, 2, 2, 5}, false},
		},
	} {
		measured := testCase.placementMap.MeasureGroupRedundancy(testCase.placementMap.GetGroup(0))
		require.Equal(t, testCase.expected, measured, name)
	}
	require.NoError(t, placed.CheckCollectionSafety())
	require.ErrorContains(t, restartNode(t, placed, 1).CheckCollectionSafety(), "1 stripe groups")
}

// The model tracks which node really has which fragment, and tries every loss that the map calls tolerated.
func TestGroupRedundancyNeverExceedsTheRealFragments(t *testing.T) {
	const nodeCount = 9
	code := model.StripeCode{DataCount: 2, ParityCount: 4}
	type copyOfSlot struct {
		slot int
		node model.NodeID
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		placementMap := newCodedMap(t, code, nodeCount, 1+random.IntN(2))
		var stripes []map[copyOfSlot]bool
		setCopies := func(stored copyOfSlot, isStored bool) {
			for _, stripe := range stripes {
				stripe[stored] = isStored
			}
		}
		for range 25 {
			node, slot := model.NodeID(1+random.IntN(nodeCount)), random.IntN(code.GetSlotCount())
			switch random.IntN(10) {
			case 0, 1, 2:
				placementMap = moveSlot(t, placementMap, slot, node)
			case 3:
				placementMap = restartNode(t, placementMap, node)
				for slot := range code.GetSlotCount() {
					setCopies(copyOfSlot{slot, node}, false)
				}
			case 4:
				placementMap = setHealth(t, placementMap, node, ring.Health{IsDown: random.IntN(2) == 0})
			default:
				placementMap = confirmSlot(t, placementMap, slot)
				setCopies(copyOfSlot{slot, placementMap.GetGroup(0).Slots[slot].Owners[0].Node}, true)
			}
			group, written := placementMap.GetGroup(0), map[copyOfSlot]bool{}
			for slot, record := range group.Slots {
				written[copyOfSlot{slot, record.Owners[0].Node}] = true
			}
			stripes = append(stripes, written)

			measured := placementMap.MeasureGroupRedundancy(group)
			for _, stripe := range stripes {
				countSpares := func(isLost func(ring.DomainPath) bool) int {
					slots := map[int]bool{}
					for stored := range stripe {
						stripe[stored] = stripe[stored] && group.Slots[stored.slot].IsHolder(stored.node)
						if stripe[stored] && !placementMap.GetNode(stored.node).Health.IsDown &&
							!isLost(placementMap.GetDomainPath(stored.node)) {
							slots[stored.slot] = true
						}
					}
					return len(slots) - int(code.DataCount)
				}
				require.GreaterOrEqual(t, countSpares(func(ring.DomainPath) bool { return false }), measured.SpareCount)
				var failed []ring.DomainPath
				for _, index := range random.Perm(nodeCount) {
					failed = append(failed, placementMap.GetDomainPath(model.NodeID(index+1)))
				}
				for level, count := range measured.ToleratedCounts {
					require.True(t, count == 0 || countSpares(func(path ring.DomainPath) bool {
						return slices.ContainsFunc(failed[:count],
							func(other ring.DomainPath) bool { return other[level] == path[level] })
					}) >= 0, "seed %d", seed)
				}
				require.True(t, !measured.ToleratesZoneAndHost || countSpares(func(path ring.DomainPath) bool {
					return path[ring.LevelZone] == failed[0][ring.LevelZone] ||
						path[ring.LevelHost] == failed[1][ring.LevelHost]
				}) >= 0, "seed %d", seed)
			}
		}
	}
}

func TestStripesKeepTheNodesThatTheyNeed(t *testing.T) {
	placementMap := newCodedMap(t, ringtest.ZoneCode, 12, 1)
	retiring := ringtest.ApplyChange(t, placementMap, ring.Change{Retire: []model.NodeID{1, 2, 3, 4, 5, 6}})
	for cause, change := range map[string]ring.Change{
		"need 6 data nodes":       {Retire: []model.NodeID{7}},
		"need 12 data nodes":      {SetReplicaCount: new(4)},
		"still holds partition 6": {FinishRetirement: []model.NodeID{1}},
	} {
		_, err := retiring.Apply(&change, ringtest.NewEnvironment(false))
		require.ErrorContains(t, err, cause)
	}
	change := ring.Change{SetReplicaCount: new(7)}
	_, err := placementMap.Apply(&change, ringtest.NewEnvironment(false))
	require.ErrorContains(t, err, "cannot be as safe as 7 replicas")
	_, err = placementMap.Apply(&change, ringtest.NewEnvironment(true))
	require.NoError(t, err)
}
