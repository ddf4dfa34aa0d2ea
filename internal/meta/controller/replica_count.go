package controller

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// isAwaitingReplicaCount reports whether the partition lacks copies for an increase of the replica count, or has an
// owner too many after a decrease, or a former one that waits for the verification of the others.
func isAwaitingReplicaCount(placementMap *ring.Map, partition *ring.Partition) bool {
	target := placementMap.GetTargetReplicaCount()
	return len(partition.Owners) > target || partition.Verification != nil ||
		(target > placementMap.GetReplicaCount() && !placementMap.HasTargetCopies(partition))
}

// describeReplicaChange returns nil unless a change of the replica count is unfinished.
func (s *placementSummary) describeReplicaChange() *statusapi.ReplicaChange {
	target := s.placementMap.GetTargetReplicaCount()
	if s.awaitingReplicaCount == 0 && target == s.placementMap.GetReplicaCount() {
		return nil
	}
	return &statusapi.ReplicaChange{TargetCount: target, RemainingPartitions: s.awaitingReplicaCount}
}

// planReplicaIncrease returns the change that raises N, or nil. The recovery log must have reached the new count too:
// its quorum has grown, and the frames that a smaller quorum stored are in segments, which are blobs.
func (s *placementSummary) planReplicaIncrease(log *LogView) *ring.Change {
	target := s.placementMap.GetTargetReplicaCount()
	if target == s.placementMap.GetReplicaCount() || s.awaitingReplicaCount > 0 {
		return nil
	}
	if log != nil && (len(log.Current.Nodes) < target || log.getCoveredIndex() < log.ChangedAt ||
		log.Current.QuorumSize < recoverylog.NewNodeSet(log.Current.Nodes, target).QuorumSize) {
		return nil
	}
	return &ring.Change{FinishReplicaIncrease: target}
}

// explainReplicaShortage returns why the hosts or the disks do not suffice for the replica count of the summary's
// map, or "".
func (s *placementSummary) explainReplicaShortage(fleet fleetReport, usage planner.Usage) string {
	placementMap, budget := s.placementMap, newSpaceBudget(s, fleet, usage)
	target, members := placementMap.GetTargetReplicaCount(), planner.ListMembers(placementMap)
	hosts := map[ring.DomainID]bool{}
	for _, node := range members {
		hosts[placementMap.GetDomainPath(node.ID)[ring.LevelHost]] = true
	}
	if len(hosts) > 1 && len(hosts) < target {
		return fmt.Sprintf("the data nodes are on %d hosts, so one failed host would take several of the %d replicas",
			len(hosts), target)
	}
	for _, node := range members {
		report, disk := fleet.observations[node.ID].report, budget.disks[node.ID]
		if report.CapacityBytes == 0 {
			return fmt.Sprintf("%s has not reported its free space to the leader", node.Name)
		}
		if spareBytes := max(0, disk.getSpareBytes(minNodeFreeFraction)); disk.plannedBytes > spareBytes {
			return fmt.Sprintf("with %d replicas %s would receive %s, and it has room for %s",
				target, node.Name, humanize.IBytes(uint64(disk.plannedBytes)), humanize.IBytes(uint64(spareBytes)))
		}
	}
	return ""
}
