package ring

import (
	"cmp"

	"photostore/internal/cluster/model"
)

// Change is one mutation of the map. Exactly one field is set. It is stored in the Raft log.
//
// The elements of Health, Moves and Confirm race with other changes by design, so one whose
// precondition no longer holds is skipped without an error.
type Change struct {
	// Register adds nodes or starts new incarnations. An entry that CheckRegistration refuses is skipped.
	Register []Registration `cbor:"1,keyasint,omitempty"`
	Health   []HealthChange `cbor:"2,keyasint,omitempty"`
	Moves    []Move         `cbor:"3,keyasint,omitempty"`
	Confirm  *Confirm       `cbor:"4,keyasint,omitempty"`
	Loss     *Loss          `cbor:"5,keyasint,omitempty"`
	// Retire starts to drain the nodes. It is refused if fewer members than replicas would remain.
	Retire []model.NodeID `cbor:"6,keyasint,omitempty"`
	// CancelRetirement makes retiring or retired nodes active again.
	CancelRetirement []model.NodeID `cbor:"7,keyasint,omitempty"`
	// FinishRetirement marks retiring nodes as retired. It is refused if one still holds a partition,
	// or may hold the only copy of a blob after a restore.
	FinishRetirement []model.NodeID `cbor:"8,keyasint,omitempty"`
	SetWeight        *SetWeight     `cbor:"9,keyasint,omitempty"`
	// Forget removes nodes that are down, under the same conditions.
	Forget []model.NodeID `cbor:"10,keyasint,omitempty"`
	// FullDisks accompanies Register, and names the entries whose disk is full. Format 1 ignores it.
	FullDisks []model.DiskID `cbor:"11,keyasint,omitempty"`
	// CheckedEpoch accompanies Register from format 4 on, and is the epoch of the map with which the leader
	// compared the entries. An entry that would undo a later start or removal is skipped.
	CheckedEpoch model.Epoch `cbor:"12,keyasint,omitempty"`
	// Maintenance needs format 5.
	Maintenance *Maintenance `cbor:"646,keyasint,omitempty"`
	// SetReplicaCount needs format 5. It is refused if it raises the count above the number of members.
	SetReplicaCount *int `cbor:"811,keyasint,omitempty"`
	// FinishReplicaIncrease raises N to this count. It is skipped unless that is the target, and every partition has
	// as many owners and verified copies.
	FinishReplicaIncrease int `cbor:"812,keyasint,omitempty"`
	// AddGroups needs format 6.
	AddGroups *AddGroups `cbor:"813,keyasint,omitempty"`
}

// HealthChange replaces the health of one incarnation of a node.
type HealthChange struct {
	_           struct{} `cbor:",toarray"`
	Node        model.NodeID
	Incarnation model.Incarnation
	Health      Health
}

// Move replaces the owners of a partition, provided that its ChangedEpoch is still the given one.
type Move struct {
	_            struct{} `cbor:",toarray"`
	Partition    model.PartitionID
	ChangedEpoch model.Epoch
	Owners       []Claim
}

// Claim is an owner in a Move. See Owner for the fields.
type Claim struct {
	_             struct{} `cbor:",toarray"`
	Node          model.NodeID
	SubstituteFor model.NodeID
}

// Confirm states that an incarnation durably holds every blob of some partitions. It fails with
// model.CodeStalePlacement if the incarnation is not the current one.
type Confirm struct {
	Node        model.NodeID      `cbor:"1,keyasint"`
	Incarnation model.Incarnation `cbor:"2,keyasint"`
	Partitions  []Confirmation    `cbor:"3,keyasint"`
	// CopiedBytes is what backfill has copied to the node's disk in total.
	CopiedBytes int64 `cbor:"4,keyasint,omitempty"`
	// PartialConfirmations are ignored before format 4.
	PartialConfirmations []PartialConfirmation `cbor:"5,keyasint,omitempty"`
	// Verifications are the elements of Assignment.Verifications whose copies the node has read since. It has reported
	// every damaged one as a Loss before.
	Verifications []Confirmation `cbor:"6,keyasint,omitempty"`
}

// Confirmation names a partition and the epoch of the first view of the index that the node
// compared with its disk. It counts only if that epoch is at least Owner.Since.
type Confirmation struct {
	_         struct{} `cbor:",toarray"`
	Partition model.PartitionID
	Epoch     model.Epoch
}

// Loss reports missing or corrupt blobs. It revokes the node's confirmations of the partitions, and
// the acknowledgements that are not yet committed there.
type Loss struct {
	Node       model.NodeID        `cbor:"1,keyasint"`
	Partitions []model.PartitionID `cbor:"2,keyasint"`
}

// SetWeight replaces a node's weight.
type SetWeight struct {
	Node   model.NodeID `cbor:"1,keyasint"`
	Weight uint32       `cbor:"2,keyasint"`
}

// Environment is the replicated state outside the map on which a change depends.
type Environment struct {
	Format          model.Format
	IsCollectionOff bool
	// Time is the cluster's time, in milliseconds since the Unix epoch.
	Time int64
	// IsPartitionEmpty reports whether the index has no blob in a partition. The owners of an empty
	// partition have nothing to copy, so a move confirms them at once. Nil means that none is empty.
	IsPartitionEmpty func(model.PartitionID) bool
}

// Apply returns the map after the change, at the next epoch. It returns m itself if the change has
// no effect or fails; an error is a *model.Error.
func (m *Map) Apply(change *Change, environment Environment) (*Map, error) {
	next := newMapBuilder(m, m.GetEpoch()+1)
	next.environment = environment
	var err error
	switch {
	case len(change.Register) > 0:
		next.registerNodes(change)
	case len(change.Health) > 0:
		next.setHealth(change.Health)
	case len(change.Moves) > 0:
		next.moveOwners(change.Moves)
	case change.Confirm != nil:
		err = next.confirmPartitions(change.Confirm)
	case change.Loss != nil:
		next.revokeConfirmations(change.Loss)
	case len(change.Retire) > 0:
		err = next.visitNodes(change.Retire, next.retireNode)
	case len(change.CancelRetirement) > 0:
		err = next.visitNodes(change.CancelRetirement, next.cancelRetirement)
	case len(change.FinishRetirement) > 0:
		err = cmp.Or(next.visitNodes(change.FinishRetirement, next.finishRetirement), m.checkRemovalSafety(environment))
	case change.SetWeight != nil:
		err = next.visitNodes([]model.NodeID{change.SetWeight.Node},
			func(node *Node) error { return next.setWeight(node, change.SetWeight.Weight) })
	case len(change.Forget) > 0:
		err = cmp.Or(next.visitNodes(change.Forget, next.forgetNode), m.checkRemovalSafety(environment))
	case change.Maintenance != nil && environment.Format >= model.Format5:
		err = next.setMaintenance(change.Maintenance)
	case change.SetReplicaCount != nil && environment.Format >= model.Format5:
		err = next.setReplicaCount(*change.SetReplicaCount)
	case change.FinishReplicaIncrease != 0 && environment.Format >= model.Format5:
		next.finishReplicaIncrease(change.FinishReplicaIncrease)
	case change.AddGroups != nil && environment.Format >= model.Format6:
		err = next.addGroups(change.AddGroups)
	default:
		err = model.Errorf(model.CodeInvalidArgument, "the map change has no field that this version knows")
	}
	if err != nil || !next.isChanged {
		return m, err
	}
	return next.build(), nil
}
