package ring_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// newOwnedMap returns 5 nodes and one partition, which nodes 1 to 3 own and have confirmed.
func newOwnedMap(t *testing.T) *ring.Map {
	placementMap := ringtest.NewMap(t, 1, 3, ringtest.NewRegistrations(1, 5))
	return ringtest.ApplyMovesToEmpty(t, placementMap, ringtest.NewMove(placementMap, 0, 1, 2, 3))
}

func moveOwners(t *testing.T, placementMap *ring.Map, owners ...model.NodeID) *ring.Map {
	return ringtest.ApplyChange(t, placementMap, ring.Change{
		Moves: []ring.Move{ringtest.NewMove(placementMap, 0, owners...)},
	})
}

func confirmPartition(t *testing.T, placementMap *ring.Map, node model.NodeID, epoch model.Epoch) *ring.Map {
	confirm := &ring.Confirm{
		Node: node, Incarnation: placementMap.GetNode(node).
			Incarnation, Partitions: []ring.Confirmation{{Epoch: epoch}},
	}
	return ringtest.ApplyChange(t, placementMap, ring.Change{Confirm: confirm})
}

func setHealth(t *testing.T, placementMap *ring.Map, node model.NodeID, health ring.Health) *ring.Map {
	return ringtest.ApplyChange(t, placementMap, ring.Change{
		Health: []ring.HealthChange{{Node: node, Incarnation: placementMap.GetNode(node).Incarnation, Health: health}},
	})
}

func restartNode(t *testing.T, placementMap *ring.Map, node model.NodeID) *ring.Map {
	registration := placementMap.GetNode(node).Registration
	registration.StartID++
	return ringtest.ApplyChange(t, placementMap, ring.Change{Register: []ring.Registration{registration}})
}

func reportLoss(t *testing.T, placementMap *ring.Map, node model.NodeID) *ring.Map {
	return ringtest.ApplyChange(t, placementMap, ring.Change{
		Loss: &ring.Loss{Node: node, Partitions: []model.PartitionID{0}},
	})
}

func requireRefusal(t *testing.T, placementMap *ring.Map, change ring.Change, expected model.Code) {
	next, err := placementMap.Apply(&change, ringtest.NewEnvironment(false))
	require.Equal(t, expected, model.CodeOf(err))
	require.Same(t, placementMap, next)
}

func TestFormerOwnerStaysUntilAllOwnersAreLiveAndConfirmed(t *testing.T) {
	moved := moveOwners(t, newOwnedMap(t), 1, 2, 4)
	require.Equal(t, []model.NodeID{3}, moved.GetPartition(0).FormerOwners)
	require.Empty(t, confirmPartition(t, moved, 4, moved.GetEpoch()).GetPartition(0).FormerOwners)
	require.Same(t, moved, confirmPartition(t, moved, 4, moved.GetEpoch()-1), "the view precedes the move")

	for name, testCase := range map[string]struct{ disturbed *ring.Map }{
		"down":    {setHealth(t, moved, 1, ring.Health{IsDown: true})},
		"restart": {restartNode(t, moved, 1)},
		"loss":    {reportLoss(t, moved, 1)},
	} {
		placementMap := confirmPartition(t, testCase.disturbed, 4, moved.GetEpoch())
		require.Equal(t, []model.NodeID{3}, placementMap.GetPartition(0).FormerOwners, name)
		placementMap = setHealth(t, placementMap, 1, ring.Health{})
		confirmed := confirmPartition(t, placementMap, 1, placementMap.GetEpoch())
		require.Empty(t, confirmed.GetPartition(0).FormerOwners, name)
	}
}

func TestConfirmationDoesNotSurviveLeavingOrLoss(t *testing.T) {
	original := newOwnedMap(t)
	returned := moveOwners(t, moveOwners(t, original, 1, 2, 4), 1, 2, 3)
	require.Equal(t, []model.NodeID{4}, returned.GetPartition(0).FormerOwners, "node 4 may have acknowledged blobs")
	require.Equal(t, 2, returned.CountConfirmedOwners(returned.GetPartition(0)))
	require.Same(t, returned, confirmPartition(t, returned, 3, original.GetEpoch()))

	damaged := reportLoss(t, original, 3)
	require.Same(t, damaged, confirmPartition(t, damaged, 3, original.GetEpoch()))
	requireRefusal(t, restartNode(t, original, 3),
		ring.Change{Confirm: &ring.Confirm{Node: 3, Incarnation: 1}}, model.CodeStalePlacement)
}

