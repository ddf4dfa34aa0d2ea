package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

func TestRetirementWaitsBrieflyForANodeThatGoesDownBeforeItsErasure(t *testing.T) {
	start, waiter := time.Unix(1e9, 0), &retirementWaiter{}
	awaitsReturn := func(node statusapi.DataNodeStatus, elapsed time.Duration) bool {
		node.ID = 1
		status := &statusapi.Status{DataNodes: []statusapi.DataNodeStatus{node}}
		return waiter.awaitsReturn(status, []model.NodeID{1}, start.Add(elapsed))
	}
	require.False(t, awaitsReturn(statusapi.DataNodeStatus{}, 0), "it was down from the beginning")
	require.False(t, awaitsReturn(statusapi.DataNodeStatus{Release: model.Release}, 0))
	require.True(t, awaitsReturn(statusapi.DataNodeStatus{}, returnTimeout/2))
	require.False(t, awaitsReturn(statusapi.DataNodeStatus{IsErased: true}, returnTimeout/2))
	require.False(t, awaitsReturn(statusapi.DataNodeStatus{}, returnTimeout))
	require.Contains(t, waiter.describeNode(1), "but not known to be erased")
}
