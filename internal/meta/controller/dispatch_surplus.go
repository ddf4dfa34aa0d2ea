package controller

import (
	"slices"

	"photostore/internal/cluster/ring"
)

// replaceStoppedClaims returns the claims of a partition with surplus owners, with each node that is down replaced by a
// live, confirmed owner that would leave. The plan gives a member its share also while it is down.
//
// It returns nil if a node that is down would stay and such an owner would leave, because the exchange would cost a
// failure domain. The partition then keeps all its owners until that node is back or dead.
func (d *dispatcher) replaceStoppedClaims(partition *ring.Partition, planned []ring.Claim) []ring.Claim {
	claims, overlapLimit := slices.Clone(planned), d.countOverlaps(planned)
	for position, claim := range planned {
		if !d.placementMap.GetNode(claim.Node).Health.IsDown {
			continue
		}
		leaving := slices.DeleteFunc(slices.Clone(partition.Owners), func(owner ring.Owner) bool {
			node := d.placementMap.GetNode(owner.Node)
			return node.Health.IsDown || !node.IsMember() || !d.placementMap.IsConfirmed(owner) ||
				slices.Contains(claims, ring.Claim{Node: owner.Node})
		})
		// The first candidate varies, so that the nodes share the stopped one's load.
		for attempt := range leaving {
			claims[position].Node = leaving[(int(partition.ID)+attempt)%len(leaving)].Node
			if d.countOverlaps(claims) <= overlapLimit {
				break
			} else if attempt == len(leaving)-1 {
				return nil
			}
		}
	}
	return claims
}
