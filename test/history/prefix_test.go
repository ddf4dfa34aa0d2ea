package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildRestoredGroup returns a key that gets a new value at each of the times, and is restored with restoredValue.
func buildRestoredGroup(restoredValue Value, times ...time.Duration) restoredGroup {
	group := restoredGroup{Group: Group{KeyCount: 1, IsReadBack: true}, loadCount: len(times)}
	for index, start := range times {
		group.Operations = append(group.Operations,
			Operation{Kind: kindPut, Value: Value(index + 1), Outcome: outcomeSucceeded, Start: start, End: start + 1})
	}
	group.Operations = append(group.Operations,
		Operation{Kind: kindGet, Value: restoredValue, Outcome: outcomeSucceeded, Start: 1000, End: 1001})
	return group
}

func TestOnlyAPrefixOfAllGroupsIsAccepted(t *testing.T) {
	const earliest, latest = 15, 55
	for name, test := range map[string]struct {
		first, second Value
		expectedCut   time.Duration
	}{
		"complete":                           {3, 2, latest},
		"a prefix":                           {2, 1, 41},
		"a mutation before earliest is lost": {0, 0, 0},
		"a lost mutation precedes a restored one": {3, 1, 0},
		"a mutation after latest is restored":     {3, 3, 0},
	} {
		cut, failures := checkPrefix([]restoredGroup{
			buildRestoredGroup(test.first, 10, 30, 50), buildRestoredGroup(test.second, 20, 40, 60),
		}, earliest, latest)
		if len(failures) > 0 {
			cut = 0
		}
		require.Equal(t, test.expectedCut, cut, name)
	}
}

func TestCutFollowsALostMutationThatALaterOneHasUndone(t *testing.T) {
	const earliest, latest = 5, 55
	undone := buildRestoredGroup(0, 10, 40)
	undone.Operations[1].Kind, undone.Operations[1].Value = kindDelete, 0
	groups := []restoredGroup{undone, buildRestoredGroup(0, 20)}
	cut, failures := checkPrefix(groups, earliest, latest)
	require.Empty(t, failures)
	require.EqualValues(t, 21, cut)
	_, failures = checkPrefix(groups, cut, latest)
	require.NotEmpty(t, failures, "the cut is no lower bound for the end of the prefix")
}

func TestOnlyAnotherAnswerChangesARestoredGroup(t *testing.T) {
	previous, current := []restoredGroup{buildRestoredGroup(1, 10)}, []restoredGroup{buildRestoredGroup(1, 10)}
	current[0].Operations[1].Endpoint, current[0].Operations[1].End = 1, 2000
	require.Empty(t, findChangedGroups(previous, current))
	current[0].Operations[1].Value = 0
	require.Len(t, findChangedGroups(previous, current), 1)
}
