package ring

import (
	"sync"

	"photostore/internal/cluster/model"
)

// Zones take effect at once for the whole cluster, when the last data node gets one. Placement by the zones of only
// some nodes would send a copy of everything to the first of them. Three rules keep the labels from changing the
// placement before that moment, and zones from ending by mistake after it:
//
//   - A node that gets its first zone is placed by its former rack label until zones are in effect.
//   - A node that restarts without a zone keeps the one that it has.
//   - A node that joins without a zone while zones are in effect is no member until it has one.

// UsesZones reports whether zones are in effect: at least N nodes have a zone, and none delays them.
func (m *Map) UsesZones() bool {
	zonedCount := 0
	for node := range m.Nodes() {
		if node.DelaysZones() {
			return false
		}
		if node.Zone != "" {
			zonedCount++
		}
	}
	return zonedCount >= m.GetReplicaCount()
}

// DelaysZones reports whether the node has no zone, and may hold vnodes now or after its return.
func (n *Node) DelaysZones() bool { return n.Zone == "" && !n.NeedsZone && !n.IsRemoved() }

// LacksGatedFields reports whether the record of a running process has yet to store the zone, the flash cache or the
// boot ID that the process states, because it registered under an earlier format.
func (n *Node) LacksGatedFields(registration *Registration, format model.Format) bool {
	lacksZone := registration.Zone != "" && registration.Zone != n.Zone
	lacksOthers := registration.HasFlash != n.HasFlash || registration.BootID != n.BootID
	return (lacksZone && format >= model.Format5) || (lacksOthers && format >= model.Format6)
}

func (n *Node) getRackInEffect(usesZones bool) string {
	if !usesZones && n.RackBeforeZones != nil {
		return *n.RackBeforeZones
	}
	return n.Rack
}

// setGatedFields gives a node that editNode returned the flash cache, the boot ID and the zone of its registration.
// The caller replaces Rack afterwards.
func (b *mapBuilder) setGatedFields(node *Node, registration *Registration) {
	hasZone := registration.Zone != "" && b.environment.Format >= model.Format5
	if hasZone || b.environment.Format >= model.Format6 {
		node.HasFlash = registration.HasFlash
	}
	if b.environment.Format >= model.Format6 {
		node.BootID = registration.BootID
	}
	if !hasZone {
		return
	}
	if node.Zone == "" && node.Incarnation > 0 {
		node.RackBeforeZones = new(node.Rack)
	}
	node.Zone, node.NeedsZone = registration.Zone, false
}

// requireZone sets NeedsZone for a node that editNode returned, and that joins or returns to the members.
func (b *mapBuilder) requireZone(node *Node) { node.NeedsZone = node.Zone == "" && b.base.UsesZones() }

// LocalZone is the zone of this process. Nil stands for a process without one. It is safe for concurrent use.
type LocalZone struct {
	foldedLabel string
	// isLocalByLabel saves FoldLabel on the path of each read.
	isLocalByLabel sync.Map
}

// NewLocalZone returns nil for an empty label.
func NewLocalZone(label string) *LocalZone {
	if label == "" {
		return nil
	}
	return &LocalZone{foldedLabel: FoldLabel(label)}
}

// IsLocal reports whether the node is known to be in this zone.
func (z *LocalZone) IsLocal(node *Node) bool {
	if z == nil || node.Zone == "" {
		return false
	}
	isLocal, exists := z.isLocalByLabel.Load(node.Zone)
	if !exists {
		isLocal = FoldLabel(node.Zone) == z.foldedLabel
		z.isLocalByLabel.Store(node.Zone, isLocal)
	}
	return isLocal.(bool)
}

// IsRemote reports whether the node is known to be in another zone.
func (z *LocalZone) IsRemote(node *Node) bool { return z != nil && node.Zone != "" && !z.IsLocal(node) }
