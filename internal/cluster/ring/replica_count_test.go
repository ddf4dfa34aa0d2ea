package ring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func setReplicaCount(t *testing.T, placementMap *ring.Map, count int) *ring.Map {
	return ringtest.ApplyChange(t, placementMap, ring.Change{SetReplicaCount: &count})
}

func TestReplicaCountRisesOnlyWithVerifiedCopies(t *testing.T) {
	finish := ring.Change{FinishReplicaIncrease: 4}
	owned := ringtest.NewMap(t, 1, 3, ringtest.NewRegistrations(1, 5))
	owned = ringtest.ApplyMovesToEmpty(t, owned, ringtest.NewMove(owned, 0, 1, 2, 3))
	require.Same(t, owned, moveOwners(t, owned, 1, 2, 3, 4))
	rising := setReplicaCount(t, owned, 4)
	grown := moveOwners(t, rising, 1, 2, 3, 4)
	confirmed := confirmPartition(t, grown, 4, grown.GetEpoch())
	for _, unfinished := range []*ring.Map{
		rising, grown, restartNode(t, confirmed, 1), setReplicaCount(t, confirmed, 5), setReplicaCount(t, confirmed, 3),
	} {
		require.Same(t, unfinished, ringtest.ApplyChange(t, unfinished, finish))
		require.Equal(t, 3, unfinished.GetReplicaCount())
	}
	finished := ringtest.ApplyChange(t, confirmed, finish)
	require.Equal(t, 4, countCopies(finished))
	require.Same(t, finished, moveOwners(t, finished, 1, 2, 3))

	follower := owned
	for _, next := range []*ring.Map{rising, grown, finished} {
		var err error
		follower, err = follower.ApplyDelta(next.DeltaSince(follower.GetEpoch()))
		require.NoError(t, err)
		require.Equal(t, next.DeltaSince(0), follower.DeltaSince(0))
	}
}

func TestSurplusOwnerStaysUntilTheOthersHaveConfirmed(t *testing.T) {
	lowered := setReplicaCount(t, newOwnedMap(t), 2)
	require.Equal(t, 2, lowered.GetReplicaCount())
	require.Same(t, lowered, moveOwners(t, lowered, 1))
	shrunk := moveOwners(t, lowered, 1, 2)
	verified := verifyCopies(t, shrunk, shrunk.GetEpoch(), 1, 2)
	require.Equal(t, []model.NodeID{1, 2}, verified.GetPartition(0).ListHolders())
	require.Equal(t, shrunk.GetEpoch(), shrunk.GetPartition(0).ChangedEpoch)

	waiting := moveOwners(t, restartNode(t, lowered, 1), 1, 2)
	waiting = verifyCopies(t, waiting, waiting.GetEpoch(), 1, 2)
	require.Equal(t, []model.NodeID{3}, waiting.GetPartition(0).FormerOwners)
	require.Empty(t, confirmPartition(t, waiting, 1, waiting.GetEpoch()).GetPartition(0).FormerOwners)
}

func verifyCopies(t *testing.T, placementMap *ring.Map, epoch model.Epoch, nodes ...model.NodeID) *ring.Map {
	for _, id := range nodes {
		placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Confirm: &ring.Confirm{
			Node: id, Incarnation: placementMap.GetNode(id).Incarnation,
			Verifications: []ring.Confirmation{{Epoch: epoch}},
		}})
	}
	return placementMap
}

func TestSurplusOwnerStaysUntilEveryOwnerHasReadItsCopies(t *testing.T) {
	lowered := setReplicaCount(t, newOwnedMap(t), 2)
	shrunk := moveOwners(t, lowered, 1, 2)
	epoch := shrunk.GetEpoch()
	require.Same(t, shrunk, verifyCopies(t, shrunk, epoch-1, 1, 2), "a reading from before the move does not count")
	partial := verifyCopies(t, shrunk, epoch, 1)
	require.Equal(t, []model.NodeID{3}, partial.GetPartition(0).FormerOwners)
	var decoded ring.Partition
	require.NoError(t, codec.Unmarshal(codec.Marshal(partial.GetPartition(0)), &decoded))
	require.Equal(t, *partial.GetPartition(0), decoded)

	swapped := moveOwners(t, partial, 1, 3)
	swapped = confirmPartition(t, swapped, 3, swapped.GetEpoch())
	require.Equal(t, []model.NodeID{2}, swapped.GetPartition(0).FormerOwners, "a returning owner has read nothing")
	require.Empty(t, verifyCopies(t, swapped, epoch, 3).GetPartition(0).FormerOwners)
	require.Nil(t, moveOwners(t, setReplicaCount(t, partial, 3), 1, 2, 3).GetPartition(0).Verification)

	move := ring.Change{Moves: []ring.Move{ringtest.NewMove(lowered, 0, 1, 2)}}
	replayed, err := lowered.Apply(&move, ring.Environment{Format: model.Format5})
	require.NoError(t, err)
	require.Empty(t, replayed.GetPartition(0).FormerOwners)
}

func TestReplicaCountIsRefusedWithItsCause(t *testing.T) {
	placementMap := ringtest.NewMap(t, 1, 3, ringtest.NewRegistrations(1, 4))
	for count, cause := range map[int]string{0: "outside the range", 9: "outside the range", 5: "the cluster has 4"} {
		_, err := placementMap.Apply(&ring.Change{SetReplicaCount: &count}, ringtest.NewEnvironment(false))
		require.ErrorContains(t, err, cause)
	}
	_, err := placementMap.Apply(&ring.Change{SetReplicaCount: new(2)}, ring.Environment{Format: model.Format4})
	require.ErrorContains(t, err, "no field that this version knows")
	_, err = setReplicaCount(t, placementMap, 4).Apply(&ring.Change{Retire: []model.NodeID{1}}, ring.Environment{})
	require.ErrorContains(t, err, "3 data nodes for 4 replicas")
}

func TestTwoReplicasEndEveryMaintenance(t *testing.T) {
	planned := ringtest.ApplyChange(t, newOwnedMap(t),
		ring.Change{Maintenance: &ring.Maintenance{Nodes: []model.NodeID{1}, Duration: time.Hour}})
	require.NotZero(t, setReplicaCount(t, planned, 4).GetNode(1).MaintenanceUntil)
	require.Zero(t, setReplicaCount(t, planned, 2).GetNode(1).MaintenanceUntil)
}
