package controller

import (
	"cmp"
	"math"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// maxListedPartitions bounds statusapi.PartitionCounts.Unavailable.
const maxListedPartitions = 100

// BuildStatus reports on the map and the data nodes. The caller adds the leader's name, the
// metadata nodes and the gateways, and then calls Summarize.
func (c *Controller) BuildStatus(now time.Time, view View) *statusapi.Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshSummary(now, view)
	c.refreshVacatedGroups(view)
	s, settings := c.summary, view.Settings
	fleet := c.detector.buildFleetReport(s.placementMap)
	listedPartitions := s.unavailable[:min(len(s.unavailable), maxListedPartitions)]
	status := &statusapi.Status{
		Epoch:        s.placementMap.GetEpoch(),
		CopiedBytes:  fleet.copiedBytes,
		IsLeaderNew:  fleet.leadershipTime < wire.GatewayTimeout,
		ReplicaCount: s.placementMap.GetReplicaCount(),
		Partitions: statusapi.PartitionCounts{
			Total: s.placementMap.GetPartitionCount(), Writable: s.writableCount, ByCopyCount: s.byCopyCount,
			UnderSpread: s.underSpreadCount, Unavailable: append([]model.PartitionID{}, listedPartitions...),
			UsesSlowOwners: s.writableCount > 0 && s.placementMap.UsesDegradedPartitions(s.preferredCount),
		},
		Settings: statusapi.SettingsStatus{
			RepairDelaySeconds: settings.RepairDelay.Seconds(), GCGraceSeconds: settings.GCGrace.Seconds(),
			BackgroundBytesPerSecond: settings.BackgroundBytesPerSecond, BackgroundPaused: settings.BackgroundPaused,
			CollectionEnabled: settings.CollectionEnabled, IndexFull: settings.IndexFull,
			NeedsSalvage: settings.NeedsSalvage(view.State.Lineage), IsClosed: settings.IsClosed,
			HasPossibleLoss: settings.PossibleLossAt != 0,
		},
		DataNodes: []statusapi.DataNodeStatus{},
		MetaNodes: []statusapi.MetaNodeStatus{},
		Gateways:  []statusapi.GatewayStatus{},
	}
	for node := range s.placementMap.Nodes() {
		described := c.describeNode(node, fleet.observations[node.ID])
		describeErasure(&described, node, new(fleet.observations[node.ID].report), settings.CollectionEnabled)
		clusterTime := now.Add(view.ClusterTimeOffset)
		if node.IsInMaintenance(clusterTime) {
			remaining := time.UnixMilli(node.MaintenanceUntil).Sub(clusterTime)
			described.MaintenanceSeconds = int64(math.Ceil(remaining.Seconds()))
		}
		if node.Health.IsDown && !node.Health.IsDead {
			remaining := computeTimeUntilRepair(node, clusterTime, settings.RepairDelay)
			described.RepairInSeconds = int64(math.Ceil(remaining.Seconds()))
		}
		if since := fleet.observations[node.ID].report.VerifiedSince; since != 0 {
			described.VerificationAgeSeconds = max(now.Unix()-since, 1)
		}
		status.DataNodes = append(status.DataNodes, described)
	}
	status.RefusedNodes, status.DomainLosses = c.detector.listRefusedNodes(), s.assessDataLosses(view.Log, fleet)
	status.Spread.UsesZones, status.ReplicaChange = s.placementMap.UsesZones(), s.describeReplicaChange()
	usage, isEven := view.ReadUsage(), false
	status.Groups, status.Coding = s.groups.counts, c.describeCoding(view, usage)
	if s.plan != nil {
		balance := s.plan.MeasureBalance(s.placementMap, usage)
		groupBalance := s.measureGroupBalance()
		s.describeSpread(status, usage, balance, groupBalance)
		// The disks are as even as the index only when the former owners have deleted what they may.
		isDeleting := fleet.hasBacklog && settings.CollectionEnabled && !settings.BackgroundPaused
		hasDrift := balance.Drift > 0 || groupBalance.Drift > 0
		isEven = (!balance.HasEnoughBlobs && !groupBalance.HasEnoughBlobs) ||
			(!hasDrift && status.Spread.Correction != statusapi.CorrectionWaiting && !isDeleting)
	}
	status.Movement = c.describeMovement(c.classifyMovement(fleet, settings, usage, isEven), fleet, usage)
	if status.Spread.Correction == statusapi.CorrectionMoving && status.Movement.State != "moving" {
		status.Spread.Correction = statusapi.CorrectionBlocked
	}
	status.LogNodes = c.describeLogNodes(view, fleet)
	if status.LogNodes != nil && status.LogNodes.IsChanging && status.Movement.State == "settled" {
		status.Movement.State = "idle"
	}
	status.IsSettled = status.Movement.State == "settled"
	status.Space = measureSpace(s.placementMap, fleet)
	status.Backup = describeBackup(now.Add(view.ClockOffset), settings)
	return status
}

func (c *Controller) describeNode(node *ring.Node, seen observation) statusapi.DataNodeStatus {
	counts, report := c.summary.nodes[node.ID], seen.report
	described := statusapi.DataNodeStatus{
		Name:              node.Name,
		State:             node.FormatState(),
		VnodeCount:        counts.owned,
		BlobCount:         report.BlobCount - report.RecoveryBlobCount,
		BlobBytes:         report.BlobBytes - report.RecoveryBytes,
		RecoveryBytes:     report.RecoveryBytes,
		ID:                node.ID,
		Incarnation:       node.Incarnation,
		Address:           node.Address,
		Host:              node.Host,
		Rack:              node.Rack,
		Zone:              node.Zone,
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
	if !node.Health.IsDown {
		described.DiskUtilization, described.Flash, described.Tail = report.DiskUtilization, report.Flash, report.Tail
		described.UploadLog = report.UploadLog
	}
	if !node.Health.IsDown && described.IsUsageKnown {
		described.Release = cmp.Or(report.Release, model.OldestServedRelease)
		described.MonitorAddress = report.MonitorAddress
	}
	if c.summary.plan != nil {
		described.TargetVnodes = c.summary.plan.GetTarget(node.ID)
	}
	if c.summary.groups.plan != nil {
		described.TargetVnodes += c.summary.groups.plan.GetTarget(node.ID)
	}
	return described
}
