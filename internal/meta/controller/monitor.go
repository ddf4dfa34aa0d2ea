package controller

import (
	"cmp"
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
	// maxRegistrationCount bounds the registrations that wait for a proposal.
	maxRegistrationCount = 1024
)

// observation is what the leader has received from one node.
type observation struct {
	incarnation     model.Incarnation
	report          wire.NodeReport
	assignmentEpoch model.Epoch
	// receivedAt is a reading of monitor.clock. Before an incarnation's first heartbeat it is the
	// start of the first detection window.
	receivedAt time.Duration
}

// getCopiedBytes returns what backfill has copied to node, which may not have reported to this leader.
func (o observation) getCopiedBytes(node *ring.Node) int64 {
	return max(o.report.CopiedBytes, node.CopiedBytes)
}

// monitor records heartbeats and detects failures. It has its own lock, so that planning never
// delays a heartbeat.
type monitor struct {
	mutex sync.Mutex
	// clock is the time for which this leader has been able to receive heartbeats.
	clock    time.Duration
	lastStep time.Time
	// placement is the newest map that the monitor has seen, and the next three fields describe it.
	placement   *ring.Map
	nodesByDisk map[model.DiskID]*ring.Node
	interval    time.Duration
	// assignmentEpochs holds the epoch at which each node's assignment last changed, or a later one.
	assignmentEpochs map[model.NodeID]model.Epoch
	// heldPartitions saves a scan of the whole map for each assignment.
	heldPartitions map[model.NodeID]map[model.PartitionID]bool
	// upSince holds the reading of clock at which the map last showed a node's return.
	upSince       map[model.NodeID]time.Duration
	observations  map[model.NodeID]observation
	registrations map[model.DiskID]ring.Registration
}

func newMonitor() *monitor {
	return &monitor{
		nodesByDisk:      map[model.DiskID]*ring.Node{},
		assignmentEpochs: map[model.NodeID]model.Epoch{},
		heldPartitions:   map[model.NodeID]map[model.PartitionID]bool{},
		upSince:          map[model.NodeID]time.Duration{},
		observations:     map[model.NodeID]observation{},
		registrations:    map[model.DiskID]ring.Registration{},
	}
}

// followMap adopts a newer map and notes whose assignments it changes. The caller holds the mutex.
func (m *monitor) followMap(next *ring.Map) {
	previous := m.placement
	if previous != nil && next.Epoch() <= previous.Epoch() {
		return
	}
	m.placement = next
	maps.DeleteFunc(m.nodesByDisk, func(_ model.DiskID, node *ring.Node) bool {
		if next.GetNode(node.ID) != nil {
			return false
		}
		delete(m.observations, node.ID)
		delete(m.assignmentEpochs, node.ID)
		delete(m.heldPartitions, node.ID)
		delete(m.upSince, node.ID)
		return true
	})
	for node := range next.Nodes() {
		if previous == nil || node.Version > previous.Epoch() {
			m.followNode(node)
		}
	}
	m.interval = max(baseHeartbeatInterval, baseHeartbeatInterval*time.Duration(len(m.nodesByDisk))/nodesPerBaseInterval)
	if previous == nil {
		for partition := range next.Partitions() {
			for _, id := range partition.ListHolders() {
				m.heldPartitions[id][partition.ID] = true
			}
		}
		return
	}
	for partition := range next.PartitionsChangedSince(previous.Epoch()) {
		before := previous.GetPartition(partition.ID)
		for _, id := range append(before.ListHolders(), partition.ListHolders()...) {
			if next.GetNode(id) == nil || previous.GetAssignedPartition(before, id) == next.GetAssignedPartition(partition, id) {
				continue
			}
			m.assignmentEpochs[id] = next.Epoch()
			if partition.IsHolder(id) {
				m.heldPartitions[id][partition.ID] = true
			} else {
				delete(m.heldPartitions[id], partition.ID)
			}
		}
	}
}

// followNode adopts a changed record. A new incarnation gets a full detection window.
func (m *monitor) followNode(node *ring.Node) {
	known := m.nodesByDisk[node.Disk]
	if known == nil {
		m.heldPartitions[node.ID] = map[model.PartitionID]bool{}
	}
	if known == nil || known.Incarnation != node.Incarnation {
		seen := m.observations[node.ID]
		seen.receivedAt = m.clock + leaderDiscoveryTime
		m.observations[node.ID] = seen
	}
	if known == nil || known.Incarnation != node.Incarnation || known.Health.IsDown {
		m.upSince[node.ID] = m.clock
	}
	m.nodesByDisk[node.Disk], m.assignmentEpochs[node.ID] = node, m.placement.Epoch()
}

