package controller

import (
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/lognodes"
)

// describeLogNodes returns nil if the cluster has no recovery log. The caller holds the mutex.
func (c *Controller) describeLogNodes(view View, fleet fleetReport) *statusapi.LogNodes {
	if view.Log == nil {
		return nil
	}
	isWorking := fleet.selectWorkingLogNodes(view.Map, nil)
	set := view.Log.findDecisiveSet(isWorking)
	_, isChangeDue := c.chooseLogNodes(view, fleet)
	described := &statusapi.LogNodes{
		Nodes: []statusapi.LogNode{}, QuorumSize: set.QuorumSize, FailureDomain: set.DomainLevel, IsWide: set.IsWide,
		IsChanging:       isChangeDue || view.Log.StoredIndex < view.Log.ChangedAt,
		NeedsFormerNodes: view.Log.FormerChangedAt != 0 && view.Log.getCoveredIndex() < view.Log.ChangedAt,
	}
	forWrites, forColdStart := lognodes.CountToleratedFailures(set, isWorking)
	described.WriteFailuresTolerated, described.RestartFailuresTolerated = forWrites, forColdStart
	forWrites, forColdStart = lognodes.CountToleratedFailures(set, func(recoverylog.Node) bool { return true })
	described.ExpectedFailuresTolerated = min(forWrites, forColdStart)
	for _, member := range set.Nodes {
		entry := statusapi.LogNode{Name: member.Name, IsUp: isWorking(member)}
		if node := view.Map.FindNodeByDisk(member.Disk); node != nil {
			tail := fleet.observations[node.ID].report.Tail
			entry.HasLogDirectory = tail != nil && tail.HasLogDirectory
		}
		described.Nodes = append(described.Nodes, entry)
	}
	slices.SortFunc(described.Nodes, func(a, b statusapi.LogNode) int { return strings.Compare(a.Name, b.Name) })
	return described
}

// findDecisiveSet returns the present set, unless the log cannot reach it because an earlier one has no write quorum.
func (v *LogView) findDecisiveSet(isWorking func(recoverylog.Node) bool) recoverylog.NodeSet {
	for _, change := range v.ListChangesFrom(v.StoredIndex) {
		if len(change.Nodes.Nodes) > 0 && !v.IsAbandoned(change.Index) && !change.Nodes.IsWriteQuorum(isWorking) {
			return change.Nodes
		}
	}
	return v.Current
}

// lacksLogQuorum reports whether the log nodes can acknowledge no change.
func lacksLogQuorum(status *statusapi.Status) bool {
	log := status.LogNodes
	return log != nil && len(log.Nodes) > 0 && log.WriteFailuresTolerated < 0
}

func adviseOnLogNodes(status *statusapi.Status) (all []statusapi.Advice) {
	for _, node := range status.DataNodes {
		if node.Tail != nil && node.Tail.Error != "" {
			all = append(all, statusapi.Advice{
				Problem: node.Name + ": " + node.Tail.Error,
				Remedy:  "remove the cause and restart the node",
			})
		} else if node.Tail != nil && node.Tail.LogDirectoryError != "" {
			all = append(all, statusapi.Advice{
				Problem: node.Name + ": the recovery log has moved to the data disk: " + node.Tail.LogDirectoryError,
				Remedy:  "repair or replace the SSD of --log-dir, and restart the node",
			})
		}
	}
	if !status.LogNodes.IsDegraded() {
		return all
	}
	var downNames []string
	for _, node := range status.LogNodes.Nodes {
		if !node.IsUp {
			downNames = append(downNames, node.Name)
		}
	}
	log := status.LogNodes
	consequence := fmt.Sprintf("the recovery log tolerates %d more failures instead of %d",
		min(log.WriteFailuresTolerated, log.RestartFailuresTolerated), log.ExpectedFailuresTolerated)
	remedy, command := "start them again", ""
	switch {
	case lacksLogQuorum(status):
		consequence = "no change can be acknowledged"
		remedy, command = "start them again, or continue without them", "photostore member confirm"
	case log.RestartFailuresTolerated < 0:
		consequence = "after a restart of most metadata nodes, the cluster would wait for these nodes"
	}
	return append(all, statusapi.Advice{
		Problem: fmt.Sprintf("%s: log node down, so %s", formatNames(downNames), consequence),
		Remedy:  remedy, Command: command,
	})
}

// explainLogOutage returns why no change could be acknowledged without the nodes in absentIDs, or "".
func explainLogOutage(view View, fleet fleetReport, absentIDs []model.NodeID) string {
	if view.Log == nil || view.Log.ChangedAt == 0 ||
		view.Log.Current.IsWriteQuorum(fleet.selectWorkingLogNodes(view.Map, absentIDs)) {
		return ""
	}
	return "the other log nodes are too few, or in too few failure domains, to acknowledge a change"
}
