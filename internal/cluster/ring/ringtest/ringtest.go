// Package ringtest builds placement maps for tests.
package ringtest

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// NewRegistration returns the first start of node "data-<number>", with weight 100 and no labels.
func NewRegistration(number int) ring.Registration {
	name := fmt.Sprintf("data-%d", number)
	return ring.Registration{Disk: model.DiskID(number), StartID: 1, Name: name, Address: name + ":1", Weight: 100}
}

// NewRegistrations returns NewRegistration for each number from first to last.
func NewRegistrations(first, last int) []ring.Registration {
	var registrations []ring.Registration
	for number := first; number <= last; number++ {
		registrations = append(registrations, NewRegistration(number))
	}
	return registrations
}

// NewMap returns a map with the given nodes and no owners.
func NewMap(t require.TestingT, partitionCount, replicaCount int, registrations []ring.Registration) *ring.Map {
	placementMap, err := ring.NewMap(partitionCount, replicaCount)
	require.NoError(t, err)
	return ApplyChange(t, placementMap, ring.Change{Register: registrations})
}

// NewEnvironment returns that of a new cluster in which either all partitions are empty, or none.
func NewEnvironment(isEmpty bool) ring.Environment {
	return ring.Environment{
		Format: model.NewestFormat, IsPartitionEmpty: func(model.PartitionID) bool { return isEmpty },
	}
}

// ApplyChange applies a change that must succeed, as if every partition held blobs.
func ApplyChange(t require.TestingT, placementMap *ring.Map, change ring.Change) *ring.Map {
	next, err := placementMap.Apply(&change, NewEnvironment(false))
	require.NoError(t, err)
	return next
}

// ApplyMovesToEmpty applies moves as if no partition held blobs, so that they complete at once.
func ApplyMovesToEmpty(t require.TestingT, placementMap *ring.Map, moves ...ring.Move) *ring.Map {
	next, err := placementMap.Apply(&ring.Change{Moves: moves}, NewEnvironment(true))
	require.NoError(t, err)
	return next
}

// NewMove returns a move of the partition to the given owners.
func NewMove(placementMap *ring.Map, partition model.PartitionID, owners ...model.NodeID) ring.Move {
	move := ring.Move{Partition: partition, ChangedEpoch: placementMap.GetPartition(partition).ChangedEpoch}
	for _, id := range owners {
		move.Owners = append(move.Owners, ring.Claim{Node: id})
	}
	return move
}

// ZoneCode is the erasure code of a cluster in three zones.
var ZoneCode = model.StripeCode{DataCount: 7, ParityCount: 5}

// AddGroups returns the map with count further stripe groups, which have no owners.
func AddGroups(t require.TestingT, placementMap *ring.Map, code model.StripeCode, count int) *ring.Map {
	added := &ring.AddGroups{First: model.GroupID(placementMap.GetGroupCount()), Count: count, Code: code}
	return ApplyChange(t, placementMap, ring.Change{AddGroups: added})
}
