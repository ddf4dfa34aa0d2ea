package metanode

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/test/knownbug"
)

// The first node is frozen, and the second refuses its calls until it has restarted.
func TestWitnessRoundCallsARestartedNodeAgain(t *testing.T) {
	const restartDuration = 200 * time.Millisecond
	nodes := ringtest.NewRegistrations(1, 3)
	placementMap := ringtest.NewMap(t, 16, 3, nodes)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), witnessTimeout)
		defer cancel()
		startedAt := time.Now()
		writer := &witnessWriter{callCounts: map[string]int{}, getMap: func() *ring.Map { return placementMap }}
		writer.callNode = func(ctx context.Context, address string, _ indexquery.State) witnessOutcome {
			switch {
			case address == nodes[0].Address:
				<-ctx.Done()
				return witnessOutcome{callErr: ctx.Err()}
			case address == nodes[1].Address && time.Since(startedAt) < restartDuration:
				return witnessOutcome{callErr: errors.New("connection refused")}
			}
			return witnessOutcome{}
		}
		round := &witnessRound{writer: writer, ctx: ctx, candidates: writer.listCandidates(placementMap)}
		round.startedAt = startedAt.Add(-witnessSpreadTimeout) // The round waits only for the required copies.
		round.updateRequiredCount()
		_, err := writer.runner.Run(ctx, round)
		require.NoError(t, err)
		require.Equal(t, witnessCopyCount, round.storedCount)
		require.GreaterOrEqual(t, time.Since(startedAt), restartDuration, "one node must not count twice")
		require.LessOrEqual(t, time.Since(startedAt), restartDuration+witnessHedgeDelay)
	})
}

// newTwoRackMap returns a map whose last node is alone in its rack.
func newTwoRackMap(t *testing.T) (*ring.Map, []ring.Registration) {
	nodes := ringtest.NewRegistrations(1, 6)
	for index := range nodes {
		nodes[index].Rack = fmt.Sprint("rack-", index/5)
	}
	return ringtest.NewMap(t, 16, 3, nodes), nodes
}

// runWitnessRound returns the addresses that stored a witness and the duration of the round, if each node's
// sync takes its value in delays.
func runWitnessRound(
	t *testing.T, placementMap *ring.Map, delays map[string]time.Duration,
) (addresses []string, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		writer := &witnessWriter{callCounts: map[string]int{}, getMap: func() *ring.Map { return placementMap }}
		writer.callNode = func(ctx context.Context, address string, _ indexquery.State) witnessOutcome {
			return witnessOutcome{callErr: wait.Sleep(ctx, delays[address])}
		}
		round := &witnessRound{
			writer: writer, ctx: t.Context(), startedAt: time.Now(), candidates: writer.listCandidates(placementMap),
		}
		round.updateRequiredCount()
		if _, err := writer.runner.Run(t.Context(), round); err != nil {
			require.ErrorIs(t, err, errEnoughWitnesses)
		}
		addresses, duration = round.storedAddresses, time.Since(round.startedAt)
	})
	return addresses, duration
}

func TestWitnessRoundWaitsForASecondRack(t *testing.T) {
	placementMap, nodes := newTwoRackMap(t)
	delays := map[string]time.Duration{nodes[5].Address: witnessSpreadTimeout - time.Millisecond}
	addresses, _ := runWitnessRound(t, placementMap, delays)
	require.Contains(t, addresses, nodes[5].Address)
}

func TestWitnessRoundEndsWithoutAHungRack(t *testing.T) {
	placementMap, nodes := newTwoRackMap(t)
	addresses, duration := runWitnessRound(t, placementMap, map[string]time.Duration{nodes[5].Address: time.Minute})
	require.Len(t, addresses, 5)
	require.Equal(t, witnessSpreadTimeout, duration)
}

