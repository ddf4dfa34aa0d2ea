package dataclient

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/controller"
)

const zonedNodeCount = 30

func isInLastZone(id model.NodeID) bool { return id%3 == 0 }

func startZonedCluster(t *testing.T) *fakeCluster {
	return startLabelledCluster(t, zonedNodeCount, func(id model.NodeID) string { return fmt.Sprint("zone-", id%3) })
}

// newProbedSelector returns a selector whose probes never end, and the nodes for which one has started.
func newProbedSelector(checkRoute func(string)) (*NodeSelector, *[]model.NodeID) {
	selector, probed := NewNodeSelector(newSystemRandomness(), checkRoute, nil), new([]model.NodeID)
	selector.domains.startProbe.Store(new(func(_ *domainHealth, node model.NodeID) { *probed = append(*probed, node) }))
	return selector, probed
}

// answerOutsideLastZone returns the call to the last zone.
func answerOutsideLastZone(plan *WritePlan, calls []WriteCall, now time.Duration) (pending WriteCall) {
	for _, call := range calls {
		if isInLastZone(call.GetNode().ID) {
			pending = call
		} else {
			plan.RecordOutcome(now, call, model.Ack{}, nil)
		}
	}
	return pending
}

func TestOneLateCallTeachesEveryRequestThatAZoneIsSilent(t *testing.T) {
	placementMap := startZonedCluster(t).GetMap()
	selector, probed := newProbedSelector(func(address string) { t.Errorf("the route to %s was checked", address) })
	late := selector.PlanWrite(time.Second, model.BlobRef{Size: 1})
	pending := answerOutsideLastZone(&late, late.Advance(time.Second, placementMap, 1).Calls, time.Second+1)
	now := 2 * time.Second
	require.Empty(t, late.Advance(now, placementMap, 1).Calls, "no partition avoids the zone")
	require.Equal(t, []model.NodeID{pending.GetNode().ID}, *probed)

	held := selector.PlanWrite(now, model.BlobRef{Size: 1})
	require.Equal(t, WriteStep{NeedsMap: true, IsHeld: true}, held.Advance(now, placementMap, 1))
	for partition := range placementMap.Partitions() {
		var order readOrder
		order.listHolders(selector, placementMap, model.NewBlobID(1, partition.ID, 256, [12]byte{}), now)
		require.True(t, isInLastZone(order.unasked[2].ID))
	}

	late.RecordOutcome(now, pending, model.Ack{}, nil)
	require.Len(t, held.Advance(now, placementMap, 1).Calls, testReplicaCount, "one answer ends the suspicion")
}

func TestFailedNodeDoesNotMakeAnAnsweringZoneSuspect(t *testing.T) {
	placementMap := startZonedCluster(t).GetMap()
	selector, probed := newProbedSelector(func(string) {})
	plan := selector.PlanWrite(time.Second, model.BlobRef{Size: 1})
	pending := answerOutsideLastZone(&plan, plan.Advance(time.Second, placementMap, 1).Calls, time.Second+1)
	selector.domains.getHealth(placementMap, 3).recordAnswer(time.Second + 1)
	plan.RecordOutcome(time.Second+2, pending, model.Ack{}, model.Errorf(model.CodeUnavailable, "the node has stopped"))
	require.Empty(t, *probed)
	require.Len(t, plan.Advance(time.Second+2, placementMap, 1).Calls, testReplicaCount)
}

// The controller's clock stands still, so no timeout of heartbeats can end: only the report can cause substitutes.
func TestWritesContinueOnSubstitutesThatTheirReportHasCaused(t *testing.T) {
	cluster, leader := startZonedCluster(t), controller.New()
	client := cluster.newClient(0)
	client.WatchDomains(t.Context(), func(_ context.Context, node model.NodeID) {
		if !isInLastZone(node) {
			return // A busy machine has delayed the pings.
		}
		getView := func() controller.View {
			return controller.View{Map: cluster.current.Load(), Settings: model.Settings{RepairDelay: time.Hour}}
		}
		leader.ReportSilentDomain(getView(), node)
		for change := leader.StepFailures(time.Unix(1, 0), getView()); change != nil; {
			cluster.applyChange(t, *change)
			change = leader.StepFailures(time.Unix(1, 0), getView())
		}
	})
	blob := cluster.writeText(t, cluster.newClient(0), "before")
	for id, node := range cluster.nodes {
		if isInLastZone(id) {
			node.server.Close()
		}
	}
	var writers sync.WaitGroup
	for range 20 {
		writers.Go(func() {
			assert.Eventually(t, func() bool {
				stored, err := client.WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("during")))
				proof := stored.Placement
				return err == nil && cluster.current.Load().CheckAcks(stored.Ref.ID, proof.Acks, proof.Epoch) == nil
			}, time.Minute, time.Millisecond)
		})
	}
	writers.Wait()
	requireText(t, client, blob, 0, "before")
	require.Eventually(t, func() bool { return !client.domains.hasProbe() }, time.Minute, time.Millisecond)
	for node := range cluster.GetMap().Nodes() {
		require.Equal(t, isInLastZone(node.ID), node.Health.IsDown)
	}
}

func TestProbeOfAHealthyZoneEndsAtItsFirstAnswer(t *testing.T) {
	cluster := startZonedCluster(t)
	client := cluster.newClient(0)
	client.WatchDomains(t.Context(), func(context.Context, model.NodeID) {})
	client.domains.suspectIfSilent(&nodeCall{
		node: &ring.Node{ID: 3}, domain: client.domains.getHealth(cluster.GetMap(), 3), startedAt: client.getTime(),
	})
	require.Eventually(t, func() bool { return !client.domains.hasProbe() }, time.Minute, time.Millisecond)
	require.NotZero(t, client.domains.getHealth(cluster.GetMap(), 3).answeredAt.Load())
}
