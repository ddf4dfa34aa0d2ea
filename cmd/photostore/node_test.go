package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

// newDegradedStatus describes a cluster in which data-1 is retiring and data-2 is down.
func newDegradedStatus() *statusapi.Status {
	status := &statusapi.Status{
		ReplicaCount: 3,
		Partitions:   statusapi.PartitionCounts{Total: 16, Writable: 8, ByCopyCount: []int{0, 0, 8, 8}},
		Spread: statusapi.Spread{
			FailureDomain:      "rack",
			FailureDomainCount: 3, VerifiedDomainCount: 2, ExpectedDomainCount: 3,
			FullestNode:   "data-1",
			MaxBytesRatio: 1.02,
		},
		Movement: statusapi.Movement{
			PlannedVnodes:    3,
			RunningVnodes:    2,
			RemainingBytes:   90 << 20,
			BytesPerSecond:   1 << 20,
			RemainingSeconds: 90,
		},
		Settings: statusapi.SettingsStatus{CollectionEnabled: true},
		DataNodes: []statusapi.DataNodeStatus{
			{ID: 1, Name: "data-1", State: "retiring", IsRetiring: true, VnodeCount: 3, RetainedVnodes: 2},
			{ID: 2, Name: "data-2", State: "down", RepairInSeconds: 300},
			{
				ID:    3,
				Name:  "data-3",
				State: "up",
			},
			{ID: 4, Name: "data-4", State: "up"},
			{ID: 5, Name: "data-5", State: "up"},
		},
		MetaNodes: []statusapi.MetaNodeStatus{
			{Name: "meta-1", Role: "leader", IsUp: true},
			{Name: "meta-2", Role: "follower", IsUp: true},
			{Name: "meta-3", Role: "follower"},
		},
	}
	controller.Summarize(status)
	return status
}

func TestStatusNamesTheRiskAndTheNextCommand(t *testing.T) {
	var output strings.Builder
	require.NoError(t, writeStatus(&output, newDegradedStatus()))
	for _, expected := range []string{
		"DEGRADED: 8 of 16 partitions have 2 of 3 live copies",
		"1 more data node failure, 0 more metadata node failures",
		"of 3 racks", "ends in about 1m30s", "meta-3 down",
		"data-2: down; repair starts in 5m0s", "photostore node retire --wait data-2",
	} {
		require.Contains(t, output.String(), expected)
	}
}

func TestStatusShowsTheMaintenanceOfNodesThatAreUp(t *testing.T) {
	nodes := []statusapi.DataNodeStatus{
		{State: "up", MaintenanceSeconds: 3600}, {State: "up", MaintenanceSeconds: 60}, {State: "up"},
	}
	require.Contains(t, formatDataNodes(nodes), "3 up; 2 in maintenance for up to 1h0m0s; ")
	require.NotContains(t, formatDataNodes(nodes[2:]), "maintenance")
}

func TestLabelThatTheLeaderWouldRefuseIsAnError(t *testing.T) {
	var label domainLabel
	require.NoError(t, label.UnmarshalText([]byte(strings.Repeat("x", 255)+"\r\n")))
	require.ErrorContains(t, label.UnmarshalText([]byte(strings.Repeat("x", 256))), "256 bytes; the limit is 255")
}

func TestRetirementIsDoneOnlyWhenTheNodeIsRetired(t *testing.T) {
	status, ids := newDegradedStatus(), []model.NodeID{1}
	progress, isDone, err := describeRetirement(status, ids)
	require.NoError(t, err)
	require.False(t, isDone)
	require.Contains(t, progress, "5 partitions left")
	require.Contains(t, progress, "blocked by data-2: down")

	status.DataNodes[0] = statusapi.DataNodeStatus{ID: 1, Name: "data-1", State: "up"}
	_, _, err = describeRetirement(status, ids)
	require.ErrorContains(t, err, "cancelled")

	status.DataNodes[0].State = "retired"
	_, isDone, err = describeRetirement(status, ids)
	require.NoError(t, err)
	require.True(t, isDone)
}

func TestRefusalOfAnOldNodeNamesTheUpgrade(t *testing.T) {
	for _, message := range []string{
		`no metadata leader answered in time: 127.0.0.1:1 does not serve the method "cluster.assess-stop"`,
		"read the usage of the buckets: the query has no operation",
	} {
		require.ErrorContains(t, explainOutdatedNode(model.Errorf(model.CodeUnavailable, "%s", message)), "too old")
	}
	require.NoError(t, explainOutdatedNode(nil))
}
