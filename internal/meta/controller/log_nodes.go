package controller

import (
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/lognodes"
)

// LogView is the leader's knowledge of the recovery log.
type LogView struct {
	indexcmd.LogNodes
	// The last frame that a write quorum has synced has Epoch, and ends at StoredIndex. SegmentEnd is the last index of
	// its newest segment, if it has one.
	Epoch       recoverylog.Epoch
	StoredIndex model.LogIndex
	SegmentEnd  model.LogIndex
}

// getCoveredIndex returns the index through which no restore and no cold start reads a frame. Before the first
// segment, no restore is possible.
func (v *LogView) getCoveredIndex() model.LogIndex {
	if v.SegmentEnd == 0 {
		return max(v.StoredIndex, 1) - 1
	}
	return v.SegmentEnd
}

// isDiskNeeded reports whether the disk is a log node, or may have frames from its time as one that are still needed.
func (v *LogView) isDiskNeeded(disk model.DiskID) bool {
	hasDisk, coveredIndex := func(node recoverylog.Node) bool { return node.Disk == disk }, v.getCoveredIndex()
	hasNode := func(change indexcmd.LogNodeChange) bool { return slices.ContainsFunc(change.Nodes.Nodes, hasDisk) }
	return coveredIndex < v.FormerChangedAt || slices.ContainsFunc(v.ListChangesFrom(coveredIndex), hasNode)
}

// getKeptSet returns the present set, unless an operator has abandoned it.
func (v *LogView) getKeptSet() recoverylog.NodeSet {
	if v.AbandonedAt > v.ChangedAt {
		return recoverylog.NodeSet{}
	}
	return v.Current
}

// getTailRelease returns wire.HeartbeatReply.TailRelease.
func (v *LogView) getTailRelease(disk model.DiskID) *recoverylog.Position {
	if v.ChangedAt == 0 || v.isDiskNeeded(disk) {
		return nil
	}
	return &recoverylog.Position{Epoch: v.Epoch, Index: uint64(v.getCoveredIndex())}
}

// logNodePlan is what the controller remembers of its choices of log nodes. Its times are readings of
// failureDetector.clock.
type logNodePlan struct {
	// doubtfulUntil holds the time from which a node that was down or slow is as good as any other.
	doubtfulUntil map[model.DiskID]time.Duration
	nextPlanAt    time.Duration
}

// PlanLogNodes returns the next change of the log nodes, or nil. The caller calls it with each Step.
func (c *Controller) PlanLogNodes(view View) *indexcmd.SetLogNodes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.Log == nil {
		return nil
	}
	fleet := c.detector.buildFleetReport(view.Map)
	if fleet.leadershipTime < c.logNodes.nextPlanAt && len(view.Log.getKeptSet().Nodes) > 0 {
		return nil
	}
	c.logNodes.nextPlanAt = fleet.leadershipTime + fleet.interval/2
	next, isDue := c.chooseLogNodes(view, fleet)
	// A set whose entry is not stored can be replaced like any other. Waiting while it works only keeps the list short.
	isUnstored := view.Log.StoredIndex < view.Log.ChangedAt
	if !isDue || (isUnstored && view.Log.getKeptSet().IsWriteQuorum(fleet.selectWorkingLogNodes(view.Map, nil))) {
		return nil
	}
	return &indexcmd.SetLogNodes{Nodes: next, Replaces: view.Log.ChangedAt, KeepsEarlierSets: isUnstored}
}

// chooseLogNodes returns the best set, and whether it differs from the present one and has a write quorum now.
// The caller holds the mutex.
func (c *Controller) chooseLogNodes(view View, fleet fleetReport) (_ recoverylog.NodeSet, isDue bool) {
	if !fleet.isComplete {
		return recoverylog.NodeSet{}, false
	}
	maps.DeleteFunc(c.logNodes.doubtfulUntil,
		func(_ model.DiskID, until time.Duration) bool { return until <= fleet.leadershipTime })
	var candidates []lognodes.Candidate
	for node := range view.Map.Nodes() {
		if candidate, isCandidate := c.describeCandidate(view, node, fleet); isCandidate {
			candidates = append(candidates, candidate)
		}
	}
	var placeholderIDs []model.NodeID
	if view.Log.ChangedAt == 0 && view.Log.AbandonedAt == 0 {
		for _, placeholder := range listPlaceholders(view.Map, candidates) {
			candidates = append(candidates, placeholder)
			placeholderIDs = append(placeholderIDs, view.Map.FindNodeByDisk(placeholder.Disk).ID)
		}
	}
	next, current := lognodes.Choose(candidates, view.Map.GetTargetReplicaCount()), view.Log.getKeptSet()
	isWorking := fleet.selectWorkingLogNodes(view.Map, placeholderIDs)
	// Absent nodes keep their positions unless the log can leave them at once, since they may return before.
	isAnyDisk := func(model.DiskID) bool { return true }
	if view.State.Format >= model.Format6 && !next.IsWriteQuorum(isWorking) &&
		lognodes.IsNoticeQuorum(view.Map, current, isAnyDisk) {
		isAbsent := func(candidate lognodes.Candidate) bool { return candidate.Fitness == lognodes.FitnessAbsent }
		next = lognodes.Choose(slices.DeleteFunc(candidates, isAbsent), view.Map.GetTargetReplicaCount())
	}
	return next, !next.Equal(current) && next.IsWriteQuorum(isWorking)
}

