package controller_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

const vnodeCount = 3 * partitionCount

func TestJoinCopiesOnlyTheNewShareInBoundedSteps(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.addNodes(ringtest.NewRegistrations(7, 7))
	f.runFor(time.Second)
	f.addNodes(ringtest.NewRegistrations(8, 8))
	f.runUntil(settleTimeout, func() bool {
		status := f.getStatus()
		require.LessOrEqual(t, status.Movement.RunningVnodes, 8)
		require.Equal(t, 2, status.FailuresTolerated.DataNodes)
		return status.IsSettled
	})
	f.requireBalanced()
	require.Equal(t, vnodeCount/4, f.countCopiedVnodes())
}

func TestShortOutageCopiesNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.stopNodes(1)
	f.runFor(repairDelay - time.Second)
	status := f.getStatus()
	require.Equal(t, "down", status.DataNodes[0].State)
	require.Equal(t, statusapi.SafetyDegraded, status.Safety)
	require.Equal(t, 1, status.FailuresTolerated.DataNodes)
	require.False(t, status.IsSettled)
	require.Contains(t, status.Advice[0].Command, "photostore node retire --wait data-1")
	f.restartNodes(1)
	f.requireBalanced()
	require.Zero(t, f.countCopiedVnodes())
}

func TestDeadNodeIsRepairedByAllPeersDespiteLeaderChanges(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 8))
	f.stopNodes(1)
	for range 4 {
		f.runFor(repairDelay / 3)
		f.controller = controller.New()
	}
	require.True(t, f.view.Map.GetNode(1).Health.IsDead)
	f.requireBalanced()
	require.Equal(t, vnodeCount/8, f.countCopiedVnodes())
	for _, node := range f.nodes[1:] {
		require.Positive(t, node.report.CopiedBytes)
	}
	f.restartNodes(1)
	f.requireBalanced()
	require.Equal(t, vnodeCount/8, f.getStatus().DataNodes[0].VnodeCount)
}

func TestWipedAndFailedDisksAreRepairedWithoutDelay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.view.Settings.RepairDelay = 24 * time.Hour
	f.expectedCopyCount = 2
	clear(f.getNode(1).copies)
	f.getNode(1).registration.Disk = 100
	f.restartNodes(1)
	f.requireBalanced()
	require.Equal(t, vnodeCount/6, f.countCopiedVnodes())
	require.Len(t, f.getStatus().DataNodes, 6, "the old identity is forgotten")

	f.getNode(2).report.DiskError = "fsync: input/output error"
	f.requireBalanced()
	require.Zero(t, f.getStatus().DataNodes[0].VnodeCount)
	require.Contains(t, f.getStatus().Advice[0].Problem, "data-2: the disk has failed")
}

func TestWritesContinueWhileAnyThreeNodesAreLive(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		registrations []ring.Registration
		stopped       []int
	}{
		"3 of 6":          {ringtest.NewRegistrations(1, 6), []int{1, 2, 3}},
		"9 of 12":         {ringtest.NewRegistrations(1, 12), []int{1, 2, 3, 4, 5, 6, 7, 8, 9}},
		"1 rack of 3":     {newRackedRegistrations(6, 3), []int{1, 4}},
		"2 racks of 3":    {newRackedRegistrations(9, 3), []int{1, 2, 4, 5, 7, 8}},
		"a one-node rack": {newRackedRegistrations(4, 3), []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, partitionCount, testCase.registrations)
			f.stopNodes(testCase.stopped...)
			f.runFor(2 * time.Second)
			require.GreaterOrEqual(t, len(f.view.Map.ListWritablePartitions()), partitionCount/32)
			for _, id := range f.view.Map.ListWritablePartitions() {
				for _, owner := range f.view.Map.GetPartition(id).Owners {
					require.NotContains(t, testCase.stopped, int(f.view.Map.GetNode(owner.Node).Disk))
				}
			}
			f.runFor(repairDelay / 2)
			f.restartNodes(testCase.stopped...)
			f.requireBalanced()
			require.Zero(t, f.countCopiedVnodes())
		})
	}
}

func TestDeadRackIsRepairedAndTheSpreadRestored(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newRackedRegistrations(6, 3))
	f.stopNodes(1, 4)
	f.runFor(repairDelay)
	f.requireBalanced()
	require.Equal(t, partitionCount, f.countCopiedVnodes())
	f.restartNodes(1, 4)
	f.requireBalanced()
	for partition := range f.view.Map.Partitions() {
		racks := map[string]bool{}
		for _, owner := range partition.Owners {
			racks[f.view.Map.GetNode(owner.Node).Rack] = true
		}
		require.Len(t, racks, 3)
	}
}

