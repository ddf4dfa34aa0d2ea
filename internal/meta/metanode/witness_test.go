package metanode

import (
	"context"
	"errors"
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
		_, err := writer.runner.Run(ctx, round)
		require.NoError(t, err)
		require.Equal(t, witnessCopyCount, round.storedCount)
		require.GreaterOrEqual(t, time.Since(startedAt), restartDuration, "one node must not count twice")
		require.LessOrEqual(t, time.Since(startedAt), restartDuration+witnessHedgeDelay)
	})
}
