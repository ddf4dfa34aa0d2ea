package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

func (f *fakeFleet) formatAdvice() string { return fmt.Sprint(f.getStatus().Advice) }

func TestServiceFollowsTheGatewaysResults(t *testing.T) {
	t.Parallel()
	status := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3)).getStatus()
	for errorRate, expected := range map[float64]statusapi.ServiceState{
		0: statusapi.ServiceWorking, 5: statusapi.ServicePartial, 100: statusapi.ServiceRefused,
	} {
		status.Gateways[0].Traffic.Writes = statusapi.RequestRates{PerSecond: 100, ErrorsPerSecond: errorRate}
		controller.Summarize(status)
		require.Equal(t, expected, status.Clients.Writes.State)
		require.Equal(t, statusapi.ServiceWorking, status.Clients.Reads.State)
		if errorRate > 0 {
			require.Equal(t, "gateway-1: requests fail", status.Advice[0].Problem)
		}
	}
}

func TestClusterWithoutCopiesToleratesNoDataNodeFailure(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][]statusapi.DataNodeStatus{nil, {{State: "up"}, {State: "up"}}} {
		status := &statusapi.Status{
			ReplicaCount: 3, DataNodes: nodes,
			Partitions: statusapi.PartitionCounts{Total: 8, ByCopyCount: []int{0, 0, 0, 8}},
		}
		controller.Summarize(status)
		require.Zero(t, status.FailuresTolerated.DataNodes)
	}
}

func TestSpaceIsWhatTheFailureDomainsAllow(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newRackedRegistrations(4, 4))
	setFreeSpace := func(gibibytes ...int64) {
		for index, capacity := range []int64{100, 100, 100, 900} {
			f.nodes[index].report.CapacityBytes, f.nodes[index].report.FreeBytes = capacity<<30, gibibytes[index]<<30
		}
		f.runStep()
	}
	setFreeSpace(100, 100, 100, 900)
	require.Equal(t, statusapi.Space{UsableBytes: 450 << 30, FreeBytes: 450 << 30, UnusableBytes: 750 << 30},
		f.getStatus().Space)
	require.NotRegexp(t, "free|full", f.formatAdvice())

	setFreeSpace(9, 100, 100, 900)
	require.Contains(t, f.formatAdvice(), "data-1: less than 10% of the disk is free")
	setFreeSpace(14, 14, 14, 771)
	require.Contains(t, f.formatAdvice(), "the usable space is 86% full")
	setFreeSpace(0, 0, 50, 775)
	require.Zero(t, f.getStatus().Space.FreeBytes)
}

func TestRemainingBytesFallWhileAVnodeIsCopied(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.addNodes(ringtest.NewRegistrations(4, 4))
	f.getNode(4).isStuck = true
	f.runFor(5 * time.Second)
	f.getNode(4).report.CopiedBytes = 1000
	f.runStep()
	require.EqualValues(t, vnodeCount/4*bytesPerVnode-1000, f.getStatus().Movement.RemainingBytes)
}

func TestBackupAgeFollowsTheMembersClocks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.runStep()
	for _, offset := range []time.Duration{-20 * time.Hour, 20 * time.Hour} {
		f.view.ClockOffset, f.view.Settings.LastBackupAt = offset, f.now.Add(offset-time.Hour).UnixMilli()
		require.EqualValues(t, time.Hour.Seconds(), f.getStatus().Backup.AgeSeconds)
	}
}

func TestMissingOrOldBackupIsNamed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.runStep()
	require.Contains(t, f.formatAdvice(), "no backup of the index exists")
	f.view.Settings.LastBackupAt = f.now.Add(-20 * time.Hour).UnixMilli()
	require.Contains(t, f.formatAdvice(), "is 20 hours old")
	f.view.Settings.LastBackupAt = f.now.UnixMilli()
	require.Empty(t, f.getStatus().Advice)
}
