package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// AssessStop reports whether the data nodes may be stopped together.
//
// The map shows a node as up for some seconds after it has stopped, which is just when a rolling
// restart asks about the next host. So only nodes that send a heartbeat after this call count as up.
func (r *Runner) AssessStop(ctx context.Context, ids []model.NodeID) (*statusapi.StopAssessment, error) {
	start := r.controller.detector.buildFleetReport(r.cluster.GetView().Map)
	deadline := time.Now().Add(2 * start.interval)
	for {
		if err := wait.Sleep(ctx, StepInterval); err != nil {
			return nil, err
		}
		view := r.getView()
		fleet := r.controller.detector.buildFleetReport(view.Map)
		var silentIDs []model.NodeID
		for node := range view.Map.Nodes() {
			seen := fleet.observations[node.ID]
			hasReported := seen.sequence > start.heartbeatCount && seen.report.DiskError == ""
			if !node.Health.IsDown && !hasReported {
				silentIDs = append(silentIDs, node.ID)
			}
		}
		if len(silentIDs) == 0 || time.Now().After(deadline) {
			assessment := assessStop(view, fleet, ids, silentIDs)
			assessment.RepairDelaySeconds = findFirstRepair(time.Now(), view, ids).Round(time.Second).Seconds()
			return assessment, nil
		}
	}
}

// findFirstRepair returns the time until the first of the nodes is dead, if they stop now.
func findFirstRepair(now time.Time, view View, ids []model.NodeID) time.Duration {
	var delays []time.Duration
	for node := range view.Map.Nodes() {
		if slices.Contains(ids, node.ID) && !node.IsRemoved() && !node.Health.IsDead {
			delays = append(delays,
				computeTimeUntilRepair(node, now.Add(view.ClusterTimeOffset), view.Settings.RepairDelay))
		}
	}
	if len(delays) == 0 {
		return view.Settings.RepairDelay
	}
	return slices.Min(delays)
}

// assessStop allows the stop if every partition that the nodes hold has N verified copies now, if
// every partition keeps one without them, and if N other nodes and a quorum of the log nodes can take writes.
// The nodes in silentIDs count as down.
// A node that is down is no exception, because one with a failed disk still serves reads.
func assessStop(view View, fleet fleetReport, ids, silentIDs []model.NodeID) *statusapi.StopAssessment {
	placementMap, replicaCount := view.Map, view.Map.GetReplicaCount()
	absentIDs := slices.Concat(ids, silentIDs)
	assessment := &statusapi.StopAssessment{RemainingCopies: replicaCount}
	degradedCount, unavailableCount := 0, 0
	for partition := range placementMap.Partitions() {
		copyCount := placementMap.MeasureRedundancy(partition, silentIDs...).CopyCount
		if copyCount == 0 {
			unavailableCount++
		}
		if copyCount < replicaCount && slices.ContainsFunc(ids, partition.IsHolder) {
			degradedCount++
		}
		remainingCount := placementMap.MeasureRedundancy(partition, absentIDs...).CopyCount
		assessment.RemainingCopies = min(assessment.RemainingCopies, remainingCount)
	}
	writableCount := 0
	for node := range placementMap.Nodes() {
		if node.CanStore() && node.State != ring.NodeRetired && !slices.Contains(absentIDs, node.ID) {
			writableCount++
		}
	}
	switch {
	case degradedCount > 0:
		assessment.Reason = fmt.Sprintf("%d of their partitions have fewer than %d verified copies",
			degradedCount, replicaCount)
	case unavailableCount > 0:
		assessment.Reason = fmt.Sprintf("%d partitions have no verified copy, and any disk may hold their blobs",
			unavailableCount)
	case assessment.RemainingCopies == 0:
		assessment.Reason = "they hold every copy of some partitions; stop fewer nodes at a time"
	case writableCount < replicaCount:
		assessment.Reason = fmt.Sprintf("only %d other data nodes can store blobs, and a write needs %d",
			writableCount, replicaCount)
	default:
		assessment.Reason = cmp.Or(explainGroupOutage(view, ids, silentIDs),
			explainLogOutage(view, fleet, absentIDs))
	}
	assessment.IsSafe = assessment.Reason == ""
	return assessment
}

// explainGroupOutage returns why the stripes do not allow the nodes in ids to be stopped, or "". The nodes in silentIDs
// count as down.
func explainGroupOutage(view View, ids, silentIDs []model.NodeID) string {
	placementMap, absentIDs := view.Map, slices.Concat(ids, silentIDs)
	vacated := listVacatedGroups(placementMap, view.readGroupUsage())
	for group := range placementMap.Groups() {
		if _, isVacated := slices.BinarySearch(vacated, group.ID); isVacated ||
			!slices.ContainsFunc(group.ListHolders(), func(id model.NodeID) bool { return slices.Contains(ids, id) }) {
			continue
		}
		if placementMap.MeasureGroupRedundancy(group, silentIDs...).SpareCount < int(group.Code.ParityCount) {
			return "some of their stripes lack a verified fragment"
		}
		if placementMap.MeasureGroupRedundancy(group, absentIDs...).SpareCount < 0 {
			return "they hold too many fragments of some stripes; stop fewer nodes at a time"
		}
	}
	return ""
}
