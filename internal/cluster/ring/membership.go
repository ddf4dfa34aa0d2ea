package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// CheckRegistration returns the reason why Change.Register would skip the registration, or nil.
//
// A process at the address of a registered node proves that the node's earlier process has ended.
// At another address it proves nothing, so it may take over a disk ID or a name only from a node
// that is down. That stops a cloned disk or a mistyped name from evicting a live node.
func (m *Map) CheckRegistration(registration *Registration) error {
	if err := registration.validate(); err != nil {
		return err
	}
	isInConflict := func(other *Node) bool {
		return other != nil && !other.Health.IsDown && other.Address != registration.Address
	}
	sameDisk := m.FindNodeByDisk(registration.Disk)
	if isInConflict(sameDisk) {
		return model.Errorf(model.CodeConflict,
			"data node %q at %s is running with the same disk ID, so one directory is a copy of the other: "+
				"stop the copy, which may be either, and empty its directory when the status is SAFE",
			sameDisk.Name, sameDisk.Address)
	}
	if sameName := m.FindNodeByName(registration.Name); isInConflict(sameName) {
		return model.Errorf(model.CodeConflict,
			"data node %q at %s is running with the same name: stop it, or use another --name",
			sameName.Name, sameName.Address)
	}
	isFull := len(m.nodes) >= MaxNodeCount && m.countNodes(func(*Node) bool { return true }) >= MaxNodeCount
	if sameDisk == nil && isFull {
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster has reached the limit of %d data nodes: forget retired nodes first",
			MaxNodeCount)
	}
	return nil
}

// GetSupersededEpoch returns the epoch of the newest start or removal that the registration could undo.
// A process that has not been running since then may be a predecessor whose heartbeat was delayed.
func (m *Map) GetSupersededEpoch(registration *Registration) (epoch model.Epoch) {
	for _, node := range m.nodes {
		if node.State == nodeForgotten { // Most tombstones do not name their disk.
			epoch = max(epoch, node.Version)
		} else if node.Disk == registration.Disk || node.Name == registration.Name {
			epoch = max(epoch, node.IncarnationSince)
		}
	}
	return epoch
}

func (m *Map) countNodes(matches func(*Node) bool) int {
	count := 0
	for node := range m.Nodes() {
		if matches(node) {
			count++
		}
	}
	return count
}

func (b *mapBuilder) registerNodes(change *Change) {
	for _, registration := range change.Register {
		isOutdated := change.CheckedEpoch != 0 && b.base.GetSupersededEpoch(&registration) > change.CheckedEpoch
		if !isOutdated && b.CheckRegistration(&registration) == nil {
			b.registerNode(registration, slices.Contains(change.FullDisks, registration.Disk))
		}
	}
}

func (b *mapBuilder) registerNode(registration Registration, isFull bool) {
	node := b.FindNodeByDisk(registration.Disk)
	isJoining := node == nil || node.State == NodeReplaced
	hasNewName := node != nil && node.Name != registration.Name
	if node == nil {
		node = &Node{Registration: Registration{Weight: registration.Weight}, ID: b.GetMaxNodeID() + 1}
		node.WasRetiring = b.takeRetirement(registration.Disk)
	} else if node.StartID == registration.StartID && node.State != NodeReplaced {
		if node.LacksGatedFields(&registration, b.environment.Format) {
			node = b.editNode(node)
			b.setGatedFields(node, &registration)
			node.Rack = registration.Rack
		}
		return
	}
	if other := b.FindNodeByName(registration.Name); other != nil && other.ID != node.ID {
		b.takeName(b.editNode(other), hasNewName)
	}
	node = b.editNode(node)
	b.setGatedFields(node, &registration)
	registration.Weight, registration.Zone, registration.HasFlash = node.Weight, node.Zone, node.HasFlash
	registration.BootID = node.BootID
	node.Registration = registration
	if isJoining {
		b.requireZone(node)
	}
	if node.Incarnation > 0 {
		node.Health = node.Health.RecordReturn(b.environment.Format)
	}
	node.Health.IsFull = isFull && b.environment.Format >= model.Format2
	b.startIncarnation(node)
	if node.WasRetiring {
		node.State, node.WasRetiring = NodeRetiring, false
	} else if node.State == NodeReplaced {
		node.State = NodeActive
	}
}

