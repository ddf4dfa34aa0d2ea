package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// newObservation returns that of three upgraded members in the previous format.
func newObservation(t *testing.T) Observation {
	placementMap, err := ring.NewMap(16, 3)
	require.NoError(t, err)
	observed := Observation{Format: model.OldestServedFormat, Map: placementMap}
	for number := range 3 {
		observed.Members = append(observed.Members,
			Member{fmt.Sprint("meta-", number+1), wire.MemberRelease{Release: model.Release}})
	}
	return observed
}

// repeatCheck returns the last state, and fails if any check raises the format.
func repeatCheck(t *testing.T, gate *Gate, observed Observation, count int) (upgrade statusapi.Upgrade) {
	t.Helper()
	for range count {
		var mustRaise bool
		upgrade, mustRaise = gate.Check(observed)
		require.False(t, mustRaise)
	}
	return upgrade
}

func TestFormatRisesOnlyAfterAWholeQuietPeriod(t *testing.T) {
	var gate Gate
	quiet, disturbed := newObservation(t), newObservation(t)
	disturbed.OutdatedHost = "192.0.2.7"
	require.Equal(t, statusapi.UpgradeChecking, repeatCheck(t, &gate, quiet, quietCheckCount).State)
	repeatCheck(t, &gate, disturbed, 1)
	require.Equal(t, []statusapi.UpgradeBlocker{{Cause: statusapi.BlockerOutdated, Role: roleOther, Name: "192.0.2.7"}},
		repeatCheck(t, &gate, quiet, 2).Blockers, "the caller shows between its calls")
	repeatCheck(t, &gate, quiet, quietCheckCount-2)
	_, mustRaise := gate.Check(quiet)
	require.True(t, mustRaise)

	quiet.Format = model.NewestFormat
	require.Equal(t, statusapi.UpgradeComplete, repeatCheck(t, &gate, quiet, 1).State)
}

func TestAnyOneMemberKeepsTheFormat(t *testing.T) {
	for cause, release := range map[statusapi.BlockerCause]wire.MemberRelease{
		statusapi.BlockerDown:     {},
		statusapi.BlockerOutdated: {Release: model.OldestServedRelease},
		statusapi.BlockerHold:     {Release: model.Release, HeldFormat: model.OldestServedFormat},
	} {
		observed := newObservation(t)
		observed.Members[1].MemberRelease = release
		upgrade := repeatCheck(t, new(Gate), observed, 3*quietCheckCount)
		require.Equal(t, []statusapi.UpgradeBlocker{{Cause: cause, Role: "meta", Name: "meta-2"}}, upgrade.Blockers)
		require.Equal(t, cause == statusapi.BlockerHold, upgrade.State == statusapi.UpgradeHeld, cause)
	}
}

// `upgrade finalize` relies on the state alone.
func TestHeldStateFollowsAWholeQuietPeriod(t *testing.T) {
	var gate Gate
	observed := newObservation(t)
	observed.Members[0].HeldFormat = model.OldestServedFormat
	require.Equal(t, statusapi.UpgradeChecking, repeatCheck(t, &gate, observed, quietCheckCount).State)
	require.Equal(t, statusapi.UpgradeHeld, repeatCheck(t, &gate, observed, 1).State)
	observed.OutdatedHost = "192.0.2.7"
	require.Equal(t, statusapi.UpgradeBlocked, repeatCheck(t, &gate, observed, 1).State)
}

func TestProcessesOfRelease050AreNamedAsOutdated(t *testing.T) {
	const release = "0.5.0-dev"
	observed := newObservation(t)
	observed.Format, observed.Members[1].Release = model.Format5, release
	checked := report{upgrade: repeatCheck(t, new(Gate), observed, 3*quietCheckCount), members: observed.Members}
	status := &statusapi.Status{DataNodes: []statusapi.DataNodeStatus{{Name: "data-1", Release: release}}}
	checked.addToStatus(status)
	require.Equal(t, []statusapi.UpgradeBlocker{
		{Cause: statusapi.BlockerOutdated, Role: "meta", Name: "meta-2"},
		{Cause: statusapi.BlockerOutdated, Role: "data", Name: "data-1"},
	}, status.Upgrade.Blockers)
}

func TestHoldOfTheNewestFormatDelaysNothing(t *testing.T) {
	observed := newObservation(t)
	observed.Members[0].HeldFormat = model.NewestFormat
	require.Empty(t, listNodeBlockers(observed))
}

func TestOutdatedNodesReplaceTheAnonymousCallerInTheStatus(t *testing.T) {
	observed := newObservation(t)
	observed.OutdatedHost = "192.0.2.7"
	checked := report{upgrade: repeatCheck(t, new(Gate), observed, 1), members: observed.Members}
	status := &statusapi.Status{MetaNodes: []statusapi.MetaNodeStatus{{Name: "meta-1"}}}
	checked.addToStatus(status)
	require.Equal(t, model.Release, status.MetaNodes[0].Release)
	require.Contains(t, status.Advice[0].Problem, "a mirror, archive, console or command on 192.0.2.7")

	status = &statusapi.Status{}
	for number := range maxAdviceNameCount + 2 {
		status.DataNodes = append(status.DataNodes,
			statusapi.DataNodeStatus{Name: fmt.Sprint("data-", number), Release: model.OldestServedRelease})
	}
	checked.addToStatus(status)
	require.Len(t, status.Upgrade.Blockers, len(status.DataNodes))
	require.Regexp(t, `do not run release 0\.6\.0: data-0, .*, data-9, and 2 more$`, status.Advice[0].Problem)
}

func TestFormatWaitsUntilEnoughDataNodesHaveATailFile(t *testing.T) {
	var gate Gate
	observed := newObservation(t)
	for number := range 4 {
		observed.DataNodes = append(observed.DataNodes,
			statusapi.DataNodeStatus{Name: fmt.Sprint("data-", number+1), State: "full", Tail: &statusapi.Tail{}})
	}
	observed.DataNodes[0].Tail.ID, observed.DataNodes[1].Tail.ID = 1, 2
	upgrade := repeatCheck(t, &gate, observed, 2*quietCheckCount)
	require.Equal(t, []statusapi.UpgradeBlocker{
		{Cause: statusapi.BlockerNoLog, Role: "data", Name: "data-3"},
		{Cause: statusapi.BlockerNoLog, Role: "data", Name: "data-4"},
	}, upgrade.Blockers)
	require.Contains(t, listAdvice(&upgrade)[0].Problem, "recovery log: data-3, data-4")

	observed.DataNodes[2].Tail.ID = 3
	repeatCheck(t, &gate, observed, quietCheckCount)
	_, mustRaise := gate.Check(observed)
	require.True(t, mustRaise)
}
