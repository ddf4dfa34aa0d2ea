// Package controller runs on the metadata leader. It registers data nodes, detects their failures,
// and moves the placement map toward the planner's plan, a bounded number of vnodes at a time.
//
// It only edits owners. Data nodes copy and confirm, and the map keeps former owners until they
// have (invariant I3), so no decision here can lose data, and a new leader needs only the map.
package controller

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
	"photostore/internal/meta/stripeplan"
)

const (
	// StepInterval is the delay after a Step that returned no change.
	StepInterval = 100 * time.Millisecond
	// Rebalancing starts when the members have been unchanged for minMembershipDelay, so that nodes
	// that join together share one plan and no vnode moves twice. A join that follows another within
	// maxMembershipDelay suggests a series, and waits for twice the gap between the two.
	minMembershipDelay = 2 * time.Second
	maxMembershipDelay = 15 * time.Second
)

// View is the leader's applied state.
type View struct {
	State    indexquery.State
	Map      *ring.Map
	Settings model.Settings
	// Log is nil before model.Format5.
	Log *LogView
	// ReadUsage copies the current digest of every partition.
	ReadUsage func() []model.Digest
	// ReadGroupUsage does so for the mean slot of every stripe group. It is called only if the map has one.
	ReadGroupUsage func() []model.Digest
	// ReadCodingQueue answers the query from the applied state, which is at least as new as the view.
	ReadCodingQueue func(*indexquery.CodingQuery) (*indexquery.CodingPage, error)
	// ClockOffset is the time by which the index dates backups, minus the leader's.
	ClockOffset time.Duration
	// ClusterTimeOffset is the cluster time, which dates outages and maintenances, minus the leader's.
	ClusterTimeOffset time.Duration
}

// Controller is the decision logic for one term of leadership. It starts no goroutine, reads no
// clock and performs no I/O. It is safe for concurrent use.
type Controller struct {
	detector     *failureDetector
	stripes      *stripeplan.Planner
	writeWeights atomic.Pointer[ring.WriteWeights]
	// substitutedAfter is the epoch of the map for which substitutes were proposed, or zero once a later map has been
	// planned.
	substitutedAfter atomic.Uint64

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// members are the inputs of summary.plan, which is reused until they change or isPlanStale is set.
	members []*ring.Node
	// rebalanceAt is when rebalancing may start, and joinedAt the last join of a cluster with blobs.
	rebalanceAt, joinedAt time.Time
	// returnedAt is when nodes last took vnodes back from substitutes.
	returnedAt  time.Time
	isPlanStale bool
	summary     *placementSummary
	// progress is indexed by node ID.
	progress []progress
	copyRate rateEstimator
	movement movementProgress
	drift    driftMeasurement
	logNodes logNodePlan
}

// New returns a controller that has received no heartbeat.
func New() *Controller {
	return &Controller{
		detector: newFailureDetector(), logNodes: logNodePlan{doubtfulUntil: map[model.DiskID]time.Duration{}},
		stripes: stripeplan.New(),
	}
}

// HandleHeartbeat records a heartbeat, and queues the node's registration if the map lacks it.
func (c *Controller) HandleHeartbeat(view View, request *wire.HeartbeatRequest) (*wire.HeartbeatReply, error) {
	// A node that has received no reply since a restore cannot know that its blobs need a salvage.
	if request.ReportLineage != nil && *request.ReportLineage < view.State.Lineage && request.Report.BlobCount > 0 {
		request.Report.NeedsSalvage = true
	}
	reply, err := c.detector.recordHeartbeat(view, request)
	if err == nil && view.Log != nil {
		reply.TailRelease = view.Log.getTailRelease(request.Registration.Disk)
	}
	if err == nil {
		reply.HasCodingWork = c.stripes.HasWork()
	}
	return reply, err
}

// Step is StepFailures, or else StepPlacement, for a caller with a single loop.
func (c *Controller) Step(now time.Time, view View) *ring.Change {
	if change := c.StepFailures(now, view); change != nil {
		return change
	}
	return c.StepPlacement(now, view)
}

// StepFailures returns the next registrations, changes of health or substitutes to propose, or nil. It never waits for
// planning. The caller calls it again when the proposal has ended, whatever its outcome, or after StepInterval.
func (c *Controller) StepFailures(now time.Time, view View) *ring.Change {
	if change := c.detector.detectChange(now, view); change != nil || !c.detector.allowsSubstitutes() {
		return change
	}
	moves := listSubstitutions(view.Map)
	if len(moves) == 0 {
		return nil
	}
	c.substitutedAfter.Store(uint64(view.Map.GetEpoch()))
	return &ring.Change{Moves: moves}
}

