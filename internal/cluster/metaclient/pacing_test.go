package metaclient

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/quorumread"
)

// instantMember is a group of one voter that answers at once.
type instantMember struct {
	networkEnvironment
	roundCount *atomic.Int32
}

func (instantMember) HandleState(*indexquery.State) {}

func (m instantMember) StartQuorumCall(
	_ string, request *quorumread.Request, complete func(*quorumread.Response, error),
) {
	m.roundCount.Add(1)
	complete(&quorumread.Response{
		MemberID: 1, Voters: []uint64{1}, Probe: quorumread.Probe{HoldsWitness: true},
		Results: make([]indexquery.ResolveResult, len(request.Lookups)),
	}, nil)
}

func TestRoundsAreSpacedInProportionToTheSchedulingDelay(t *testing.T) {
	const lookupCount, lookupInterval = 600, 100 * time.Microsecond
	for schedulingDelay, expectedRoundCount := range map[time.Duration]int{
		0: lookupCount, 200 * time.Microsecond: lookupCount, 500 * time.Microsecond: 30, time.Second: 20,
	} {
		synctest.Test(t, func(t *testing.T) {
			member := instantMember{roundCount: new(atomic.Int32)}
			core := NewCore(CoreConfig{Environment: member, Session: 1, HasQuorumReads: true})
			core.ObserveState(indexquery.State{Members: []string{"member"}})
			core.AdaptPacing(schedulingDelay)
			var last *PendingLookup
			for number := range lookupCount {
				time.Sleep(lookupInterval)
				last = core.quorumReader.startLookup(indexquery.ResolveQuery{Key: strconv.Itoa(number)})
			}
			startTime := time.Now()
			member.AwaitLookup(last)
			require.NotNil(t, last.outcome.Result)
			require.LessOrEqual(t, time.Since(startTime), maxBatchInterval)
			require.InDelta(t, expectedRoundCount, member.roundCount.Load(), 1, "at a delay of %v", schedulingDelay)
		})
	}
}
