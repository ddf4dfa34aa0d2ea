package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

func TestStopOfADomainMustLeaveAMajorityOfTheMembers(t *testing.T) {
	firstHost := ring.Labels{Zone: "a", Rack: "rack-1", Host: "host-1"}
	for name, testCase := range map[string]struct {
		level          ring.Level
		change         func(members []statusapi.MetaNodeStatus)
		expectedReason string
		isPermanent    bool
	}{
		"healthy group": {ring.LevelHost, func([]statusapi.MetaNodeStatus) {}, "^$", false},
		"other member is down": {
			ring.LevelHost, func(members []statusapi.MetaNodeStatus) { members[2].IsUp = false },
			"without meta-1 .* down or faulty: meta-3$", false,
		},
		"other member is behind": {
			ring.LevelRack, func(members []statusapi.MetaNodeStatus) { members[2].Problem = "behind" },
			"without meta-1 ", false,
		},
		"own member is down": {
			ring.LevelHost, func(members []statusapi.MetaNodeStatus) { members[0].IsUp = false }, "^$", false,
		},
		"zone has the majority": {ring.LevelZone, func([]statusapi.MetaNodeStatus) {}, "without meta-1, meta-2 ", true},
		"member has no rack": {
			ring.LevelRack, func(members []statusapi.MetaNodeStatus) { members[1].Rack = "" }, "unknown: meta-2$", true,
		},
		"leader has yet to learn the labels": {
			ring.LevelHost, func(members []statusapi.MetaNodeStatus) { members[1].Labels = ring.Labels{} },
			"unknown: meta-2$", false,
		},
	} {
		status := &statusapi.Status{}
		for index, zone := range []string{"a", "a", "b"} {
			status.MetaNodes = append(status.MetaNodes, statusapi.MetaNodeStatus{
				Name: fmt.Sprint("meta-", index+1), Role: "follower", IsUp: true,
				Labels: ring.Labels{Zone: zone, Rack: fmt.Sprint("rack-", index+1), Host: fmt.Sprint("host-", index+1)},
			})
		}
		testCase.change(status.MetaNodes)
		reason, isPermanent := ExplainMajorityLoss(status,
			[]Domain{{Level: testCase.level, Labels: firstHost}}, model.NewestFormat)
		require.Regexp(t, testCase.expectedReason, reason, name)
		require.Equal(t, testCase.isPermanent, isPermanent, name)
	}
}

func TestRefusalIsPermanentIfTheMembersCannotReportTheirHosts(t *testing.T) {
	status := &statusapi.Status{MetaNodes: []statusapi.MetaNodeStatus{{Name: "meta-1", Role: "leader", IsUp: true}}}
	domains := []Domain{{Level: ring.LevelHost, Labels: ring.Labels{Host: "host-1"}}}
	reason, isPermanent := ExplainMajorityLoss(status, domains, model.Format4)
	require.Contains(t, reason, "upgrade the metadata nodes first")
	require.True(t, isPermanent)
	_, isPermanent = ExplainMajorityLoss(status, domains, model.Format5)
	require.False(t, isPermanent)
}
