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
