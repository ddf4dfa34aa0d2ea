package controller

import (
	"cmp"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

const (
	collectionOffObstacle = "collection is off"
	// With these two, the node may have erased itself without this leader's knowledge.
	downObstacle       = "the node is down"
	unreportedObstacle = "the node has not reported it"
)

// describeErasure completes the status of a retired node. Only the node's own report shows an erasure.
func describeErasure(
	described *statusapi.DataNodeStatus, node *ring.Node, report *wire.NodeReport, isCollectionEnabled bool,
) {
	switch {
	case node.State != ring.NodeRetired:
	case report.IsErased:
		described.IsErased = true
	case !node.Health.IsDown && (report.NeedsErasure || !described.IsUsageKnown):
		described.IsErasing = true
	case node.Health.IsDown:
		described.ErasureObstacle = cmp.Or(report.DiskError, downObstacle)
	case !isCollectionEnabled:
		described.ErasureObstacle = collectionOffObstacle
	default:
		described.ErasureObstacle = cmp.Or(report.ErasureObstacle, unreportedObstacle)
	}
}

// DescribeRetiredNode returns the verdict on a retired node that is not erasing, and what to do with its devices.
func DescribeRetiredNode(node statusapi.DataNodeStatus) (verdict, remedy string) {
	verdict = "retired and safe to switch off"
	if node.IsErased {
		return verdict + "; its blobs and data keys are erased", ""
	}
	remedy = "wipe or destroy its disk and SSD before they leave your control"
	obstacle := cmp.Or(node.ErasureObstacle, unreportedObstacle)
	switch obstacle {
	case downObstacle, unreportedObstacle:
		return verdict + ", but not known to be erased (" + obstacle + ")", remedy
	case collectionOffObstacle:
		remedy = "keep its disk while restore --until may need it; it erases itself once collection is on"
	}
	return verdict + ", but not erased (" + obstacle + ")", remedy
}
