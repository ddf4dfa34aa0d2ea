package ring

import "photostore/internal/cluster/model"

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

func (n *Node) getRackInEffect(usesZones bool) string {
	if !usesZones && n.RackBeforeZones != nil {
		return *n.RackBeforeZones
	}
	return n.Rack
}

// setZone gives a node that editNode returned the zone of its registration. The caller replaces Rack afterwards.
func (b *mapBuilder) setZone(node *Node, zone string) {
	if zone == "" || b.environment.Format < model.Format5 {
		return
	}
	if node.Zone == "" && node.Incarnation > 0 {
		node.RackBeforeZones = new(node.Rack)
	}
	node.Zone, node.NeedsZone = zone, false
}

// requireZone sets NeedsZone for a node that editNode returned, and that joins or returns to the members.
func (b *mapBuilder) requireZone(node *Node) { node.NeedsZone = node.Zone == "" && b.base.UsesZones() }
