package controller

import (
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const (
	// baseHeartbeatInterval applies to clusters of up to nodesPerBaseInterval nodes. Larger ones
	// get longer intervals, so that the leader receives at most 1,000 heartbeats a second.
	baseHeartbeatInterval = 250 * time.Millisecond
	nodesPerBaseInterval  = 250
	// missedHeartbeatLimit intervals of silence mark a node as down.
	missedHeartbeatLimit = 6
	// lateHeartbeatLimit intervals of silence keep the cluster from being reported as settled.
	lateHeartbeatLimit = 3
	// leaderDiscoveryTime extends the first detection window, while data nodes find the new leader.
	leaderDiscoveryTime = time.Second
	// maxClockStep bounds what one step adds to the detection clock. A leader that was paused
	// therefore does not attribute its own silence to the data nodes.
	maxClockStep = 3 * StepInterval
)

func computeHeartbeatInterval(nodeCount int) time.Duration {
	return max(baseHeartbeatInterval, baseHeartbeatInterval*time.Duration(nodeCount)/nodesPerBaseInterval)
}

// ComputeDetectionTime returns how long a leader may take to mark a stopped data node as down.
func ComputeDetectionTime(nodeCount int) time.Duration {
	return leaderDiscoveryTime + missedHeartbeatLimit*computeHeartbeatInterval(nodeCount)
}

// observation is what the leader has received from one node.
type observation struct {
	incarnation     model.Incarnation
	report          wire.NodeReport
	assignmentEpoch model.Epoch
	// receivedAt is a reading of failureDetector.clock. Before an incarnation's first heartbeat it is the
	// start of the first detection window.
	receivedAt time.Duration
	// sequence is the value of failureDetector.heartbeatCount after this heartbeat.
	sequence uint64
	// isInSilentDomain means that the node's whole domain has been found silent since then.
	isInSilentDomain bool
}

// getCopiedBytes returns what backfill has copied to node, which may not have reported to this leader.
func (o observation) getCopiedBytes(node *ring.Node) int64 {
	return max(o.report.CopiedBytes, node.CopiedBytes)
}

// failureDetector records heartbeats and detects failures. It has its own lock, so that planning never
// delays a heartbeat.
type failureDetector struct {
	mutex sync.Mutex
	// clock is the time for which this leader has been able to receive heartbeats.
	clock          time.Duration
	lastStep       time.Time
	heartbeatCount uint64
	// placementMap is the newest map that the detector has seen, and the next three fields describe it.
	placementMap *ring.Map
	nodesByDisk  map[model.DiskID]*ring.Node
	interval     time.Duration
	// assignmentEpochs holds the epoch at which each node's assignment last changed, or a later one.
	assignmentEpochs map[model.NodeID]model.Epoch
	// heldPartitions saves a scan of the whole map for each assignment.
	heldPartitions map[model.NodeID]map[model.PartitionID]bool
	// upSince holds the reading of clock at which the map last showed a node's return.
	upSince      map[model.NodeID]time.Duration
	observations map[model.NodeID]observation
	// outageStarts holds each ring.Health.DownSince by this leader's monotonic clock.
	outageStarts map[model.NodeID]time.Time
	// registrations holds the heartbeats of the processes that the map lacks.
	registrations map[model.DiskID]pendingRegistration
	// refusals holds the running processes that cannot register.
	refusals map[processID]refusal
	// reportedDomains has the first node of each domain that a gateway has reported since the last step.
	reportedDomains      map[model.NodeID]bool
	hasFoundSilentDomain bool
}

func newFailureDetector() *failureDetector {
	return &failureDetector{
		nodesByDisk:      map[model.DiskID]*ring.Node{},
		assignmentEpochs: map[model.NodeID]model.Epoch{},
		heldPartitions:   map[model.NodeID]map[model.PartitionID]bool{},
		upSince:          map[model.NodeID]time.Duration{},
		observations:     map[model.NodeID]observation{},
		outageStarts:     map[model.NodeID]time.Time{},
		registrations:    map[model.DiskID]pendingRegistration{},
		refusals:         map[processID]refusal{},
		reportedDomains:  map[model.NodeID]bool{},
	}
}

// followMap adopts a newer map and notes whose assignments it changes. The caller holds the mutex.
func (d *failureDetector) followMap(next *ring.Map) {
	previous := d.placementMap
	if previous != nil && next.GetEpoch() <= previous.GetEpoch() {
		return
	}
	d.placementMap = next
	maps.DeleteFunc(d.nodesByDisk, func(_ model.DiskID, node *ring.Node) bool {
		if next.GetNode(node.ID) != nil {
			return false
		}
		delete(d.observations, node.ID)
		delete(d.assignmentEpochs, node.ID)
		delete(d.heldPartitions, node.ID)
		delete(d.upSince, node.ID)
		delete(d.outageStarts, node.ID)
		return true
	})
	for node := range next.Nodes() {
		if previous == nil || node.Version > previous.GetEpoch() {
			d.followNode(node)
		}
	}
	d.interval = computeHeartbeatInterval(len(d.nodesByDisk))
	if previous == nil {
		for partition := range next.PartitionsAndSlots() {
			for _, id := range partition.ListHolders() {
				d.heldPartitions[id][partition.ID] = true
			}
		}
		return
	}
	for partition := range next.PartitionsChangedSince(previous.GetEpoch()) {
		before := previous.GetPartition(partition.ID)
		for _, id := range append(before.ListHolders(), partition.ListHolders()...) {
			if next.GetNode(id) == nil {
				continue
			}
			if previous.GetAssignedPartition(before, id) == next.GetAssignedPartition(partition, id) &&
				before.GetVerificationEpoch(id) == partition.GetVerificationEpoch(id) {
				continue
			}
			d.assignmentEpochs[id] = next.GetEpoch()
			if partition.IsHolder(id) {
				d.heldPartitions[id][partition.ID] = true
			} else {
				delete(d.heldPartitions[id], partition.ID)
			}
		}
	}
}

// followNode adopts a changed record. A new incarnation gets a full detection window.
func (d *failureDetector) followNode(node *ring.Node) {
	known := d.nodesByDisk[node.Disk]
	if known == nil {
		d.heldPartitions[node.ID] = map[model.PartitionID]bool{}
	}
	if known == nil || known.Incarnation != node.Incarnation {
		seen := d.observations[node.ID]
		seen.receivedAt, seen.isInSilentDomain = d.clock+leaderDiscoveryTime, false
		d.observations[node.ID] = seen
	}
	if known == nil || known.Incarnation != node.Incarnation || known.Health.IsDown {
		d.upSince[node.ID] = d.clock
	}
	d.nodesByDisk[node.Disk], d.assignmentEpochs[node.ID] = node, d.placementMap.GetEpoch()
}

func (d *failureDetector) buildAssignment(node *ring.Node) *ring.Assignment {
	var partitions []*ring.Partition
	for _, id := range slices.Sorted(maps.Keys(d.heldPartitions[node.ID])) {
		partitions = append(partitions, d.placementMap.GetPartition(id))
	}
	return d.placementMap.BuildAssignment(node, slices.Values(partitions))
}

func (d *failureDetector) recordHeartbeat(view View, request *wire.HeartbeatRequest) (*wire.HeartbeatReply, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.followMap(view.Map)
	reply := &wire.HeartbeatReply{
		State: view.State, Settings: view.Settings, Interval: d.interval, MaxNodeID: d.placementMap.GetMaxNodeID(),
	}
	node, err := d.admitProcess(view, request)
	if err != nil {
		return nil, err
	}
	if node == nil {
		return reply, nil
	}

	d.heartbeatCount++
	current := observation{
		incarnation: node.Incarnation, report: request.Report, receivedAt: d.clock, sequence: d.heartbeatCount,
	}
	current.report.Blockers = request.Report.Blockers[:min(len(request.Report.Blockers), wire.MaxBlockerCount)]
	// The count of a process that has just restarted may lack what its predecessor did not save.
	current.report.CopiedBytes = max(current.report.CopiedBytes, d.observations[node.ID].report.CopiedBytes)
	if request.Lineage == view.State.Lineage {
		current.assignmentEpoch = request.AssignmentEpoch
	}
	d.observations[node.ID] = current
	if current.assignmentEpoch < d.assignmentEpochs[node.ID] {
		reply.Assignment = d.buildAssignment(node)
	}
	return reply, nil
}

// detectChange advances the clock, and returns the registrations or else the health changes that
// the map lacks, or nil.
func (d *failureDetector) detectChange(now time.Time, view View) *ring.Change {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.followMap(view.Map)
	if !d.lastStep.IsZero() {
		d.clock += min(now.Sub(d.lastStep), maxClockStep)
	}
	d.lastStep = now

	d.expireRefusals()
	d.assessReportedDomains()
	if change := d.takeRegistrations(); change != nil {
		return change
	}
	var changes []ring.HealthChange
	for node := range d.placementMap.Nodes() {
		health := d.assessHealth(now, node, view)
		if health != node.Health && node.State != ring.NodeReplaced {
			changes = append(changes, ring.HealthChange{Node: node.ID, Incarnation: node.Incarnation, Health: health})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return &ring.Change{Health: changes}
}

// fleetReport is a copy of the detector's observations.
type fleetReport struct {
	observations map[model.NodeID]observation
	isFlapping   map[model.NodeID]bool
	// isComplete means that every node that the map shows as up has reported to this leader.
	isComplete bool
	// isCurrent means that those reports are also recent and follow the nodes' latest assignments,
	// and that no node waits to register.
	isCurrent bool
	// hasBacklog means that a node that is up has partitions to copy or to delete.
	hasBacklog                        bool
	blobCount, blobBytes, copiedBytes int64
	// leadershipTime, interval and heartbeatCount are the detector's clock, interval and heartbeatCount.
	leadershipTime, interval time.Duration
	heartbeatCount           uint64
}

// isComplete returns fleetReport.isComplete. The caller holds the mutex.
func (d *failureDetector) isComplete() bool {
	if d.clock > ComputeDetectionTime(len(d.nodesByDisk)) {
		return true
	}
	for node := range d.placementMap.Nodes() {
		if !node.Health.IsDown && d.observations[node.ID].incarnation == 0 {
			return false
		}
	}
	return true
}

// allowsSubstitutes reports whether this leader knows enough of the nodes to replace the absent ones. After it has
// found a silent domain, it does not wait for a heartbeat from every other node, which takes longer in a larger fleet.
func (d *failureDetector) allowsSubstitutes() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.hasFoundSilentDomain || d.isComplete()
}

func (d *failureDetector) buildFleetReport(placementMap *ring.Map) fleetReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.followMap(placementMap)
	fleet := fleetReport{
		observations: maps.Clone(d.observations), isComplete: d.isComplete(), isCurrent: len(d.registrations) == 0,
		isFlapping:     map[model.NodeID]bool{},
		copiedBytes:    d.placementMap.SumCopiedBytes(),
		leadershipTime: d.clock, interval: d.interval, heartbeatCount: d.heartbeatCount,
	}
	for node := range d.placementMap.Nodes() {
		seen := d.observations[node.ID]
		fleet.copiedBytes += seen.getCopiedBytes(node) - node.CopiedBytes
		if node.State == ring.NodeActive || node.State == ring.NodeRetiring {
			fleet.blobCount += seen.report.BlobCount - seen.report.RecoveryBlobCount
			fleet.blobBytes += seen.report.BlobBytes - seen.report.RecoveryBytes
		}
		if node.Health.IsDown {
			continue
		}
		fleet.hasBacklog = fleet.hasBacklog || seen.report.BacklogCount > 0
		if d.isFlapping(node) {
			fleet.isFlapping[node.ID] = true
		}
		// A node in a crash loop either fails again or gets a new share.
		fleet.isCurrent = fleet.isCurrent && !node.Health.IsDead
		isRecent := seen.incarnation == node.Incarnation && d.clock-seen.receivedAt <= lateHeartbeatLimit*d.interval
		fleet.isCurrent = fleet.isCurrent && isRecent && seen.assignmentEpoch >= d.assignmentEpochs[node.ID]
	}
	return fleet
}