// takeName frees the name of a node that editNode returned. A new disk under that name has replaced the node's disk.
// A known disk that had another name shows only that the mount points have changed, so the node is expected back.
func (b *mapBuilder) takeName(node *Node, isTakenByRenamedDisk bool) {
	if isTakenByRenamedDisk && b.environment.Format >= model.Format5 {
		node.Name = node.FormatAlternativeName()
		return
	}
	node.WasRetiring = node.State != NodeActive && b.environment.Format >= model.Format4
	node.State, node.Health = NodeReplaced, Health{IsDown: true, IsDead: true}
}

// takeRetirement reports whether a tombstone records the retirement of disk, and removes that record.
func (b *mapBuilder) takeRetirement(disk model.DiskID) bool {
	for _, node := range b.nodes {
		if node.State == nodeForgotten && node.WasRetiring && node.Disk == disk {
			tombstone := b.editNode(node)
			tombstone.Disk, tombstone.WasRetiring = 0, false
			return true
		}
	}
	return false
}

func (b *mapBuilder) setHealth(changes []HealthChange) {
	hasRecovery := false
	for _, change := range changes {
		node := b.GetNode(change.Node)
		isCurrent := node != nil && node.Incarnation == change.Incarnation && node.State != NodeReplaced
		if !isCurrent || node.Health == change.Health {
			continue
		}
		hasRecovery = hasRecovery || (node.Health.IsDown && !change.Health.IsDown)
		b.editNode(node).Health = change.Health
	}
	if hasRecovery {
		for partition := range b.base.PartitionsAndSlots() {
			b.releaseFormerOwners(partition)
		}
	}
}

func (b *mapBuilder) visitNodes(ids []model.NodeID, visit func(*Node) error) error {
	for _, id := range ids {
		node := b.GetNode(id)
		if node == nil {
			return model.Errorf(model.CodeNotFound, "no data node has ID %d", id)
		}
		if err := visit(node); err != nil {
			return err
		}
	}
	return nil
}

func (b *mapBuilder) retireNode(node *Node) error {
	if node.State != NodeActive {
		return nil
	}
	b.editNode(node).State = NodeRetiring
	if remaining := b.countNodes((*Node).IsMember); remaining < b.GetTargetReplicaCount() {
		return model.Errorf(model.CodeInvalidRequest,
			"retiring %s would leave %d data nodes for %d replicas: add a node first",
			node.Name, remaining, b.GetTargetReplicaCount())
	}
	if node.Health.IsDead {
		return nil // It was no member, so its retirement takes nothing from the stripes.
	}
	return b.checkStripeTolerance(b.GetTargetReplicaCount())
}

func (b *mapBuilder) cancelRetirement(node *Node) error {
	if node.State == NodeRetiring || node.State == NodeRetired {
		node = b.editNode(node)
		node.State = NodeActive
		b.requireZone(node)
	}
	return nil
}

func (b *mapBuilder) finishRetirement(node *Node) error {
	if node.State != NodeRetiring {
		return nil
	}
	b.editNode(node).State = NodeRetired
	return b.checkHoldsNothing(node)
}

func (b *mapBuilder) setWeight(node *Node, weight uint32) error {
	if node.Weight != weight {
		b.editNode(node).Weight = weight
	}
	return validateWeight(weight)
}

func (b *mapBuilder) forgetNode(node *Node) error {
	if node.IsRunning() {
		return model.Errorf(model.CodeInvalidRequest, "data node %s is running and would join again: stop it first",
			node.Name)
	}
	tombstone := &Node{ID: node.ID, State: nodeForgotten, Version: b.GetEpoch(), CopiedBytes: node.CopiedBytes}
	if node.WasRetiring {
		tombstone.Disk, tombstone.WasRetiring = node.Disk, true
	}
	b.putNode(tombstone)
	return b.checkHoldsNothing(node)
}

func (b *mapBuilder) checkHoldsNothing(node *Node) error {
	for partition := range b.PartitionsAndSlots() {
		if partition.IsHolder(node.ID) {
			return model.Errorf(model.CodeInvalidRequest,
				"data node %s still holds partition %d: retire it and wait until it is drained",
				node.Name, partition.ID)
		}
	}
	return nil
}