func TestFullRackTakesNoWritesAndOthersDo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newRackedRegistrations(6, 3))
	f.getNode(1).report.IsFull, f.getNode(4).report.IsFull = true, true
	f.runFor(2 * repairDelay)
	require.NotEmpty(t, f.view.Map.ListWritablePartitions())
	status := f.getStatus()
	require.Equal(t, partitionCount, status.Partitions.ByCopyCount[3])
	require.Equal(t, statusapi.SafetyDegraded, status.Safety, "new blobs are in two racks of three")
	require.Equal(t, 2, status.Spread.VerifiedDomainCount)
	f.getNode(1).report.IsFull, f.getNode(4).report.IsFull = false, false
	f.requireBalanced()
	require.Zero(t, f.countCopiedVnodes())
}

func TestRepairDoesNotWaitForADownReceiver(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 8))
	f.view.Settings.RepairDelay = 24 * time.Hour
	f.stopNodes(2)
	f.runFor(3 * time.Second)
	f.getNode(1).report.DiskError = "failed"
	f.runUntil(time.Minute, func() bool {
		status := f.getStatus()
		return status.DataNodes[0].VnodeCount == 0 && status.Movement.RunningVnodes == 0
	})
	f.restartNodes(2)
	f.requireBalanced()
}

func TestRepairPrecedesRebalancing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.addNodes(ringtest.NewRegistrations(7, 9))
	f.runFor(2500 * time.Millisecond)
	f.getNode(1).report.DiskError = "failed"
	f.runUntil(time.Minute, func() bool { return f.getStatus().Safety == statusapi.SafetyDegraded })
	f.runUntil(time.Minute, func() bool { return f.getStatus().Safety == statusapi.SafetySafe })
	require.Positive(t, f.getStatus().Movement.PlannedVnodes)
	f.requireBalanced()
}

func TestShortOutageDoesNotDelayRebalancing(t *testing.T) {
	t.Parallel()
	measureJoin := func(stopped ...int) time.Duration {
		f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
		f.view.Settings.RepairDelay = 24 * time.Hour
		f.stopNodes(stopped...)
		f.addNodes(ringtest.NewRegistrations(7, 8))
		f.getNode(8).isStuck = true
		start := f.now
		f.runUntil(settleTimeout, func() bool { return len(f.getNode(7).copies) >= partitionCount/4 })
		return f.now.Sub(start)
	}
	require.Less(t, measureJoin(1), 2*measureJoin())
}

func TestRetiringADownNodeRepairsItAtOnce(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.view.Settings.RepairDelay = 24 * time.Hour
	f.stopNodes(1)
	f.runFor(2 * time.Second)
	f.applyChange(ring.Change{Retire: []model.NodeID{1}})
	f.runStep()
	require.Equal(t, vnodeCount/6, f.getStatus().Movement.RepairVnodes)
	f.requireBalanced()
	require.Equal(t, "retired", f.getStatus().DataNodes[0].State)
}

func TestStalledMoveIsNamedAndFreesItsWindow(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.addNodes(ringtest.NewRegistrations(7, 7))
	f.getNode(7).isStuck = true
	f.runFor(50 * time.Second)
	window := f.getStatus().Movement.RunningVnodes
	f.runFor(10 * time.Minute)
	status := f.getStatus()
	require.Equal(t, 4*window, status.Movement.RunningVnodes)
	require.Contains(t, status.Advice[0].Problem, "data-7: backfill has made no progress")
	f.getNode(7).isStuck = false
	f.requireBalanced()
}

func TestPauseStartsNoRebalancing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.view.Settings.BackgroundPaused = true
	f.addNodes(ringtest.NewRegistrations(7, 7))
	f.runFor(time.Minute)
	require.Zero(t, f.getStatus().Movement.RunningVnodes)
	require.False(t, f.isSettled())
	f.view.Settings.BackgroundPaused = false
	f.requireBalanced()
}

func TestCopiedBytesSurviveALeaderChangeAndAForgottenNode(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	for _, id := range []model.NodeID{1, 2} {
		f.applyChange(ring.Change{Retire: []model.NodeID{id}})
		f.requireBalanced()
	}
	expected := f.getStatus().CopiedBytes
	require.Positive(t, f.view.Map.GetNode(2).CopiedBytes)

	f.stopNodes(2)
	f.controller = controller.New()
	require.Equal(t, expected, f.getStatus().CopiedBytes, "before the first heartbeat")
	f.runFor(repairDelay)
	f.applyChange(ring.Change{Forget: []model.NodeID{2}})
	require.Equal(t, expected, f.getStatus().CopiedBytes)
}

func TestPreviewMatchesRetirement(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.runStep()
	change := ring.Change{Retire: []model.NodeID{1}}
	preview, err := f.controller.PreviewChange(f.view, &change)
	require.NoError(t, err)
	require.True(t, f.isSettled())
	f.applyChange(change)
	f.requireBalanced()
	require.Equal(t, preview.MovedVnodes, f.countCopiedVnodes())
	require.Equal(t, preview.MovedBytes, f.getStatus().CopiedBytes)

	var decoded statusapi.Status
	require.NoError(t, codec.Unmarshal(codec.Marshal(f.getStatus()), &decoded))
	require.Equal(t, f.getStatus(), &decoded)
	require.Equal(t, "retired", decoded.DataNodes[0].State)
}