func TestCheckAcksRequiresTheCurrentOwners(t *testing.T) {
	placementMap := newOwnedMap(t)
	epoch := placementMap.GetEpoch()
	listAcks := func(nodes ...model.NodeID) (acks []model.Ack) {
		for _, node := range nodes {
			acks = append(acks, model.Ack{Node: node, Incarnation: 1})
		}
		return acks
	}
	require.NoError(t, placementMap.CheckAcks(model.BlobID{}, listAcks(3, 1, 2), epoch))
	require.NoError(t, restartNode(t, placementMap, 5).CheckAcks(model.BlobID{}, listAcks(1, 2, 3), epoch))
	for name, err := range map[string]error{
		"too few":      placementMap.CheckAcks(model.BlobID{}, listAcks(1, 2), epoch),
		"repeated":     placementMap.CheckAcks(model.BlobID{}, listAcks(1, 2, 2), epoch),
		"not an owner": placementMap.CheckAcks(model.BlobID{}, listAcks(1, 2, 4), epoch),
		"future epoch": placementMap.CheckAcks(model.BlobID{}, listAcks(1, 2, 3), epoch+1),
		"restart":      restartNode(t, placementMap, 1).CheckAcks(model.BlobID{}, listAcks(1, 2, 3), epoch+1),
		"loss":         reportLoss(t, placementMap, 1).CheckAcks(model.BlobID{}, listAcks(1, 2, 3), epoch),
		"left and is back": moveOwners(t, moveOwners(t, placementMap, 1, 2, 4), 1, 2, 3).
			CheckAcks(model.BlobID{}, listAcks(1, 2, 3), epoch),
		"no owners": ringtest.NewMap(t, 1, 3, ringtest.NewRegistrations(1, 1)).CheckAcks(model.BlobID{}, nil, 1),
	} {
		require.Equal(t, model.CodeStalePlacement, model.CodeOf(err), name)
	}
}

func TestInvalidMovesAreSkipped(t *testing.T) {
	placementMap := newOwnedMap(t)
	stale, outOfRange := ringtest.NewMove(placementMap, 0, 1, 2, 4), ringtest.NewMove(placementMap, 0, 1, 2, 4)
	stale.ChangedEpoch--
	outOfRange.Partition = 1
	moves := []ring.Move{
		stale, outOfRange, ringtest.NewMove(placementMap, 0, 1, 2),
		ringtest.NewMove(placementMap, 0, 1, 4, 4), ringtest.NewMove(placementMap, 0, 1, 2, 9),
	}
	require.Same(t, placementMap, ringtest.ApplyChange(t, placementMap, ring.Change{Moves: moves}))
}

func TestEmptyDiskIsANewNode(t *testing.T) {
	placementMap := newOwnedMap(t)
	wiped := ringtest.NewRegistration(1)
	wiped.Disk = 99
	require.Same(t, placementMap,
		ringtest.ApplyChange(t, placementMap, ring.Change{Register: ringtest.NewRegistrations(1, 1)}))

	elsewhere := wiped
	elsewhere.Address = "other:1"
	require.Equal(t, model.CodeConflict, model.CodeOf(placementMap.CheckRegistration(&elsewhere)))
	require.NoError(t, setHealth(t, placementMap, 1, ring.Health{IsDown: true}).CheckRegistration(&elsewhere))

	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: []ring.Registration{wiped}})
	require.EqualValues(t, 6, placementMap.FindNodeByName("data-1").ID)
	require.True(t, placementMap.GetNode(1).Health.IsDead)
	require.Equal(t, 2, placementMap.CountConfirmedOwners(placementMap.GetPartition(0)))

	placementMap = restartNode(t, placementMap, 1)
	require.EqualValues(t, 1, placementMap.FindNodeByName("data-1").ID, "the original disk is mounted again")
	require.Equal(t, ring.NodeReplaced, placementMap.GetNode(6).State)
}

func TestRetirementEndsOnlyWhenNothingIsHeld(t *testing.T) {
	placementMap := newOwnedMap(t)
	requireRefusal(t, placementMap, ring.Change{Retire: []model.NodeID{3, 4, 5}}, model.CodeInvalidRequest)
	requireRefusal(t, placementMap, ring.Change{Retire: []model.NodeID{9}}, model.CodeNotFound)
	requireRefusal(t, placementMap, ring.Change{SetWeight: &ring.SetWeight{Node: 1}}, model.CodeInvalidArgument)

	placementMap = moveOwners(t, ringtest.ApplyChange(t, placementMap, ring.Change{Retire: []model.NodeID{3}}), 1, 2, 4)
	requireRefusal(t, placementMap, ring.Change{FinishRetirement: []model.NodeID{3}}, model.CodeInvalidRequest)
	requireRefusal(t, setHealth(t, placementMap, 3, ring.Health{IsDown: true}),
		ring.Change{Forget: []model.NodeID{3}}, model.CodeInvalidRequest)

	placementMap = ringtest.ApplyChange(t, confirmPartition(t, placementMap, 4, placementMap.GetEpoch()), ring.Change{
		FinishRetirement: []model.NodeID{3},
	})
	require.Same(t, placementMap, moveOwners(t, placementMap, 1, 2, 3), "a retired node never becomes an owner")
	requireRefusal(t, placementMap, ring.Change{Forget: []model.NodeID{3}}, model.CodeInvalidRequest)

	placementMap = ringtest.ApplyChange(t, setHealth(t, placementMap, 3, ring.Health{IsDown: true}), ring.Change{
		Forget: []model.NodeID{3},
	})
	require.Nil(t, placementMap.GetNode(3))
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: ringtest.NewRegistrations(3, 3)})
	require.EqualValues(t, 6, placementMap.FindNodeByName("data-3").ID)
}

