package lognodes

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
)

// nodesPerExtraFailure tolerates one more silent node for each so many nodes, as a wide set of log nodes does.
const nodesPerExtraFailure = 9

// IsSilenceTolerated reports whether a restore proceeds without the nodes of placementMap that isSilent selects: fewer
// than the replica count, or one of minDomainCount or more failure domains and a ninth of the nodes, unless they are
// the majority of a zone that must serve alone. If it is false for some nodes, it is false for every superset of them.
func IsSilenceTolerated(placementMap *ring.Map, isSilent func(model.DiskID) bool) bool {
	return isWithinFailureBudget(placementMap, isSilent) && !isMajorityOfSingleRackZone(placementMap, isSilent)
}

// IsSilenceToleratedByColdStart is IsSilenceTolerated for a cold start, which has heard a seal quorum of set.
func IsSilenceToleratedByColdStart(
	placementMap *ring.Map, set recoverylog.NodeSet, isSilent func(model.DiskID) bool,
) bool {
	return !IsNoticeQuorum(placementMap, set, isSilent) && !isMajorityOfSingleRackZone(placementMap, isSilent)
}

// isMajorityOfSingleRackZone reports whether isSelected selects most of the nodes that are up in one of two zones, and
// at least the replica count, and whether those that are up share one of minDomainCount or more racks.
//
// The log may have moved to that zone. Its nodes would pass as a tolerated rack as soon as one of them has answered,
// although that one's disk may have been rolled back.
func isMajorityOfSingleRackZone(placementMap *ring.Map, isSelected func(model.DiskID) bool) bool {
	upNodes, racks := map[ring.DomainID][]*ring.Node{}, map[ring.DomainID]bool{}
	for node := range placementMap.Nodes() {
		if node.IsRemoved() {
			continue
		}
		path := placementMap.GetDomainPath(node.ID)
		nodes := upNodes[path[ring.LevelZone]]
		if !node.Health.IsDown {
			nodes = append(nodes, node)
		}
		upNodes[path[ring.LevelZone]], racks[path[ring.LevelRack]] = nodes, true
	}
	if _, hasUnknownZone := upNodes[ring.UnknownZone]; hasUnknownZone || len(upNodes) != 2 ||
		len(racks) < minDomainCount {
		return false
	}
	for _, nodes := range upNodes {
		selectedCount, zoneRacks := 0, map[ring.DomainID]bool{}
		for _, node := range nodes {
			selectedCount += encodeFlag(isSelected(node.Disk))
			zoneRacks[placementMap.GetDomainPath(node.ID)[ring.LevelRack]] = true
		}
		if len(zoneRacks) == 1 && selectedCount >= max(placementMap.GetReplicaCount(), len(nodes)/2+1) {
			return true
		}
	}
	return false
}

// isWithinFailureBudget is IsSilenceTolerated if no disk has been rolled back.
func isWithinFailureBudget(placementMap *ring.Map, isSilent func(model.DiskID) bool) bool {
	nodes := slices.DeleteFunc(slices.Collect(placementMap.Nodes()), (*ring.Node).IsRemoved)
	silent := slices.DeleteFunc(slices.Clone(nodes), func(node *ring.Node) bool { return !isSilent(node.Disk) })
	if len(silent) < placementMap.GetReplicaCount() {
		return true
	} else if coversOneOfTwoZones(placementMap, isSilent) {
		return false
	}
	for level := range ring.LevelCount {
		silentCounts, largestCount := map[ring.DomainID]int{}, 0
		for _, node := range nodes {
			domain := placementMap.GetDomainPath(node.ID)[level]
			count := silentCounts[domain]
			if isSilent(node.Disk) {
				count++
			}
			silentCounts[domain], largestCount = count, max(largestCount, count)
		}
		if len(silentCounts) >= minDomainCount && len(silent)-largestCount <= len(nodes)/nodesPerExtraFailure {
			return true
		}
	}
	return false
}

// coversOneOfTwoZones reports whether the cluster has two zones, and isSelected selects all nodes that are up in one
// of them, which are at least the replica count. Such a zone must serve alone, even if it is a single rack.
func coversOneOfTwoZones(placementMap *ring.Map, isSelected func(model.DiskID) bool) bool {
	selectedCounts, hasOthers := map[ring.DomainID]int{}, map[ring.DomainID]bool{}
	for node := range placementMap.Nodes() {
		if node.IsRemoved() {
			continue
		}
		zone, isUp := placementMap.GetDomainPath(node.ID)[ring.LevelZone], !node.Health.IsDown
		selectedCounts[zone] += encodeFlag(isUp && isSelected(node.Disk))
		hasOthers[zone] = hasOthers[zone] || (isUp && !isSelected(node.Disk))
	}
	if _, hasUnknownZone := selectedCounts[ring.UnknownZone]; hasUnknownZone || len(selectedCounts) != 2 {
		return false
	}
	for zone, count := range selectedCounts {
		if count >= placementMap.GetReplicaCount() && !hasOthers[zone] {
			return true
		}
	}
	return false
}

// IsNoticeQuorum reports whether the log may leave set without a write quorum once the nodes that isSelected selects
// know of that. No restore and no cold start that has placementMap and set proceeds while all of them are silent.
//
// Only the nodes that are up count, so a cold start waits for none that failed earlier. Among the members of set alone,
// its quorums have already decided whose silence a cold start tolerates.
func IsNoticeQuorum(placementMap *ring.Map, set recoverylog.NodeSet, isSelected func(model.DiskID) bool) bool {
	counted := map[model.DiskID]bool{}
	for node := range placementMap.Nodes() {
		if !node.IsRemoved() && !node.Health.IsDown && isSelected(node.Disk) {
			counted[node.Disk] = true
		}
	}
	isCounted, memberCount := func(disk model.DiskID) bool { return counted[disk] }, 0
	for _, member := range set.Nodes {
		memberCount += encodeFlag(counted[member.Disk])
	}
	return coversOneOfTwoZones(placementMap, isCounted) ||
		(len(counted) > memberCount && !isWithinFailureBudget(placementMap, isCounted))
}