func TestPartlyAssignedNewClusterLacksNoCopyAndIsUnsettled(t *testing.T) {
	t.Parallel()
	placementMap := ringtest.NewMap(t, partitionCount, 3, ringtest.NewRegistrations(1, 3))
	placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, ringtest.NewMove(placementMap, 0, 1, 2, 3))
	view := controller.View{Map: placementMap, ReadUsage: func() []model.Digest { return nil }}
	status := controller.New().BuildStatus(time.Time{}, view)
	controller.Summarize(status)
	require.Equal(t, partitionCount, status.Partitions.ByCopyCount[3])
	require.False(t, status.IsSettled)
}

func TestNewLeaderIsNotSafeBeforeTheNodesReport(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.controller = controller.New()
	require.Equal(t, statusapi.SafetyUnknown, f.getStatus().Safety)
	f.runStep()
	require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
}

func TestPausedLeaderMarksNoNodeDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	require.Nil(t, f.controller.Step(f.now.Add(time.Hour), f.view))
}

func TestDiskOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	_, err := f.controller.HandleHeartbeat(f.view,
		&wire.HeartbeatRequest{Cluster: 2, Registration: ringtest.NewRegistration(4)})
	require.Equal(t, model.CodeWrongCluster, model.CodeOf(err))
	require.Nil(t, f.controller.Step(f.now, f.view))
}

func TestRandomEventsKeepThreeCopiesAndConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			registrations := newRackedRegistrations(40, 1+random.IntN(4))
			f := newFleet(t, 64, registrations[:4+random.IntN(6)])
			for range 30 {
				number := 1 + random.IntN(len(f.nodes))
				switch random.IntN(8) {
				case 0:
					f.addNodes(registrations[len(f.nodes):][:1])
				case 1, 2:
					f.stopNodes(number)
				case 3, 4:
					f.restartNodes(number)
				case 5:
					// A refusal, because too few nodes would remain, leaves the map unchanged.
					f.view.Map, _ = f.view.Map.Apply(&ring.Change{Retire: []model.NodeID{f.getNodeID(number)}},
						f.getEnvironment())
				case 6:
					f.controller = controller.New()
				case 7:
					f.getNode(number).report.IsFull = !f.getNode(number).report.IsFull
				}
				duration := time.Duration(1+random.IntN(80)) * controller.StepInterval
				f.runFor(duration)
				if duration > 5*time.Second && countStorableNodes(f.view.Map) >= 3 {
					require.NotEmpty(t, f.view.Map.ListWritablePartitions())
				}
			}
			for index, node := range f.nodes {
				node.report.IsFull = false
				f.restartNodes(index + 1)
			}
			f.requireBalanced()
		})
	}
}

func countStorableNodes(placementMap *ring.Map) int {
	count := 0
	for node := range placementMap.Nodes() {
		if node.CanStore() && node.State != ring.NodeRetired {
			count++
		}
	}
	return count
}

// BenchmarkThousandNodes measures the leader's work at 1,000 nodes and 65,536 partitions.
func BenchmarkThousandNodes(b *testing.B) {
	f := newFleet(b, 65536, newRackedRegistrations(1000, 20))
	f.runStep()
	b.Run("heartbeat", func(b *testing.B) {
		for b.Loop() {
			f.sendHeartbeat(f.getNode(1))
		}
	})
	b.Run("heartbeat_with_assignment", func(b *testing.B) {
		for b.Loop() {
			f.getNode(1).assignment = nil
			f.sendHeartbeat(f.getNode(1))
		}
	})
	b.Run("idle_step", func(b *testing.B) {
		for b.Loop() {
			f.controller.Step(f.now, f.view)
		}
	})
	loss := ring.Change{
		Loss: &ring.Loss{Node: f.view.Map.GetPartition(0).Owners[0].Node, Partitions: []model.PartitionID{0}},
	}
	b.Run("apply_change", func(b *testing.B) {
		for b.Loop() {
			f.applyChange(loss)
		}
	})
	b.Run("step_after_change", func(b *testing.B) {
		for b.Loop() {
			f.applyChange(loss)
			f.controller.Step(f.now, f.view)
		}
	})
	b.Run("encode_map", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(codec.Marshal(f.view.Map.DeltaSince(0)))), "bytes")
		}
	})
}

func TestNodesThatJoinInASeriesShareOnePlan(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 30))
	for number := 31; number <= 40; number++ {
		f.addNodes(ringtest.NewRegistrations(number, number))
		f.runFor(6 * time.Second)
	}
	f.requireBalanced()
	// Only the first node, which starts before the series is known, gets more than its final share.
	require.LessOrEqual(t, f.countCopiedVnodes(), vnodeCount/4+vnodeCount/31-vnodeCount/40+1)
}