// StepPlacement returns the next change toward the plan, or nil. It is called like StepFailures, and may run beside it.
func (c *Controller) StepPlacement(now time.Time, view View) *ring.Change {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshSummary(now, view)
	fleet := c.detector.buildFleetReport(view.Map)
	c.trackProgress(now, fleet, view.Settings.BackgroundPaused)
	// A new leader changes no owner before it knows which nodes are up.
	if !fleet.isComplete {
		return nil
	}
	c.copyRate.addSample(now, fleet.copiedBytes)
	c.correctDrift(now, view)
	if changes := c.summary.listLastCopyRepairs(now.Add(view.ClusterTimeOffset)); len(changes) > 0 {
		return &ring.Change{Health: changes}
	}
	if moves := c.listPlannedMoves(now, view, fleet); len(moves) > 0 {
		return &ring.Change{Moves: moves}
	}
	if change := c.summary.planReplicaIncrease(view.Log); change != nil {
		return change
	}
	// The state machine would refuse to remove a node that may hold the only copies after a restore.
	if !view.Settings.CollectionEnabled && len(c.summary.unavailable) > 0 {
		return nil
	}
	// A failed disk has erased nothing, and repair may still need it as the source of a partition without a copy.
	isPossibleSource := func(id model.NodeID) bool {
		return len(c.summary.unavailable) > 0 && c.summary.placementMap.GetNode(id).Health.HasFailedDisk
	}
	drained := slices.DeleteFunc(c.summary.listDrainedNodes(ring.NodeRetiring), isPossibleSource)
	if drained = slices.DeleteFunc(drained, view.holdsNeededFrames); len(drained) > 0 {
		return &ring.Change{FinishRetirement: drained}
	}
	// Salvage counts the replaced disks: repair has not copied the uploads that a restored index lacks.
	if view.Settings.NeedsSalvage(view.State.Lineage) {
		return nil
	}
	if drained := c.summary.listDrainedNodes(ring.NodeReplaced); len(drained) > 0 {
		return &ring.Change{Forget: drained}
	}
	return nil
}

func (c *Controller) listPlannedMoves(now time.Time, view View, fleet fleetReport) []ring.Move {
	if len(c.summary.pending) == 0 {
		return nil
	}
	lastKind := moveRebalance
	if view.Settings.BackgroundPaused || (fleet.blobCount > 0 && now.Before(c.rebalanceAt)) {
		lastKind = moveRestore
	} else if c.summary.deferredVnodes > 0 {
		// The few partitions with a substitute take all uploads. That drift is corrected once, after the outage.
		lastKind = moveRetire
	}
	dispatch := newDispatcher(c.summary, fleet, c.progress, view.ReadUsage())
	if now.Sub(c.returnedAt).Abs() < StepInterval {
		dispatch.returnLimit = 0
	}
	moves := dispatch.listMoves(lastKind)
	if len(moves) > 0 && len(dispatch.isReturning) > 0 {
		c.returnedAt = now
	}
	c.isPlanStale = c.isPlanStale || dispatch.isOffPlan
	return moves
}

// refreshSummary brings the summary, and if necessary the plan, up to the view's map.
func (c *Controller) refreshSummary(now time.Time, view View) {
	placementMap := view.Map
	if c.summary == nil {
		// Whatever is no longer outstanding of the previous leader's total counts as finished.
		c.movement.outstandingCount = view.Settings.MovementVnodes
	} else if placementMap.GetEpoch() <= c.summary.placementMap.GetEpoch() {
		return
	}
	members := planner.ListMembers(placementMap)
	isEqualForPlanning := func(node, previous *ring.Node) bool {
		return node.ID == previous.ID && node.Weight == previous.Weight &&
			placementMap.GetDomainPath(node.ID) == c.summary.placementMap.GetDomainPath(node.ID)
	}
	if !slices.EqualFunc(members, c.members, isEqualForPlanning) {
		c.postponeRebalancing(now, placementMap)
		c.isPlanStale = true
	}
	// A full member receives nothing, so its state is an input of the plan. It does not postpone other moves.
	c.isPlanStale = c.isPlanStale ||
		!slices.EqualFunc(members, c.members, func(a, b *ring.Node) bool { return a.Health.IsFull == b.Health.IsFull })
	if epoch := c.substitutedAfter.Load(); epoch != 0 && placementMap.GetEpoch() > model.Epoch(epoch) {
		c.substitutedAfter.CompareAndSwap(epoch, 0)
		c.isPlanStale = true
	}
	c.members = members
	groupUsage := view.readGroupUsage()
	if c.summary != nil && !c.isPlanStale && placementMap.HasReplicaCountsOf(c.summary.placementMap) &&
		placementMap.GetGroupCount() == c.summary.placementMap.GetGroupCount() &&
		!c.summary.groups.plan.HasOutdatedRetention(placementMap, groupUsage) {
		c.setSummary(placementMap, c.summary.plan, c.summary.groups.plan, groupUsage)
		return
	}
	c.setSummary(placementMap, planner.ComputePlan(placementMap, view.ReadUsage()),
		planner.ComputeSlotPlan(placementMap, groupUsage), groupUsage)
	c.isPlanStale = false
}

func (c *Controller) setSummary(
	placementMap *ring.Map, plan *planner.Plan, slotPlan *planner.SlotPlan, groupUsage planner.Usage,
) {
	c.summary = summarizePlacement(placementMap, plan)
	c.summary.addGroups(slotPlan, groupUsage)
	c.movement.recordOutstanding(c.summary.plannedVnodes + c.summary.runningVnodes)
}

// postponeRebalancing sets rebalanceAt for a map whose members differ from those of c.summary.
func (c *Controller) postponeRebalancing(now time.Time, placementMap *ring.Map) {
	delay := minMembershipDelay
	isJoin := c.summary != nil && placementMap.GetMaxNodeID() > c.summary.placementMap.GetMaxNodeID()
	if isJoin && c.detector.buildFleetReport(placementMap).blobCount > 0 {
		if gap := now.Sub(c.joinedAt); gap < maxMembershipDelay {
			delay = min(max(2*gap, minMembershipDelay), maxMembershipDelay)
		}
		c.joinedAt = now
	}
	c.rebalanceAt = now.Add(delay)
}
