package controller

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// describeSpread sets status.Spread, and each data node's assigned bytes and share. It requires a plan.
func (s *placementSummary) describeSpread(status *statusapi.Status, usage planner.Usage, balance planner.Balance) {
	assignedBytes, heldBytes := make([]int64, len(s.nodes)), make([]int64, len(s.nodes))
	for partition := range s.placementMap.Partitions() {
		size := usage.GetBytes(partition.ID)
		for _, owner := range partition.Owners {
			assignedBytes[cmp.Or(owner.SubstituteFor, owner.Node)] += size
			heldBytes[owner.Node] += size
		}
		for _, id := range partition.FormerOwners {
			heldBytes[id] += size
		}
	}
	meanVnodeBytes := float64(balance.TotalBytes) / float64(s.placementMap.GetPartitionCount())
	spread := &status.Spread
	level := s.plan.FailureDomain
	spread.FailureDomain, spread.FailureDomainCount = level.String(), s.plan.FailureDomainCount
	spread.VerifiedDomainCount, spread.ExpectedDomainCount = s.lowest.DomainCounts[level], s.plan.MinDomainCounts[level]
	for index := range status.DataNodes {
		node := &status.DataNodes[index]
		node.AssignedBytes, node.ShareBytes = assignedBytes[node.ID], int64(node.TargetVnodes*meanVnodeBytes)
		if node.TargetVnodes == 0 {
			continue
		}
		spread.MaxVnodeRatio = max(spread.MaxVnodeRatio, float64(node.VnodeCount)/node.TargetVnodes)
		spread.SurplusBytes += max(0, node.BlobBytes-heldBytes[node.ID])
		if balance.TotalBytes == 0 {
			continue
		}
		ratio := float64(node.AssignedBytes) / (node.TargetVnodes * meanVnodeBytes)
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
	case !balance.HasEnoughBlobs:
		spread.Correction = statusapi.CorrectionImpossible
	case slices.ContainsFunc(planner.ListMembers(s.placementMap), cannotStore):
		spread.Correction = statusapi.CorrectionWaiting
	default:
		spread.Correction = statusapi.CorrectionSteering
	}
}
