package metanode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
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

func TestWitnessRoundWaitsForASecondRack(t *testing.T) {
	placementMap, nodes := newTwoRackMap(t)
	synctest.Test(t, func(t *testing.T) {
		writer := &witnessWriter{callCounts: map[string]int{}, getMap: func() *ring.Map { return placementMap }}
		writer.callNode = func(_ context.Context, address string, _ indexquery.State) witnessOutcome {
			if address == nodes[5].Address {
				time.Sleep(time.Second)
			}
			return witnessOutcome{}
		}
		round := &witnessRound{writer: writer, ctx: t.Context(), candidates: writer.listCandidates(placementMap)}
		round.updateRequiredCount()
		_, err := writer.runner.Run(t.Context(), round)
		require.NoError(t, err)
		require.Contains(t, round.storedAddresses, nodes[5].Address)
	})
}

func TestRestartedGroupWaitsForAllRacksButOne(t *testing.T) {
	placementMap, nodes := newTwoRackMap(t)
	listAwaited := func(silentNodes []ring.Registration) []string {
		return listAwaitedNodes(placementMap,
			func(node *ring.Node) bool { return !slices.Contains(silentNodes, node.Registration) })
	}
	require.Empty(t, listAwaited(nodes[:5]))
	require.Empty(t, listAwaited(nodes[5:]))
	require.Equal(t, []string{nodes[4].Name, nodes[5].Name}, listAwaited(nodes[4:]))
	require.Len(t, listAwaited(nodes), len(nodes))
}
