package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

const (
	repairDelay    = 30 * time.Second
	bytesPerVnode  = 1 << 30
	settleTimeout  = 20 * time.Minute
	partitionCount = 256
)

// fakeNode models a data node. Each partition holds one blob, of which it has a copy or not.
type fakeNode struct {
	registration       ring.Registration
	report             wire.NodeReport
	assignment         *ring.Assignment
	knownEpoch         model.Epoch
	copies             map[model.PartitionID]bool
	isStopped, isStuck bool
	tailRelease        *recoverylog.Position
}

// fakeFleet runs a controller against model data nodes on a simulated clock.
type fakeFleet struct {
	t          testing.TB
	now        time.Time
	view       controller.View
	controller *controller.Controller
	nodes      []*fakeNode
	hasData    bool
	usage      []model.Digest
	// expectedCopyCount is checked for every partition after every step (promise P5).
	expectedCopyCount int
	logChangeCount    int
}

// newFleet returns a settled cluster with N=3 in which every partition holds data.
func newFleet(t testing.TB, partitionCount int, registrations []ring.Registration) *fakeFleet {
	placementMap, err := ring.NewMap(partitionCount, 3)
	require.NoError(t, err)
	view := controller.View{
		State:    indexquery.State{Cluster: 1, Format: model.NewestFormat},
		Map:      placementMap,
		Settings: model.Settings{RepairDelay: repairDelay, CollectionEnabled: true},
	}
	f := &fakeFleet{t: t, now: time.Unix(1e9, 0), view: view, controller: controller.New()}
	f.usage = make([]model.Digest, partitionCount)
	f.view.ReadUsage = func() []model.Digest { return f.usage }
	f.addNodes(registrations)
	f.runUntil(time.Second, f.isSettled)
	for partition := range f.view.Map.Partitions() {
		f.usage[partition.ID] = model.Digest{Count: 1, Bytes: bytesPerVnode}
		for _, owner := range partition.Owners {
			f.getNode(int(f.view.Map.GetNode(owner.Node).Disk)).copies[partition.ID] = true
		}
	}
	f.hasData, f.expectedCopyCount = true, 3
	return f
}

func (f *fakeFleet) getNode(number int) *fakeNode { return f.nodes[number-1] }

func (f *fakeFleet) getNodeID(number int) model.NodeID {
	return f.view.Map.FindNodeByDisk(f.getNode(number).registration.Disk).ID
}

func (f *fakeFleet) addNodes(registrations []ring.Registration) {
	for _, registration := range registrations {
		f.nodes = append(f.nodes, &fakeNode{
			registration: registration, copies: map[model.PartitionID]bool{},
			report: wire.NodeReport{Tail: &statusapi.Tail{ID: recoverylog.TailID(registration.Disk)}},
		})
	}
}

func (f *fakeFleet) stopNodes(numbers ...int) {
	for _, number := range numbers {
		f.getNode(number).isStopped = true
	}
}

func (f *fakeFleet) restartNodes(numbers ...int) {
	for _, number := range numbers {
		node := f.getNode(number)
		node.isStopped, node.assignment, node.knownEpoch = false, nil, 0
		node.registration.StartID++
	}
}

func (f *fakeFleet) getEnvironment() ring.Environment {
	environment := ringtest.NewEnvironment(!f.hasData)
	environment.IsCollectionOff = !f.view.Settings.CollectionEnabled
	return environment
}

func (f *fakeFleet) applyChange(change ring.Change) {
	next, err := f.view.Map.Apply(&change, f.getEnvironment())
	require.NoError(f.t, err)
	f.view.Map = next
}

func (f *fakeFleet) getStatus() *statusapi.Status {
	status := f.controller.BuildStatus(f.now, f.view)
	status.Gateways = []statusapi.GatewayStatus{{Name: "gateway-1", IsUp: true}}
	controller.Summarize(status)
	return status
}

func (f *fakeFleet) isSettled() bool { return f.getStatus().IsSettled }

func (f *fakeFleet) countCopiedVnodes() int { return int(f.getStatus().CopiedBytes / bytesPerVnode) }

func (f *fakeFleet) runFor(duration time.Duration) {
	for range duration / controller.StepInterval {
		f.runStep()
	}
}

func (f *fakeFleet) runUntil(timeout time.Duration, condition func() bool) {
	f.t.Helper()
	for range timeout / controller.StepInterval {
		if f.runStep(); condition() {
			return
		}
	}
	f.t.Fatalf("condition is false after %s; status: %+v", timeout, f.getStatus())
}

