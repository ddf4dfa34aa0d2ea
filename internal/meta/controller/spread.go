package controller

import (
	"cmp"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// describeSpread sets status.Spread, and each data node's assigned bytes and share. It requires a plan.
func (s *placementSummary) describeSpread(status *statusapi.Status, usage planner.Usage, balance planner.Balance) {
	assignedBytes := make([]int64, len(s.nodes))
	for partition := range s.placementMap.Partitions() {
		for _, owner := range partition.Owners {
			assignedBytes[cmp.Or(owner.SubstituteFor, owner.Node)] += usage.GetBytes(partition.ID)
		}
	}
	spread := &status.Spread
	spread.FailureDomain, spread.FailureDomainCount = s.plan.FailureDomain, s.plan.FailureDomainCount
	spread.VerifiedDomainCount, spread.ExpectedDomainCount = s.countDomainsPerPartition()
	for index := range status.DataNodes {
		node := &status.DataNodes[index]
		node.AssignedBytes, node.ShareBytes = assignedBytes[node.ID], int64(balance.Nodes[node.ID].ShareBytes)
		if node.TargetVnodes == 0 {
			continue
		}
		spread.MaxVnodeRatio = max(spread.MaxVnodeRatio, float64(node.VnodeCount)/node.TargetVnodes)
		spread.SurplusBytes += max(0, node.BlobBytes-node.AssignedBytes)
		if balance.TotalBytes == 0 {
			node.ShareBytes = 0
			continue
		}
		ratio := float64(max(1, node.AssignedBytes)) / balance.Nodes[node.ID].ShareBytes
		if ratio > spread.MaxBytesRatio {
			spread.MaxBytesRatio, spread.FullestNode = ratio, node.Name
		}
		if spread.EmptiestNode == "" || ratio < spread.MinBytesRatio {
			spread.MinBytesRatio, spread.EmptiestNode = ratio, node.Name
		}
	}
	switch {
	case balance.TotalBytes == 0 || max(spread.MaxBytesRatio-1, 1-spread.MinBytesRatio) <= planner.MaxDeviation:
		spread.Correction = statusapi.CorrectionUnneeded
	case len(s.plannedCopies)+len(s.runningCopies) > 0:
		spread.Correction = statusapi.CorrectionMoving
	case balance.HasEnoughBlobs:
		spread.Correction = statusapi.CorrectionSteering
	default:
		spread.Correction = statusapi.CorrectionImpossible
	}
}

// countDomainsPerPartition returns the fewest units of the plan's FailureDomain in which a partition
// has verified copies, and the number that the plan gives it.
func (s *placementSummary) countDomainsPerPartition() (verifiedCount, expectedCount int) {
	switch s.plan.FailureDomain {
	case "rack":
		return s.lowest.RackCount, s.plan.MinRackCount
	case "host":
		return s.lowest.HostCount, s.plan.MinHostCount
	}
	return s.lowest.CopyCount, s.placementMap.GetReplicaCount()
}