func (m *monitor) buildAssignment(node *ring.Node) *ring.Assignment {
	var partitions []*ring.Partition
	for _, id := range slices.Sorted(maps.Keys(m.heldPartitions[node.ID])) {
		partitions = append(partitions, m.placement.GetPartition(id))
	}
	return m.placement.BuildAssignment(node, slices.Values(partitions))
}

func (m *monitor) recordHeartbeat(view View, request *wire.HeartbeatRequest) (*wire.HeartbeatReply, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.followMap(view.Map)
	reply := &wire.HeartbeatReply{State: view.State, Settings: view.Settings, Interval: m.interval}
	registration := request.Registration
	node := m.nodesByDisk[registration.Disk]
	if node == nil || node.StartID != registration.StartID || node.State == ring.NodeReplaced {
		if err := m.placement.CheckRegistration(&registration); err != nil {
			return nil, err
		}
		if request.Report.DiskError == "" && len(m.registrations) < maxRegistrationCount {
			m.registrations[registration.Disk] = registration
		}
		return reply, nil
	}

	current := observation{incarnation: node.Incarnation, report: request.Report, receivedAt: m.clock}
	current.report.Blockers = request.Report.Blockers[:min(len(request.Report.Blockers), wire.MaxBlockerCount)]
	// The count of a process that has just restarted may lack what its predecessor did not save.
	current.report.CopiedBytes = max(current.report.CopiedBytes, m.observations[node.ID].report.CopiedBytes)
	if request.Lineage == view.State.Lineage {
		current.assignmentEpoch = request.AssignmentEpoch
	}
	m.observations[node.ID] = current
	if current.assignmentEpoch < m.assignmentEpochs[node.ID] {
		reply.Assignment = m.buildAssignment(node)
	}
	return reply, nil
}

// detectChange advances the clock, and returns the registrations or else the health changes that
// the map lacks, or nil.
func (m *monitor) detectChange(now time.Time, view View) *ring.Change {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.followMap(view.Map)
	if !m.lastStep.IsZero() {
		m.clock += min(now.Sub(m.lastStep), maxClockStep)
	}
	m.lastStep = now

	if len(m.registrations) > 0 {
		registrations := slices.SortedFunc(maps.Values(m.registrations), func(a, b ring.Registration) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Disk, b.Disk))
		})
		clear(m.registrations)
		return &ring.Change{Register: registrations}
	}
	var changes []ring.HealthChange
	for node := range m.placement.Nodes() {
		health := m.assessHealth(now, node, view)
		if health != node.Health && node.State != ring.NodeReplaced {
			changes = append(changes, ring.HealthChange{Node: node.ID, Incarnation: node.Incarnation, Health: health})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return &ring.Change{Health: changes}
}

// fleetReport is a copy of the monitor's observations.
type fleetReport struct {
	observations map[model.NodeID]observation
	// isComplete means that every node that the map shows as up has reported to this leader.
	isComplete bool
	// isCurrent means that those reports are also recent and follow the nodes' latest assignments,
	// and that no node waits to register.
	isCurrent                         bool
	blobCount, blobBytes, copiedBytes int64
}

func (m *monitor) buildFleetReport(placement *ring.Map) fleetReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.followMap(placement)
	fleet := fleetReport{observations: maps.Clone(m.observations), isComplete: true, isCurrent: len(m.registrations) == 0, copiedBytes: m.placement.SumCopiedBytes()}
	for node := range m.placement.Nodes() {
		seen := m.observations[node.ID]
		fleet.copiedBytes += seen.getCopiedBytes(node) - node.CopiedBytes
		if node.State == ring.NodeActive || node.State == ring.NodeRetiring {
			fleet.blobCount += seen.report.BlobCount
			fleet.blobBytes += seen.report.BlobBytes
		}
		if node.Health.IsDown {
			continue
		}
		fleet.isComplete = fleet.isComplete && (seen.incarnation != 0 || m.clock > leaderDiscoveryTime+missedHeartbeatLimit*m.interval)
		// A node in a crash loop either fails again or gets a new share.
		fleet.isCurrent = fleet.isCurrent && !node.Health.IsDead
		isRecent := seen.incarnation == node.Incarnation && m.clock-seen.receivedAt <= lateHeartbeatLimit*m.interval
		fleet.isCurrent = fleet.isCurrent && isRecent && seen.assignmentEpoch >= m.assignmentEpochs[node.ID]
	}
	return fleet
}
