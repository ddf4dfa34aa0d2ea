package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// drawVersionedGroup returns overlapping operations on one key, whose listings follow a sequential
// execution. In half of the groups, two operations then exchange their times, which can make them illegal.
func drawVersionedGroup(random *rand.Rand) *Group {
	group := &Group{IsVersioned: true, KeyCount: 1, IsReadBack: true}
	var state keyState
	for index := range 7 {
		instant := time.Duration(10 * (index + 2))
		start, end := instant-time.Duration(random.IntN(20)), instant+time.Duration(random.IntN(20))
		operation := []Operation{
			newOperation(kindPut, 0, Value(index+1), start, end),
			newOperation(kindPut, 0, Value(index+1), start, end).withOutcome(outcomeIndeterminate),
			newOperation(kindDelete, 0, absent, start, end),
			newOperation(kindDeleteVersion, 0, Value(random.IntN(index+1)+1), start, end),
			newListing(kindListVersions, start, end, []Value(state.versions)),
			newListing(kindListVersions, start, end, []Value(state.versions)),
		}[random.IntN(6)]
		if operation.Kind.isMutation() && (operation.Outcome == outcomeSucceeded || random.IntN(2) == 0) {
			state.applyMutation(&operation, true)
		}
		group.Operations = append(group.Operations, operation)
	}
	if random.IntN(2) == 0 {
		a, b := &group.Operations[random.IntN(7)], &group.Operations[random.IntN(7)]
		a.Start, a.End, b.Start, b.End = b.Start, b.End, a.Start, a.End
	}
	return group
}

// hasLegalOrder tries every order of operations that respects real time, without Porcupine or positions.
func hasLegalOrder(state groupState, operations []Operation) bool {
	for index, candidate := range operations {
		rest := slices.Delete(slices.Clone(operations), index, index+1)
		if slices.ContainsFunc(rest, func(other Operation) bool {
			return other.Outcome != outcomeIndeterminate && other.End < candidate.Start
		}) {
			continue
		}
		next := state
		isLegal := (candidate.Kind.isMutation() && next.keys[0].applyMutation(&candidate, true)) ||
			(!candidate.Kind.isMutation() && next.matchesRead(&candidate))
		if isLegal && hasLegalOrder(next, rest) {
			return true
		}
	}
	return len(operations) == 0
}

func TestPrunedSearchAgreesWithExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	verdictCounts := map[bool]int{}
	for range 20_000 {
		group := drawVersionedGroup(random)
		expected := hasLegalOrder(groupState{}, group.Operations)
		require.Equal(t, expected, findFailure(group) == "", "%v", Failure{Group: group})
		verdictCounts[expected]++
	}
	t.Logf("%d legal and %d illegal groups", verdictCounts[true], verdictCounts[false])
	require.Len(t, verdictCounts, 2)
}

func TestSearchPostponesAbandonedPutsThatNoListingHas(t *testing.T) {
	const abandonedCount, putCount = 10, 50
	group := &Group{IsVersioned: true, KeyCount: 1, IsReadBack: true}
	listing := Operation{Kind: kindListVersions, Outcome: outcomeSucceeded, Listing: [][]Value{nil}}
	listing.Start, listing.End = 900, 901
	for value := Value(1); value <= putCount; value++ {
		put := Operation{Kind: kindPut, Value: value, Outcome: outcomeIndeterminate, End: 1000}
		if value > abandonedCount {
			put.Outcome, put.Start, put.End = outcomeSucceeded, time.Duration(2*value), time.Duration(2*value+1)
			listing.Listing[0] = append(listing.Listing[0], value)
		}
		group.Operations = append(group.Operations, put)
	}
	group.Operations = append(group.Operations, listing)
	require.Empty(t, findFailure(group))
}