func (f *fakeFleet) runStep() {
	f.now = f.now.Add(controller.StepInterval)
	for _, node := range f.nodes {
		if !node.isStopped {
			f.sendHeartbeat(node)
			f.reconcileNode(node)
		}
	}
	f.advanceLog()
	for changeCount := 0; ; changeCount++ {
		change := f.controller.Step(f.now, f.view)
		if change == nil {
			break
		}
		require.Less(f.t, changeCount, 100, "the controller proposes without end")
		f.applyChange(*change)
	}
	copyCounts := make([]int, f.view.Map.GetPartitionCount())
	for _, node := range f.nodes {
		for partition := range node.copies {
			if !partition.IsSlot() {
				copyCounts[partition]++
			}
		}
	}
	require.GreaterOrEqual(f.t, slices.Min(copyCounts), f.expectedCopyCount)
}

func (f *fakeFleet) sendHeartbeat(node *fakeNode) {
	node.report.BlobCount, node.report.BlobBytes = int64(len(node.copies)), int64(len(node.copies))*bytesPerVnode
	request := &wire.HeartbeatRequest{
		Registration: node.registration, Report: node.report, KnownEpoch: new(node.knownEpoch),
	}
	if node.assignment != nil {
		request.AssignmentEpoch = node.assignment.Header.Epoch
	}
	reply, err := f.controller.HandleHeartbeat(f.view, request)
	require.NoError(f.t, err)
	node.knownEpoch, node.tailRelease = f.view.Map.GetEpoch(), reply.TailRelease
	if reply.Assignment != nil {
		node.assignment = reply.Assignment
	}
}

// reconcileNode drops what the node no longer holds, copies at most one partition, and confirms.
func (f *fakeFleet) reconcileNode(node *fakeNode) {
	if node.assignment == nil || node.isStuck || node.report.DiskError != "" {
		return
	}
	self := node.assignment.Node
	for partition := range node.copies {
		if !f.view.Map.GetPartition(partition).IsHolder(self.ID) {
			delete(node.copies, partition)
		}
	}
	confirm := &ring.Confirm{Node: self.ID, Incarnation: self.Incarnation, Verifications: node.assignment.Verifications}
	mayCopy := true
	for _, assigned := range node.assignment.Partitions {
		if assigned.Duty != ring.DutyBackfill {
			continue
		}
		isSource := func(other *fakeNode) bool { return !other.isStopped && other.copies[assigned.Partition] }
		if mayCopy && !node.copies[assigned.Partition] &&
			(slices.ContainsFunc(f.nodes, isSource) || f.canDecode(assigned.Partition)) {
			node.copies[assigned.Partition], mayCopy = true, false
			node.report.CopiedBytes += bytesPerVnode
		}
		if node.copies[assigned.Partition] || !f.hasData {
			confirm.Partitions = append(confirm.Partitions,
				ring.Confirmation{Partition: assigned.Partition, Epoch: f.view.Map.GetEpoch()})
		}
	}
	if len(confirm.Partitions)+len(confirm.Verifications) > 0 {
		confirm.CopiedBytes = node.report.CopiedBytes
		f.applyChange(ring.Change{Confirm: confirm})
	}
}

// requireBalanced waits until the cluster is settled, and checks every node's bytes. A fleet of at most
// partitionCount partitions has too few blobs for that, so its vnodes are checked.
func (f *fakeFleet) requireBalanced() {
	f.t.Helper()
	f.runUntil(settleTimeout, f.isSettled)
	status := f.getStatus()
	require.Equal(f.t, statusapi.SafetySafe, status.Safety)
	for _, node := range status.DataNodes {
		if len(f.usage) > partitionCount {
			require.InDelta(f.t, node.ShareBytes, node.AssignedBytes, 0.02*float64(node.ShareBytes), node.Name)
		} else {
			require.InDelta(f.t, node.TargetVnodes, node.VnodeCount, 0.999, node.Name)
		}
		require.Zero(f.t, node.RetainedVnodes, node.Name)
	}
}

func newRackedRegistrations(nodeCount, rackCount int) []ring.Registration {
	registrations := ringtest.NewRegistrations(1, nodeCount)
	for index := range registrations {
		registrations[index].Rack = string(rune('a' + index%rackCount))
	}
	return registrations
}