// For every set of silent nodes: the group serves if P6 demands it, and then a node with the witness has reported.
func TestRestartedGroupWaitsOnlyBeyondItsFaultTolerance(t *testing.T) {
	placementMap, nodes := newTwoRackMap(t)
	witnessAddresses, duration := runWitnessRound(t, placementMap, nil)
	require.Zero(t, duration)
	const secondRackMask = 1 << 5
	for silentMask := range uint(1) << len(nodes) {
		hasReported := func(address string) bool {
			index := slices.IndexFunc(nodes, func(node ring.Registration) bool { return node.Address == address })
			return silentMask>>index&1 == 0
		}
		names := listAwaitedNodes(placementMap, func(node *ring.Node) bool { return hasReported(node.Address) })
		if silentCount := bits.OnesCount(silentMask); silentCount < 3 || silentMask&secondRackMask == 0 {
			require.Empty(t, names, "silent nodes %06b", silentMask)
			require.True(t, slices.ContainsFunc(witnessAddresses, hasReported), "silent nodes %06b", silentMask)
		} else {
			require.Len(t, names, silentCount, "silent nodes %06b", silentMask)
		}
	}
}

// listAwaitedWithHealth is listAwaitedNodes for a map of four nodes, whose first has health and whose first
// silentCount are unchecked.
func listAwaitedWithHealth(t *testing.T, health ring.Health, silentCount int) []string {
	nodes := ringtest.NewRegistrations(1, 4)
	placementMap := ringtest.NewMap(t, 16, 3, nodes)
	placementMap.FindNodeByName(nodes[0].Name).Health = health
	return listAwaitedNodes(placementMap, func(node *ring.Node) bool {
		return slices.ContainsFunc(nodes[silentCount:], func(other ring.Registration) bool {
			return other.Name == node.Name
		})
	})
}

func TestRestartedGroupCountsDownNodesUntilTheyAreDead(t *testing.T) {
	require.Len(t, listAwaitedWithHealth(t, ring.Health{IsDown: true}, 3), 3)
	require.Empty(t, listAwaitedWithHealth(t, ring.Health{IsDown: true}, 2))
	require.Empty(t, listAwaitedWithHealth(t, ring.Health{IsDown: true, IsDead: true}, 3))
}

// A node that joined in the lost entries is not in the rolled-back map.
func TestKnownBugRollbackIsUnnoticedIfAWitnessJoinedInLostEntries(t *testing.T) {
	nodes := ringtest.NewRegistrations(1, 4)
	witnessAddresses, _ := runWitnessRound(t, ringtest.NewMap(t, 16, 3, nodes),
		map[string]time.Duration{nodes[0].Address: time.Minute})
	require.Len(t, witnessAddresses, 3)
	names := listAwaitedNodes(ringtest.NewMap(t, 16, 3, nodes[:3]), func(node *ring.Node) bool {
		return !slices.Contains(witnessAddresses, node.Address)
	})
	var violation error
	if len(names) == 0 {
		violation = fmt.Errorf("the rolled-back group serves while all witnesses %v are silent", witnessAddresses)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestRestartedGroupIgnoresDeadNodesWhoseAddressesWereReused(t *testing.T) {
	nodes := ringtest.NewRegistrations(1, 6)
	placementMap := ringtest.NewMap(t, 16, 3, nodes)
	for index, registration := range nodes[:3] {
		node := placementMap.FindNodeByName(registration.Name)
		node.Address, node.Health = nodes[index+3].Address, ring.Health{IsDown: true, IsDead: true}
	}
	require.Empty(t, listAwaitedNodes(placementMap, isNodeUp))
}

// A replaced node is up in the map until its heartbeats are missed.
func TestWitnessRoundCountsAReusedAddressOnce(t *testing.T) {
	nodes := ringtest.NewRegistrations(1, 4)
	nodes[0].Address = nodes[1].Address
	addresses, _ := runWitnessRound(t, ringtest.NewMap(t, 16, 3, nodes),
		map[string]time.Duration{nodes[3].Address: time.Millisecond})
	require.ElementsMatch(t, []string{nodes[1].Address, nodes[2].Address, nodes[3].Address}, addresses)
}
