package controller_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

// newLoggingFleet returns a fleet that has its first log nodes.
func newLoggingFleet(t *testing.T, nodeCount, rackCount int) *fakeFleet {
	f := newFleet(t, 16, newRackedRegistrations(nodeCount, rackCount))
	f.view.Log = &controller.LogView{}
	f.runFor(time.Second)
	require.Equal(t, 1, f.logChangeCount)
	return f
}

// advanceLog stores one entry if the running nodes can, and commits the controller's next log nodes.
func (f *fakeFleet) advanceLog() {
	log := f.view.Log
	if log == nil {
		return
	}
	isRunning := func(node recoverylog.Node) bool {
		fake := f.getNode(int(node.Disk))
		return !fake.isStopped && fake.report.Tail.ID == node.Tail
	}
	if set := log.GetSetAfter(log.StoredIndex); len(set.Nodes) == 0 || set.IsWriteQuorum(isRunning) {
		log.StoredIndex++
	}
	if command := f.controller.PlanLogNodes(f.view); command != nil {
		require.Equal(f.t, log.ChangedAt, command.Replaces)
		require.Equal(f.t, log.ChangedAt > log.StoredIndex, command.KeepsEarlierSets)
		log.LogNodes = log.BuildSuccessor(command, max(log.StoredIndex, log.ChangedAt, log.AbandonedAt)+1)
		f.logChangeCount++
	}
}

func (f *fakeFleet) listLogNodes() (numbers []int) {
	for _, node := range f.view.Log.Current.Nodes {
		numbers = append(numbers, int(node.Disk))
	}
	return numbers
}

func TestImpairedLogNodeIsReplacedOnce(t *testing.T) {
	for name, impair := range map[string]func(node *fakeNode, isImpaired bool){
		"down": func(node *fakeNode, isImpaired bool) { node.isStopped = isImpaired },
		"slow": func(node *fakeNode, isImpaired bool) { node.report.IsSlow = isImpaired },
		"failed file": func(node *fakeNode, isImpaired bool) {
			node.report.Tail.Error = map[bool]string{true: "input/output error"}[isImpaired]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoggingFleet(t, 15, 3)
			require.Len(t, f.listLogNodes(), 12)
			number := f.listLogNodes()[0]
			f.getNode(number).report.Tail.HasLogDirectory = name != "slow" // It is the better node whenever it works.
			for round := range 8 {
				impair(f.getNode(number), round%2 == 0)
				f.runFor(5 * time.Second)
				require.NotContains(t, f.listLogNodes(), number)
			}
			require.Equal(t, 2, f.logChangeCount)
			f.runFor(2 * time.Minute)
			require.Equal(t, name != "slow", slices.Contains(f.listLogNodes(), number))
		})
	}
}

func TestLogNodeWithANewFileIsNamedByIt(t *testing.T) {
	f := newLoggingFleet(t, 3, 1)
	f.getNode(2).report.Tail.ID = 99
	f.runFor(time.Second)
	require.Equal(t, []int{1, 3, 2}, f.listLogNodes())
	require.EqualValues(t, 99, f.view.Log.Current.Nodes[2].Tail)
}

// The first change rests on the last reports of two processes that have died, and names their lost files.
func TestUnstoredSetWithoutAQuorumIsReplaced(t *testing.T) {
	f := newLoggingFleet(t, 3, 1)
	f.stopNodes(2, 3)
	f.getNode(1).report.Tail.ID = 97
	f.runFor(time.Minute)
	require.Equal(t, 2, f.logChangeCount)

	f.getNode(2).report.Tail, f.getNode(3).report.Tail = &statusapi.Tail{ID: 98}, &statusapi.Tail{ID: 99}
	f.getNode(2).isStopped, f.getNode(3).isStopped = false, false
	f.runFor(time.Minute)
	isNew := func(node recoverylog.Node) bool { return node.Tail >= 97 }
	require.True(t, f.view.Log.Current.IsWriteQuorum(isNew))
	require.Len(t, f.view.Log.Intermediate, 1, "a set that has a quorum is kept until it is stored")
}

func TestAbandonedLogNodesAreReplacedByThoseThatWork(t *testing.T) {
	f := newLoggingFleet(t, 4, 1)
	f.stopNodes(1, 2, 3)
	f.runFor(5 * time.Second)
	require.Equal(t, 1, f.logChangeCount)
	f.view.Log.AbandonedAt = f.view.Log.StoredIndex + 1
	f.runFor(time.Second)
	require.Equal(t, []int{4}, f.listLogNodes())
	require.Equal(t, 2, f.logChangeCount)
}

