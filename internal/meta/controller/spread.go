package controller

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// describeSpread sets status.Spread, and each data node's assigned bytes and share. It requires a plan.
func (s *placementSummary) describeSpread(
	status *statusapi.Status, usage planner.Usage, balance, groupBalance planner.Balance,
) {
	assignedBytes, heldBytes := make([]int64, len(s.nodes)), make([]int64, len(s.nodes))
	for partition := range s.placementMap.PartitionsAndSlots() {
		size := s.getDigest(usage, partition.ID).Bytes
		for _, owner := range partition.Owners {
			assignedBytes[cmp.Or(owner.SubstituteFor, owner.Node)] += size
			heldBytes[owner.Node] += size
		}
		for _, id := range partition.FormerOwners {
			heldBytes[id] += size
		}
	}
	meanVnodeBytes := float64(balance.TotalBytes) / float64(s.placementMap.GetPartitionCount())
	spread, isEmpty := &status.Spread, balance.TotalBytes+groupBalance.TotalBytes == 0
	level := s.plan.FailureDomain
	spread.FailureDomain, spread.FailureDomainCount = level.String(), s.plan.FailureDomainCount
	spread.VerifiedDomainCount, spread.ExpectedDomainCount = s.lowest.DomainCounts[level], s.plan.MinDomainCounts[level]
	for index := range status.DataNodes {
		node := &status.DataNodes[index]
		shareBytes := s.plan.GetTarget(node.ID)*meanVnodeBytes + groupBalance.Nodes[node.ID].ShareBytes
		node.AssignedBytes, node.ShareBytes = assignedBytes[node.ID], int64(shareBytes)
		if node.TargetVnodes == 0 {
			continue
		}
		spread.MaxVnodeRatio = max(spread.MaxVnodeRatio, float64(node.VnodeCount)/node.TargetVnodes)
		spread.SurplusBytes += max(0, node.BlobBytes-heldBytes[node.ID])
		if isEmpty {
			continue
		}
		ratio := float64(node.AssignedBytes) / shareBytes
		if ratio > spread.MaxBytesRatio {
			spread.MaxBytesRatio, spread.FullestNode = ratio, node.Name
		}
		if spread.EmptiestNode == "" || ratio < spread.MinBytesRatio {
			spread.MinBytesRatio, spread.EmptiestNode = ratio, node.Name
		}
	}
	switch {
	case isEmpty || max(spread.MaxBytesRatio-1, 1-spread.MinBytesRatio) <= planner.MaxDeviation:
		spread.Correction = statusapi.CorrectionUnneeded
	case len(s.plannedCopies)+len(s.runningCopies) > 0:
		spread.Correction = statusapi.CorrectionMoving
	case !balance.HasEnoughBlobs && !groupBalance.HasEnoughBlobs:
		spread.Correction = statusapi.CorrectionImpossible
	case slices.ContainsFunc(planner.ListMembers(s.placementMap), cannotStore):
		spread.Correction = statusapi.CorrectionWaiting
	default:
		spread.Correction = statusapi.CorrectionSteering
	}
}
