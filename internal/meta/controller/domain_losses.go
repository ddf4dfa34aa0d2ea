package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// assessDataLosses says for the host, and for each wider level that has labels, whether the data nodes outside any
// one domain hold every object and can take writes.
func (s *placementSummary) assessDataLosses(log *LogView, fleet fleetReport) (losses []statusapi.DomainLoss) {
	replicaCount := s.placementMap.GetReplicaCount()
	for level := range ring.LevelNode {
		isLabelled, writableCount, largestCount := level == ring.LevelHost, 0, 0
		writableCounts := map[ring.DomainID]int{}
		for node := range s.placementMap.Nodes() {
			isLabelled = isLabelled || (node.GetLabels().Get(level) != "" && !node.IsRemoved())
			if node.CanStore() && !node.IsRemoved() {
				domain := s.placementMap.GetDomainPath(node.ID)[level]
				writableCounts[domain]++
				writableCount, largestCount = writableCount+1, max(largestCount, writableCounts[domain])
			}
		}
		loss := statusapi.DomainLoss{Domain: level.String()}
		switch {
		case !isLabelled:
			continue
		case level == ring.LevelZone && !s.placementMap.UsesZones():
			loss.Reason = "some data nodes have no zone"
		case s.lowest.DomainCounts[level] < 2:
			loss.Reason = fmt.Sprintf("some objects have no verified copy in a second %s", level)
		case s.groups.counts != nil && s.groups.lowest.ToleratedCounts[level] == 0:
			loss.Reason = fmt.Sprintf("some stripes have too few verified fragments outside one %s", level)
		case writableCount-largestCount < replicaCount:
			loss.Reason = fmt.Sprintf("fewer than %d data nodes would remain for writes", replicaCount)
		case log != nil && !keepsLogQuorum(s.placementMap, log.Current, fleet, level):
			loss.Reason = "the remaining log nodes would have no write quorum"
		}
		loss.IsTolerated = loss.Reason == ""
		losses = append(losses, loss)
	}
	return losses
}

// keepsLogQuorum reports whether the recovery log can store a frame without any one domain of the level.
func keepsLogQuorum(placementMap *ring.Map, set recoverylog.NodeSet, fleet fleetReport, level ring.Level) bool {
	idsByDomain := map[ring.DomainID][]model.NodeID{}
	for _, member := range set.Nodes {
		if node := placementMap.FindNodeByDisk(member.Disk); node != nil {
			domain := placementMap.GetDomainPath(node.ID)[level]
			idsByDomain[domain] = append(idsByDomain[domain], node.ID)
		}
	}
	for _, ids := range idsByDomain {
		if !set.IsWriteQuorum(fleet.selectWorkingLogNodes(placementMap, ids)) {
			return false
		}
	}
	return true
}

// addProcessLosses completes status.DomainLosses with the metadata nodes and the gateways.
func addProcessLosses(status *statusapi.Status) {
	voters, liveVoters := listVoters(status)
	labels := listLabels(listMembers(status))
	for _, voter := range voters {
		labels = append(labels, voter.Labels)
	}
	for level := range ring.LevelNode {
		index := slices.IndexFunc(status.DomainLosses,
			func(loss statusapi.DomainLoss) bool { return loss.Domain == level.String() && loss.IsTolerated })
		if index < 0 {
			continue
		}
		loss := &status.DomainLosses[index]
		names := findLargestGroup(liveVoters, level)
		if machines := listSplitMachines(listMembers(status)); len(machines) > 0 {
			loss.Reason = fmt.Sprintf("the data nodes at %s state different hosts", formatNames(machines))
		} else if len(names) > countSpareVoters(len(liveVoters), len(voters)) {
			loss.Reason = fmt.Sprintf("without %s the metadata nodes have no majority", formatNames(names))
		} else if hosts := listSplitHosts(labels, level); len(hosts) > 0 {
			loss.Reason = fmt.Sprintf("the nodes on %s state different %ss", formatNames(hosts), level)
		} else if level == ring.LevelZone && countGatewayZones(status.Gateways) < 2 {
			loss.Reason = "no two gateways that are up state different zones"
		}
		loss.IsTolerated = loss.Reason == ""
	}
}

// listVoters returns the members that vote, and those of them that are not faulty. One without a zone or rack gets
// those of a data node on its host.
func listVoters(status *statusapi.Status) (voters, liveVoters []statusapi.MetaNodeStatus) {
	for _, member := range status.MetaNodes {
		if member.Role == "learner" {
			continue
		}
		index := slices.IndexFunc(status.DataNodes,
			func(node statusapi.DataNodeStatus) bool { return node.Host != "" && node.Host == member.Host })
		if index >= 0 {
			member.Zone = cmp.Or(member.Zone, status.DataNodes[index].Zone)
			member.Rack = cmp.Or(member.Rack, status.DataNodes[index].Rack)
		}
		voters = append(voters, member)
	}
	return voters, slices.DeleteFunc(slices.Clone(voters), statusapi.MetaNodeStatus.IsFaulty)
}

// countSpareVoters returns the number of live voters beyond a majority, which is negative if there is none.
func countSpareVoters(liveCount, voterCount int) int { return liveCount - voterCount/2 - 1 }

// findLargestGroup returns the names of the most members that one domain of the level may contain.
func findLargestGroup(members []statusapi.MetaNodeStatus, level ring.Level) (largest []string) {
	for _, member := range members {
		var names []string
		for _, other := range members {
			if member.MayShareDomain(other.Labels, level) {
				names = append(names, other.Name)
			}
		}
		if len(names) > len(largest) {
			largest = names
		}
	}
	return largest
}

// listSplitHosts returns the hosts whose labels put one machine into several domains of the level. One of the labels
// is wrong, so the domains' real contents are unknown. A cluster on a single host may use racks and zones as it likes.
func listSplitHosts(all []ring.Labels, level ring.Level) []string {
	labelsByHost, splitHosts := map[string][]ring.Labels{}, map[string]string{}
	for _, labels := range all {
		host := ring.FoldLabel(labels.Host)
		if host == "" || slices.Contains(labelsByHost[host], labels) {
			continue
		}
		if slices.ContainsFunc(labelsByHost[host],
			func(other ring.Labels) bool { return !labels.MayShareDomain(other, level) }) {
			splitHosts[host] = labels.Host
		}
		labelsByHost[host] = append(labelsByHost[host], labels)
	}
	if len(labelsByHost) == 1 {
		return nil
	}
	return slices.Sorted(maps.Values(splitHosts))
}

// countGatewayZones leaves out a gateway without a zone, which may be in any.
func countGatewayZones(gateways []statusapi.GatewayStatus) int {
	zones := map[string]bool{}
	for _, gateway := range gateways {
		if gateway.IsUp && gateway.Zone != "" {
			zones[ring.FoldLabel(gateway.Zone)] = true
		}
	}
	return len(zones)
}