// newFleetWithoutTenRacks has one position for each of twelve racks, and the two that remain would be no write quorum.
func newFleetWithoutTenRacks(t *testing.T, format model.Format) *fakeFleet {
	registrations := newRackedRegistrations(18, 12)
	for index := 12; index < len(registrations); index++ {
		registrations[index].Rack = registrations[index%2].Rack
	}
	f := newFleet(t, 16, registrations)
	f.view.Log, f.view.State.Format = &controller.LogView{}, format
	f.runFor(time.Second)
	require.True(t, f.getStatus().LogNodes.IsWide)
	f.stopNodes(3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	f.runFor(10 * time.Second)
	return f
}

func TestAbsentLogNodesLoseTheirPositionsIfTheLogCanLeaveAtOnce(t *testing.T) {
	f := newFleetWithoutTenRacks(t, model.Format6)
	require.ElementsMatch(t, []int{1, 2, 13, 14, 15, 16, 17, 18}, f.listLogNodes())
}

func TestAbsentLogNodesKeepTheirPositionsInFormat5(t *testing.T) {
	require.Equal(t, 1, newFleetWithoutTenRacks(t, model.Format5).logChangeCount)
}

func TestFirstSetHasPositionsForTheNodesThatAreDown(t *testing.T) {
	f := newFleet(t, 16, newRackedRegistrations(3, 1))
	f.stopNodes(1, 2)
	f.runFor(10 * time.Second)
	f.controller, f.view.Log = controller.New(), &controller.LogView{}
	f.runFor(10 * time.Second)
	require.Empty(t, f.listLogNodes())

	f.getNode(1).isStopped = false
	f.runFor(10 * time.Second)
	require.ElementsMatch(t, []int{1, 2, 3}, f.listLogNodes())
	require.Equal(t, 2, f.view.Log.Current.QuorumSize)
}

func TestSmallClusterKeepsALogNodeUntilItIsDead(t *testing.T) {
	f := newLoggingFleet(t, 6, 6)
	f.stopNodes(1)
	f.controller = controller.New()
	f.runFor(repairDelay / 2)
	require.Len(t, f.listLogNodes(), 6)
	f.runFor(repairDelay)
	require.Equal(t, []int{2, 3, 4, 5, 6}, f.listLogNodes())
}

func TestRetirementWaitsUntilASegmentCoversTheNodesFrames(t *testing.T) {
	f := newLoggingFleet(t, 6, 6)
	f.view.Log.SegmentEnd = f.view.Log.StoredIndex
	id := f.getNodeID(1)
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	f.runFor(time.Minute)
	require.NotContains(t, f.listLogNodes(), 1)
	require.Zero(t, f.getStatus().DataNodes[0].VnodeCount+f.getStatus().DataNodes[0].RetainedVnodes)
	require.Equal(t, ring.NodeRetiring, f.view.Map.GetNode(id).State)
	require.Nil(t, f.getNode(1).tailRelease)

	f.view.Log.SegmentEnd = f.view.Log.ChangedAt
	f.runFor(time.Second)
	require.Equal(t, ring.NodeRetired, f.view.Map.GetNode(id).State)
	require.Equal(t, &recoverylog.Position{Index: uint64(f.view.Log.SegmentEnd)}, f.getNode(1).tailRelease)
	require.Nil(t, f.getNode(2).tailRelease)
}

func (f *fakeFleet) GetLogView() *controller.LogView { return f.view.Log }

func (f *fakeFleet) ProposeLogNodes(context.Context, *indexcmd.SetLogNodes) error {
	return errors.ErrUnsupported
}

func TestStatusWarnsWhileTheLogNodesTolerateLess(t *testing.T) {
	f := newLoggingFleet(t, 6, 6)
	require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
	for number, expectedProblem := range []string{
		"tolerates 1 more failures instead of 2", "tolerates 0 more", "after a restart",
		"no change can be acknowledged",
	} {
		f.nodes[number].report.Tail.Error = "input/output error"
		f.runFor(time.Second)
		status := f.getStatus()
		require.Contains(t, fmt.Sprint(status.Advice), expectedProblem)
		require.Contains(t, fmt.Sprint(status.Advice), "input/output error")
		require.NotEqual(t, statusapi.SafetySafe, status.Safety)
		require.Equal(t, number == 3, status.Clients.Writes.State == statusapi.ServiceRefused)
	}
}

func TestStatusNamesTheFormerSetWhileItBlocksTheLog(t *testing.T) {
	f := newLoggingFleet(t, 15, 3)
	f.runFor(time.Second)
	f.stopNodes(f.listLogNodes()...)
	f.runFor(10 * time.Second)
	require.Less(t, f.view.Log.StoredIndex, f.view.Log.ChangedAt)
	status := f.getStatus()
	require.Zero(t, status.LogNodes.CountUpNodes())
	require.Contains(t, fmt.Sprint(status.Advice), "photostore member confirm")
}

func TestStopIsRefusedIfItLeavesNoLogQuorum(t *testing.T) {
	f := newLoggingFleet(t, 6, 6)
	for _, node := range f.nodes[:3] {
		node.report.Tail.Error = "input/output error"
	}
	f.runFor(time.Second)
	runner, assessed := controller.NewRunner(f, slog.New(slog.DiscardHandler)), make(chan *statusapi.StopAssessment)
	go func() {
		assessment, _ := runner.AssessStop(t.Context(), []model.NodeID{f.getNodeID(4)})
		assessed <- assessment
	}()
	for {
		select {
		case assessment := <-assessed:
			require.Contains(t, assessment.Reason, "log nodes")
			return
		case <-time.After(time.Millisecond):
			for _, node := range f.nodes {
				_, err := runner.HandleHeartbeat(&wire.HeartbeatRequest{Registration: node.registration,
					Report: node.report})
				require.NoError(t, err)
			}
		}
	}
}

// A node that has returned from a crash loop stays dead for some time. A small set needs it all the same.
func TestReturnedNodeFillsASmallSetOfLogNodes(t *testing.T) {
	const returned, retiring = 5, 6
	f := newLoggingFleet(t, 6, 6)
	f.view.Log.SegmentEnd = f.view.Log.StoredIndex
	for range 4 {
		f.stopNodes(returned)
		f.runFor(repairDelay / 2)
		f.restartNodes(returned)
		f.runFor(2 * time.Second)
	}
	health := f.view.Map.GetNode(f.getNodeID(returned)).Health
	require.True(t, health.IsDead && !health.IsDown, "%+v", health)
	f.applyChange(ring.Change{Retire: []model.NodeID{f.getNodeID(retiring)}})
	f.runFor(2 * time.Second)

	isWorking := func(node recoverylog.Node) bool { return !slices.Contains([]int{1, 2}, int(node.Disk)) }
	require.True(t, f.view.Log.Current.IsWriteQuorum(isWorking), "log nodes %v", f.listLogNodes())
}