func TestReadOrder(t *testing.T) {
	placementMap := setHealth(t, moveOwners(t, newOwnedMap(t), 4, 1, 2), 1, ring.Health{IsDown: true})
	order, confirmedCount := placementMap.AppendReadOrder(nil, placementMap.GetPartition(0))
	require.Equal(t, []*ring.Node{
		placementMap.GetNode(2), placementMap.GetNode(4), placementMap.GetNode(3), placementMap.GetNode(1),
	}, order)
	require.Equal(t, 1, confirmedCount)
}

func TestWritesAvoidDegradedPartitionsWhileOthersExist(t *testing.T) {
	placementMap := ringtest.NewMap(t, 2, 2, ringtest.NewRegistrations(1, 4))
	require.Empty(t, placementMap.ListWritablePartitions())
	placementMap = ringtest.ApplyMovesToEmpty(t, placementMap,
		ringtest.NewMove(placementMap, 0, 1, 2), ringtest.NewMove(placementMap, 1, 3, 4))
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Retire: []model.NodeID{1}})
	require.Equal(t, []model.PartitionID{1}, placementMap.ListWritablePartitions())
	require.Equal(t, []model.PartitionID{0},
		setHealth(t, placementMap, 4, ring.Health{IsFull: true}).ListWritablePartitions())
}

func TestDeltasReproduceEveryLaterMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	history := []*ring.Map{ringtest.NewMap(t, 512, 3, ringtest.NewRegistrations(1, 6))}
	encodings := [][]byte{codec.Marshal(history[0].DeltaSince(0))}
	for range 200 {
		placementMap := history[len(history)-1]
		nodes := slices.Collect(placementMap.Nodes())
		random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		node, partition := nodes[0], model.PartitionID(random.IntN(8)*64)
		changes := []ring.Change{
			{Register: ringtest.NewRegistrations(
				int(placementMap.GetMaxNodeID())+1, int(placementMap.GetMaxNodeID())+1)},
			{Moves: []ring.Move{ringtest.NewMove(placementMap, partition, node.ID, nodes[1].ID, nodes[2].ID)}},
			{
				Confirm: &ring.Confirm{Node: node.ID, Incarnation: 1, Partitions: []ring.Confirmation{
					{Partition: partition, Epoch: placementMap.GetEpoch()},
				}},
			},
			{Health: []ring.HealthChange{
				{Node: node.ID, Incarnation: 1, Health: ring.Health{IsDown: !node.Health.IsDown}},
			}},
			{Forget: []model.NodeID{node.ID}},
		}
		var change ring.Change
		require.NoError(t,
			codec.Unmarshal(codec.Marshal(changes[random.IntN(len(changes)-max(0, 7-len(nodes)))]), &change))
		next, _ := placementMap.Apply(&change, ringtest.NewEnvironment(false))
		history, encodings = append(history, next), append(encodings, codec.Marshal(next.DeltaSince(0)))
	}
	latest := history[len(history)-1]
	for index, old := range history {
		require.Equal(t, encodings[index], codec.Marshal(old.DeltaSince(0)),
			"a later change altered epoch %d", old.GetEpoch())
		var whole, delta ring.Delta
		require.NoError(t, codec.Unmarshal(encodings[index], &whole))
		require.NoError(t, codec.Unmarshal(codec.Marshal(latest.DeltaSince(old.GetEpoch())), &delta))
		loaded, err := ring.LoadMap(&whole)
		require.NoError(t, err)
		updated, err := loaded.ApplyDelta(&delta)
		require.NoError(t, err)
		require.Equal(t, encodings[len(history)-1], codec.Marshal(updated.DeltaSince(0)))
	}
	_, err := history[0].ApplyDelta(latest.DeltaSince(latest.GetEpoch() - 1))
	require.ErrorContains(t, err, "does not follow")
}
