package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
)

func TestStopIsRefusedIfItLeavesTooFewFragments(t *testing.T) {
	placementMap := ringtest.NewMap(t, 1, 3, ringtest.NewRegistrations(1, 15))
	placementMap = ringtest.AddGroups(t, placementMap, ringtest.ZoneCode, 1)
	for position, slot := range placementMap.GetGroup(0).Slots {
		move := ringtest.NewMove(placementMap, slot.ID, model.NodeID(position+1))
		placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, move)
	}
	usage := []model.Digest{{Count: 1}}
	view := View{Map: placementMap, ReadGroupUsage: func() []model.Digest { return usage }}
	for expected, testCase := range map[string]struct{ ids, silentIDs []model.NodeID }{
		"^$":                       {ids: []model.NodeID{1, 2, 3, 4, 5, 13}, silentIDs: []model.NodeID{14}},
		"too many fragments":       {ids: []model.NodeID{1, 2, 3, 4, 5, 6}},
		"lack a verified fragment": {ids: []model.NodeID{1}, silentIDs: []model.NodeID{2}},
	} {
		reason := assessStop(view, fleetReport{}, testCase.ids, testCase.silentIDs).Reason
		require.Regexp(t, expected, reason)
	}
}
