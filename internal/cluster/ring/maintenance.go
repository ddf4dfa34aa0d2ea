package ring

import (
	"time"

	"photostore/internal/cluster/model"
)

const (
	// MaxMaintenance bounds a maintenance, so that a mistyped duration does not turn repair off.
	MaxMaintenance = 7 * 24 * time.Hour
	// minMaintenanceReplicaCount is the smallest N with which a stopped node leaves more than a last copy.
	minMaintenanceReplicaCount = 3
)

// Maintenance postpones the repair of nodes that are down until Duration after the change. Zero ends it.
type Maintenance struct {
	Nodes    []model.NodeID `cbor:"1,keyasint"`
	Duration time.Duration  `cbor:"2,keyasint,omitempty"`
}

// IsInMaintenance takes the cluster's time.
func (n *Node) IsInMaintenance(now time.Time) bool {
	return n.MaintenanceUntil != 0 && now.UnixMilli() < n.MaintenanceUntil
}

func (b *mapBuilder) setMaintenance(maintenance *Maintenance) error {
	switch {
	case maintenance.Duration < 0 || maintenance.Duration > MaxMaintenance:
		return model.Errorf(model.CodeInvalidArgument, "a maintenance of %s is outside the range 0s to %s",
			maintenance.Duration, MaxMaintenance)
	case b.GetReplicaCount() < minMaintenanceReplicaCount:
		return model.Errorf(model.CodeInvalidRequest,
			"with %d replicas a stopped node leaves a last copy, whose repair no maintenance delays",
			b.GetReplicaCount())
	}
	return b.visitNodes(maintenance.Nodes, func(node *Node) error {
		node = b.editNode(node)
		if node.MaintenanceUntil = 0; maintenance.Duration > 0 {
			node.MaintenanceUntil = b.environment.Time + maintenance.Duration.Milliseconds()
		}
		return nil
	})
}

// ShiftMaintenances returns the map in which every maintenance that is running at formerTime has the same remaining
// duration at newTime, and the others have ended. It returns m itself if there is none. Both are cluster times.
func (m *Map) ShiftMaintenances(formerTime, newTime int64) *Map {
	next := newMapBuilder(m, m.GetEpoch()+1)
	for node := range m.Nodes() {
		if until := node.MaintenanceUntil; until > formerTime {
			next.editNode(node).MaintenanceUntil = until - formerTime + newTime
		} else if until != 0 {
			next.editNode(node).MaintenanceUntil = 0
		}
	}
	if !next.isChanged {
		return m
	}
	return next.build()
}
