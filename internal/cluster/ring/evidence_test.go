package ring_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func countCopies(placementMap *ring.Map) int {
	return placementMap.MeasureRedundancy(placementMap.GetPartition(0)).CopyCount
}

func TestFormerOwnerCountsOnlyWithEvidence(t *testing.T) {
	owned := newOwnedMap(t)
	moved := moveOwners(t, owned, 1, 2, 4)
	movedTwice := moveOwners(t, moved, 1, 2, 5)
	down := ring.Health{IsDown: true}
	for name, testCase := range map[string]struct {
		placementMap *ring.Map
		expected     int
	}{
		"moved":                       {moved, 3},
		"moved twice":                 {movedTwice, 3},
		"intermediate owner is down":  {setHealth(t, movedTwice, 4, down), 2},
		"both former owners are down": {setHealth(t, setHealth(t, movedTwice, 4, down), 3, down), 2},
		"former owner restarted":      {restartNode(t, moved, 3), 2},
		"former owner lost a blob":    {reportLoss(t, moved, 3), 2},
		"new owner restarted":         {restartNode(t, moved, 4), 2},
		"kept owner lost a blob":      {reportLoss(t, moved, 1), 2},
		"unverified when replaced":    {moveOwners(t, restartNode(t, owned, 3), 1, 2, 4), 2},
		"restored during a move":      {moved.RevokeAllConfirmations(model.NewestFormat), 0},
		"moved after a restore":       {moveOwners(t, owned.RevokeAllConfirmations(model.NewestFormat), 1, 4, 5), 0},
	} {
		require.Equal(t, testCase.expected, countCopies(testCase.placementMap), name)
	}
}

// The model tracks which node really has which blob. A restart or a loss empties a disk.
func TestRedundancyNeverExceedsTheRealCopies(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		registrations := ringtest.NewRegistrations(1, 6)
		for index := range registrations {
			registrations[index].Rack = string(rune('a' + index%3))
		}
		placementMap := ringtest.NewMap(t, 1, 3, registrations)
		placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, ringtest.NewMove(placementMap, 0, 1, 2, 3))
		var blobs []map[model.NodeID]bool
		setCopies := func(node model.NodeID, isStored bool) {
			for _, holders := range blobs {
				holders[node] = isStored
			}
		}
		for range 40 {
			node, partition := model.NodeID(1+random.IntN(6)), placementMap.GetPartition(0)
			switch random.IntN(8) {
			case 0, 1:
				order := random.Perm(6)
				placementMap = moveOwners(t, placementMap, model.NodeID(order[0]+1),
					model.NodeID(order[1]+1), model.NodeID(order[2]+1))
			case 2:
				placementMap = restartNode(t, placementMap, node)
				setCopies(node, false)
			case 3:
				placementMap = reportLoss(t, placementMap, node)
				setCopies(node, false)
			case 4:
				placementMap = setHealth(t, placementMap, node, ring.Health{IsDown: random.IntN(2) == 0})
			default:
				node = partition.Owners[random.IntN(3)].Node
				setCopies(node, true)
				placementMap = confirmPartition(t, placementMap, node, placementMap.GetEpoch())
			}
			partition = placementMap.GetPartition(0)
			written := map[model.NodeID]bool{}
			for _, owner := range partition.Owners {
				written[owner.Node] = true
			}
			blobs = append(blobs, written)

			measured := placementMap.MeasureRedundancy(partition)
			for _, holders := range blobs {
				copyCount, racks := 0, map[string]bool{}
				for holder := range placementMap.Nodes() {
					holders[holder.ID] = holders[holder.ID] && partition.IsHolder(holder.ID)
					if holders[holder.ID] && !holder.Health.IsDown {
						copyCount++
						racks[holder.Rack] = true
					}
				}
				require.LessOrEqual(t, measured.CopyCount, copyCount, "seed %d", seed)
				require.LessOrEqual(t, measured.DomainCounts[ring.LevelRack], len(racks), "seed %d", seed)
			}
		}
	}
}

func TestNodeIsKeptWhileItMayHoldTheOnlyCopiesAfterARestore(t *testing.T) {
	retiring := ringtest.ApplyChange(t, newOwnedMap(t), ring.Change{Retire: []model.NodeID{4}})
	restored := setHealth(t, retiring.RevokeAllConfirmations(model.NewestFormat), 5, ring.Health{IsDown: true})
	environment := ring.Environment{Format: model.NewestFormat, IsCollectionOff: true}
	for _, change := range []ring.Change{{FinishRetirement: []model.NodeID{4}}, {Forget: []model.NodeID{5}}} {
		_, err := restored.Apply(&change, environment)
		require.ErrorContains(t, err, "no verified copy")
		_, err = confirmPartition(t, restored, 1, restored.GetEpoch()).Apply(&change, environment)
		require.NoError(t, err)
	}
}

func TestFormat1MapHasNoFieldOfFormat2(t *testing.T) {
	placementMap := newOwnedMap(t)
	restarted := placementMap.GetNode(1).Registration
	restarted.StartID++
	before := placementMap.GetNode(1).IncarnationSince
	for _, change := range []ring.Change{
		{Moves: []ring.Move{ringtest.NewMove(placementMap, 0, 1, 2, 4)}}, {Register: []ring.Registration{restarted}},
	} {
		var err error
		placementMap, err = placementMap.Apply(&change, ring.Environment{Format: model.Format1})
		require.NoError(t, err)
	}
	require.Zero(t, placementMap.GetNode(1).Health)
	require.Equal(t, before, placementMap.GetNode(1).IncarnationSince)
	var elements []any
	require.NoError(t, codec.Unmarshal(codec.Marshal(*placementMap.GetPartition(0)), &elements))
	require.Len(t, elements, 5)
}

func TestRetainedRangesSurviveEncoding(t *testing.T) {
	moved := moveOwners(t, newOwnedMap(t), 1, 2, 4)
	var delta ring.Delta
	require.NoError(t, codec.Unmarshal(codec.Marshal(moved.DeltaSince(0)), &delta))
	loaded, err := ring.LoadMap(&delta)
	require.NoError(t, err)
	require.Equal(t, 3, countCopies(loaded))
}
