package controller

import (
	"math"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
)

// maxListedPartitions bounds statusapi.PartitionCounts.Unavailable.
const maxListedPartitions = 100

// BuildStatus reports on the map and the data nodes. The caller adds the leader's name, the
// metadata nodes and the gateways, and then calls Summarize.
func (c *Controller) BuildStatus(now time.Time, view View) *statusapi.Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshSummary(now, view)
	s, settings := c.summary, view.Settings
	fleet := c.detector.buildFleetReport(s.placementMap)
	listedPartitions := s.unavailable[:min(len(s.unavailable), maxListedPartitions)]
	status := &statusapi.Status{
		Epoch:        s.placementMap.GetEpoch(),
		IsSettled:    s.isSettled() && fleet.isCurrent,
		CopiedBytes:  fleet.copiedBytes,
		IsLeaderNew:  fleet.leadershipTime < wire.GatewayTimeout,
		ReplicaCount: s.placementMap.GetReplicaCount(),
		Partitions: statusapi.PartitionCounts{
			Total: s.placementMap.GetPartitionCount(), Writable: s.writableCount, ByCopyCount: s.byCopyCount,
			UnderSpread: s.underSpreadCount, Unavailable: append([]model.PartitionID{}, listedPartitions...),
		},
		Movement: c.describeMovement(fleet, settings),
		Settings: statusapi.SettingsStatus{
			RepairDelaySeconds: settings.RepairDelay.Seconds(), GCGraceSeconds: settings.GCGrace.Seconds(),
			BackgroundBytesPerSecond: settings.BackgroundBytesPerSecond, BackgroundPaused: settings.BackgroundPaused,
			CollectionEnabled: settings.CollectionEnabled, IndexFull: settings.IndexFull,
			NeedsSalvage: settings.NeedsSalvage(view.State.Lineage), IsClosed: settings.IsClosed,
		},
		DataNodes: []statusapi.DataNodeStatus{},
		MetaNodes: []statusapi.MetaNodeStatus{},
		Gateways:  []statusapi.GatewayStatus{},
	}
	for node := range s.placementMap.Nodes() {
		described := c.describeNode(node, fleet.observations[node.ID])
		if node.Health.IsDown && !node.Health.IsDead {
			remaining := time.UnixMilli(node.Health.DownSince).Add(settings.RepairDelay).Sub(now)
			described.RepairInSeconds = int64(math.Ceil(max(0, remaining.Seconds())))
		}
		status.DataNodes = append(status.DataNodes, described)
	}
	if s.plan != nil {
		status.Spread = measureSpread(s.plan, status.DataNodes)
		status.Spread.VerifiedDomainCount, status.Spread.ExpectedDomainCount = s.countDomainsPerPartition()
	}
	status.Space, status.Backup = measureSpace(s.placementMap, fleet), describeBackup(now, settings)
	return status
}

func (c *Controller) describeNode(node *ring.Node, seen observation) statusapi.DataNodeStatus {
	counts, report := c.summary.nodes[node.ID], seen.report
	described := statusapi.DataNodeStatus{
		Name:              node.Name,
		State:             node.FormatState(),
		VnodeCount:        counts.owned,
		BlobCount:         report.BlobCount,
		BlobBytes:         report.BlobBytes,
		ID:                node.ID,
		Incarnation:       node.Incarnation,
		Address:           node.Address,
		Host:              node.Host,
		Rack:              node.Rack,
		Weight:            node.Weight,
		UnconfirmedVnodes: counts.unconfirmed,
		RetainedVnodes:    counts.retained,
		BacklogCount:      report.BacklogCount,
		CapacityBytes:     report.CapacityBytes,
		FreeBytes:         report.FreeBytes,
		CopiedBytes:       seen.getCopiedBytes(node),
		IsRetiring:        node.State == ring.NodeRetiring,
		IsStalled:         c.isStalled(node.ID),
		IsUsageKnown:      seen.incarnation != 0,
		UnavailableVnodes: counts.unavailable,
		IsCrashLooping:    node.Health.IsCrashLooping(),
		NeedsSalvage:      report.NeedsSalvage,
		DiskError:         report.DiskError,
		Blockers:          report.Blockers,
	}
	if c.summary.plan != nil {
		described.TargetVnodes = c.summary.plan.GetTarget(node.ID)
	}
	return described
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

func measureSpread(plan *planner.Plan, nodes []statusapi.DataNodeStatus) statusapi.Spread {
	spread := statusapi.Spread{FailureDomain: plan.FailureDomain, FailureDomainCount: plan.FailureDomainCount}
	var totalBytes, totalTarget float64
	for _, node := range nodes {
		// A node that has not reported to this leader has no capacity, and an unknown usage.
		if node.TargetVnodes > 0 && node.CapacityBytes > 0 {
			totalBytes, totalTarget = totalBytes+float64(node.BlobBytes), totalTarget+node.TargetVnodes
		}
	}
	for _, node := range nodes {
		if node.TargetVnodes == 0 {
			continue
		}
		spread.MaxVnodeRatio = max(spread.MaxVnodeRatio, float64(node.VnodeCount)/node.TargetVnodes)
		if totalBytes == 0 {
			continue
		}
		targetBytes := totalBytes * node.TargetVnodes / totalTarget
		if ratio := float64(node.BlobBytes) / targetBytes; ratio > spread.MaxBytesRatio {
			spread.MaxBytesRatio, spread.FullestNode = ratio, node.Name
		}
	}
	return spread
}

// PreviewChange returns what would move after the change, or the error that would refuse it.
func (c *Controller) PreviewChange(view View, change *ring.Change) (*statusapi.Preview, error) {
	placementMap, err := view.Map.Apply(change, ring.Environment{
		Format: view.State.Format, IsCollectionOff: !view.Settings.CollectionEnabled,
	})
	if err != nil {
		return nil, err
	}
	plan := planner.ComputePlan(placementMap)
	if plan == nil {
		return nil, model.Errorf(model.CodeInvalidRequest,
			"the cluster would have fewer than %d data nodes: add a node first",
			placementMap.GetReplicaCount())
	}
	s, fleet := summarizePlacement(placementMap, plan), c.detector.buildFleetReport(view.Map)
	vnodesAfter := make([]int, len(s.nodes))
	for partition := range placementMap.Partitions() {
		for _, id := range plan.GetOwners(partition.ID) {
			vnodesAfter[id]++
		}
	}
	preview := &statusapi.Preview{
		MovedVnodes: s.plannedVnodes, TotalVnodes: placementMap.GetPartitionCount() * placementMap.GetReplicaCount(),
		MovedBytes: estimateBytes(placementMap, fleet, s.plannedVnodes), Nodes: []statusapi.NodePreview{},
	}
	for node := range placementMap.Nodes() {
		if before, after := s.nodes[node.ID].owned, vnodesAfter[node.ID]; before != after {
			preview.Nodes = append(preview.Nodes, statusapi.NodePreview{
				Name:          node.Name,
				VnodesBefore:  before,
				VnodesAfter:   after,
				BytesAfter:    estimateBytes(placementMap, fleet, after),
				CapacityBytes: fleet.observations[node.ID].report.CapacityBytes,
			})
		}
	}
	return preview, nil
}