// listPlaceholders returns the active nodes that candidates lacks, with the IDs of files that do not exist. They fill
// the first set of a lineage up to the replica count, so that it has the quorum of a cluster that was never restored.
// A set of only the nodes that run could be a single one, which no other could replace after its failure.
func listPlaceholders(placementMap *ring.Map, candidates []lognodes.Candidate) (placeholders []lognodes.Candidate) {
	for node := range placementMap.Nodes() {
		isNode := func(candidate lognodes.Candidate) bool { return candidate.Disk == node.Disk }
		if len(candidates) < placementMap.GetTargetReplicaCount() && node.State == ring.NodeActive &&
			!slices.ContainsFunc(candidates, isNode) {
			placeholders = append(placeholders, lognodes.Candidate{
				Node: recoverylog.Node{
					Tail: recoverylog.TailID(node.Disk), Disk: node.Disk, Name: node.Name, Address: node.Address,
				},
				Path: placementMap.GetDomainPath(node.ID), Fitness: lognodes.FitnessDead,
			})
		}
	}
	return placeholders
}

func (c *Controller) describeCandidate(view View, node *ring.Node, fleet fleetReport) (lognodes.Candidate, bool) {
	candidate := lognodes.Candidate{
		Node: recoverylog.Node{Disk: node.Disk, Name: node.Name, Address: node.Address},
		Path: view.Map.GetDomainPath(node.ID),
	}
	if tail := fleet.observations[node.ID].report.Tail; tail != nil {
		candidate.Tail, candidate.HasLogDirectory = tail.ID, tail.HasLogDirectory
	}
	for _, member := range view.Log.getKeptSet().Nodes {
		if member.Disk == node.Disk && (candidate.Tail == 0 || candidate.Tail == member.Tail) {
			candidate.Tail, candidate.IsInSet = member.Tail, true
		}
	}
	isWorking, isSlow := fleet.isTailWorking(node, candidate.Tail), node.Health.IsSlow && !candidate.HasLogDirectory
	if isSlow || node.Health.IsDown || (candidate.Tail != 0 && !isWorking) {
		c.logNodes.doubtfulUntil[node.Disk] = fleet.leadershipTime + stablePeriod
	}
	_, isDoubtful := c.logNodes.doubtfulUntil[node.Disk]
	switch {
	case node.State == ring.NodeRetired || node.State == ring.NodeReplaced || (!isWorking && !candidate.IsInSet):
		return candidate, false
	case !node.IsMember() && isWorking && node.State == ring.NodeActive && !node.NeedsZone:
		candidate.Fitness = lognodes.FitnessUnstable
	case !node.IsMember() && isWorking:
		candidate.Fitness = lognodes.FitnessLeaving
	case !node.IsMember():
		candidate.Fitness = lognodes.FitnessDead
	case !isWorking:
		candidate.Fitness = lognodes.FitnessAbsent
	case isDoubtful && !candidate.IsInSet:
		candidate.Fitness = lognodes.FitnessDoubtful
	case isSlow:
		candidate.Fitness = lognodes.FitnessSlow
	}
	return candidate, true
}

// isTailWorking reports whether node is up and takes frames for the file id. A node that has not reported to this
// leader counts as the map shows it.
func (f fleetReport) isTailWorking(node *ring.Node, id recoverylog.TailID) bool {
	tail := f.observations[node.ID].report.Tail
	return id != 0 && !node.Health.IsDown && (tail == nil || (tail.ID == id && tail.Error == ""))
}

// selectWorkingLogNodes returns a predicate that is false for the nodes in absentIDs too.
func (f fleetReport) selectWorkingLogNodes(
	placementMap *ring.Map, absentIDs []model.NodeID,
) func(recoverylog.Node) bool {
	isWorking := map[recoverylog.TailID]bool{}
	return func(member recoverylog.Node) bool {
		if _, isKnown := isWorking[member.Tail]; !isKnown {
			node := placementMap.FindNodeByDisk(member.Disk)
			isWorking[member.Tail] = node != nil && !slices.Contains(absentIDs, node.ID) &&
				f.isTailWorking(node, member.Tail)
		}
		return isWorking[member.Tail]
	}
}

// holdsNeededFrames reports whether a retirement must wait for the recovery log. That of a node which is down must
// not, because it may be what lets the log continue without the node.
func (v View) holdsNeededFrames(id model.NodeID) bool {
	node := v.Map.GetNode(id)
	return v.Log != nil && !node.Health.IsDown && v.Log.isDiskNeeded(node.Disk)
}
