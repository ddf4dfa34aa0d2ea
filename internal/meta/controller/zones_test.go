package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

// newZonedRegistrations puts node n into zone "a", "b" or "c" by (n-1)%3. Each zone has the racks "1" and "2".
func newZonedRegistrations(nodeCount int) []ring.Registration {
	registrations := ringtest.NewRegistrations(1, nodeCount)
	for index := range registrations {
		node := &registrations[index]
		node.Zone, node.Rack, node.Host = string(rune('a'+index%3)), fmt.Sprint(index/3%2+1), node.Name
	}
	return registrations
}

func (f *fakeFleet) requireThreeZones() {
	f.t.Helper()
	f.requireBalanced()
	for partition := range f.view.Map.Partitions() {
		zones := map[string]bool{}
		for _, owner := range partition.Owners {
			zones[f.view.Map.GetNode(owner.Node).Zone] = true
		}
		require.Len(f.t, zones, 3)
	}
}

func TestLostZoneLeavesWritablePartitionsInTwoZonesAndReturnsWithoutCopies(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	f.stopNodes(3, 6, 9, 12)
	f.runFor(5 * time.Second)
	writable := f.view.Map.ListWritablePartitions()
	require.NotEmpty(t, writable)
	for _, id := range writable {
		var paths []ring.DomainPath
		for _, owner := range f.view.Map.GetPartition(id).Owners {
			paths = append(paths, f.view.Map.GetDomainPath(owner.Node))
		}
		require.Equal(t, ring.DomainCounts{2, 3, 3, 3}, ring.CountDomains(paths))
	}
	f.restartNodes(3, 6, 9, 12)
	f.requireThreeZones()
	require.Zero(t, f.countCopiedVnodes())
}

func TestRepairOfALostZoneLeavesSpaceForWrites(t *testing.T) {
	t.Parallel()
	const capacityBytes = 80 * bytesPerVnode // Each node has 64 vnodes, and the repair would add 32.
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	f.stopNodes(3, 6, 9, 12)
	for range 2 * repairDelay / controller.StepInterval {
		for _, node := range f.nodes {
			node.report.CapacityBytes = capacityBytes
			node.report.FreeBytes = capacityBytes - int64(len(node.copies))*bytesPerVnode
			require.GreaterOrEqual(t, node.report.FreeBytes, int64(capacityBytes/10))
		}
		f.runStep()
	}
	require.Greater(t, f.countCopiedVnodes(), 8*6)
	require.NotZero(t, f.getStatus().Partitions.Writable)
	f.restartNodes(3, 6, 9, 12)
	f.requireThreeZones()
}

func TestRacksThatWereZonesBecomeZonesWithoutACopy(t *testing.T) {
	t.Parallel()
	zoned := newZonedRegistrations(12)
	registrations := newZonedRegistrations(12)
	for index := range registrations {
		registrations[index].Zone, registrations[index].Rack = "", registrations[index].Zone
	}
	f := newFleet(t, partitionCount, registrations)
	for index, registration := range zoned {
		require.Equal(t, index > 0, strings.Contains(fmt.Sprint(f.getStatus().Advice), "placement ignores the zones"))
		f.getNode(index + 1).registration = registration
		f.restartNodes(index + 1)
		f.runFor(5 * time.Second)
	}
	f.requireThreeZones()
	require.Zero(t, f.countCopiedVnodes())
	require.Equal(t, "zone", f.getStatus().Spread.FailureDomain)
}

func TestZonesOfRunningNodesTakeEffectWithFormat5(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.view.State.Format = model.Format4
	for index, registration := range newZonedRegistrations(6) {
		f.getNode(index + 1).registration = registration
		f.restartNodes(index + 1)
	}
	f.runFor(5 * time.Second)
	require.Empty(t, f.getStatus().DataNodes[0].Zone)
	f.view.State.Format = model.Format5
	f.runFor(time.Second)
	f.requireThreeZones()
	require.EqualValues(t, 2, f.getStatus().DataNodes[0].Incarnation)
}

func TestFlashOfNodesWithoutAZoneIsStoredWithFormat6(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.view.State.Format = model.Format4
	registration := &f.getNode(1).registration
	restart := func(hasFlash bool) {
		registration.HasFlash = hasFlash
		f.restartNodes(1)
		f.runFor(5 * time.Second)
	}
	getRecord := func() *ring.Node { return f.view.Map.FindNodeByDisk(registration.Disk) }
	restart(true)
	require.False(t, getRecord().HasFlash)
	f.view.State.Format = model.Format5
	f.runFor(time.Second)
	require.False(t, getRecord().HasFlash)
	f.view.State.Format = model.Format6
	f.runFor(time.Second)
	require.True(t, getRecord().HasFlash)
	require.EqualValues(t, 2, getRecord().Incarnation)
	restart(false)
	require.False(t, getRecord().HasFlash)
}

func TestRackThatIsRenamedBeforeFormat5TakesEffectWithTheZones(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newRackedRegistrations(12, 3))
	f.view.State.Format = model.Format4
	zoned := newZonedRegistrations(12)
	for index, registration := range zoned {
		f.getNode(index + 1).registration = registration
		f.restartNodes(index + 1)
		f.runFor(5 * time.Second)
	}
	require.Zero(t, f.countCopiedVnodes())
	f.view.State.Format = model.Format5
	f.runFor(5 * time.Second)
	f.requireThreeZones()
	require.Zero(t, f.countCopiedVnodes())
	for _, registration := range zoned {
		require.Equal(t, registration.GetLabels(), f.view.Map.FindNodeByDisk(registration.Disk).GetLabels())
	}
}

func TestNodeWithoutAZoneGetsNoVnodes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(6))
	f.addNodes(ringtest.NewRegistrations(7, 7))
	f.runFor(5 * time.Second)
	f.requireThreeZones()
	require.Zero(t, f.countCopiedVnodes())
	require.Contains(t, fmt.Sprint(f.getStatus().Advice), "data-7: no zone, and so no vnodes")
}

func TestSpellingsOfOneRackHoldOneCopy(t *testing.T) {
	t.Parallel()
	registrations := ringtest.NewRegistrations(1, 6)
	for index, rack := range []string{"rack-1", "Rack-1 ", "r\u0430ck-1\r", "rack-2", "rack-3", "rack-4"} {
		registrations[index].Rack = rack
	}
	f := newFleet(t, partitionCount, registrations)
	status := f.getStatus()
	require.LessOrEqual(t, status.DataNodes[0].VnodeCount+status.DataNodes[1].VnodeCount+status.DataNodes[2].VnodeCount,
		partitionCount)
	require.Contains(t, fmt.Sprint(status.Advice), `["Rack-1 " "r\u0430ck-1\r" "rack-1"]: these labels look alike`)
}

func TestStatusSaysWhichLossesAreTolerated(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	// A member is "zone/rack/host", and has the prefix "-" if it is down. A gateway in "-" has no zone.
	for _, test := range []struct{ members, gatewayZones, expected, advice string }{
		{"a/1/m1 b/1/m2 c/1/m3", "a b", "zone rack host", ""},
		{"a/1/m1 a/2/m2 b/1/m3 b/2/m4 c/1/m5", "a b", "zone rack host", ""},
		{"//data-1 //data-2 //data-3", "a b", "zone rack host", ""},
		{"a/1/m1 b/1/m2 c/1/m3", "a A", "rack host", ""},
		{"a/1/m1 b/1/m2 -c/1/m3", "a b", "", ""},
		{"a/1/m1 A/2/m2 b/1/m3", "a b", "rack host", "meta-1, meta-2: these metadata nodes share a zone"},
		{"a//m1 a//m2 b//m3", "a b", "host", "share a zone"},
		{"a/1/m1 b/1/m2 //m3", "a b", "host", "meta-3: metadata node without a zone"},
		{"a/1/m1 b/1/m1 c/1/m3", "a b", "", ""},
		{"b/1/data-1 a/1/m2 c/1/m3", "a b", "host", ""},
		{"a/2/data-1 b/1/m2 c/1/m3", "a b", "zone host", ""},
		{"a/1/m1 b/1/m2 c/1/m3", "a -", "rack host", ""},
		{"a/1/m1 b/1/m2 c/1/m3", "-", "rack host", ""},
		{"a/1/m1 b/1/m2 c/1/m3", "a b -", "zone rack host", ""},
	} {
		status := f.controller.BuildStatus(f.now, f.view)
		for index, member := range strings.Fields(test.members) {
			member, isDown := strings.CutPrefix(member, "-")
			labels := strings.Split(member, "/")
			status.MetaNodes = append(status.MetaNodes, statusapi.MetaNodeStatus{
				Name: fmt.Sprint("meta-", index+1), IsUp: !isDown,
				Labels: ring.Labels{Zone: labels[0], Rack: labels[1], Host: labels[2]},
			})
		}
		for zone := range strings.FieldsSeq(test.gatewayZones) {
			zone = strings.Trim(zone, "-")
			status.Gateways = append(status.Gateways, statusapi.GatewayStatus{Zone: zone, IsUp: true})
		}
		controller.Summarize(status)
		require.Equal(t, test.expected, formatToleratedLosses(status), test)
		require.Contains(t, fmt.Sprint(status.Advice), test.advice)
		require.Equal(t, test.advice != "", strings.Contains(fmt.Sprint(status.Advice), "a zone"), test)
	}
}

func TestStatusNamesAMistypedZone(t *testing.T) {
	t.Parallel()
	registrations := newZonedRegistrations(9)
	require.NotContains(t, fmt.Sprint(newFleet(t, partitionCount, registrations).getStatus().Advice), "single host")
	registrations[0].Zone = "aa"
	require.Contains(t, fmt.Sprint(newFleet(t, partitionCount, registrations).getStatus().Advice),
		`"aa" (data-1): this zone has a single host`)
}

func formatToleratedLosses(status *statusapi.Status) string {
	var domains []string
	for _, loss := range status.DomainLosses {
		if loss.IsTolerated {
			domains = append(domains, loss.Domain)
		}
	}
	return strings.Join(domains, " ")
}

func TestLossIsToleratedOnlyWithCopiesAndWritersElsewhere(t *testing.T) {
	t.Parallel()
	formatLosses := func(f *fakeFleet) string { return formatToleratedLosses(f.controller.BuildStatus(f.now, f.view)) }
	require.Empty(t, formatLosses(newFleet(t, partitionCount, newZonedRegistrations(3))))
	require.Equal(t, "host", formatLosses(newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))))
	require.Equal(t, "rack host", formatLosses(newFleet(t, partitionCount, newZonedRegistrations(4))))

	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	f.stopNodes(1, 2)
	f.runFor(5 * time.Second)
	require.Empty(t, formatLosses(f))
}

func TestEmptyPartitionsReturnToAZoneWhileBackgroundWorkIsPaused(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(6))
	f.hasData, f.expectedCopyCount, f.view.Settings.BackgroundPaused = false, 0, true
	clear(f.usage)
	f.stopNodes(3, 6)
	f.runFor(5 * time.Second)
	require.NotZero(t, f.getStatus().Partitions.UnderSpread)
	f.restartNodes(3, 6)
	f.runFor(5 * time.Second)
	require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
}

func TestLossIsNotToleratedIfTheRecoveryLogNeedsTheZone(t *testing.T) {
	t.Parallel()
	registrations := newZonedRegistrations(9)
	for index := range registrations {
		// A write quorum needs two racks, and zone b has only one.
		registrations[index].Zone, registrations[index].Rack = string("aab"[index%3]), fmt.Sprint(index%3)
	}
	f := newFleet(t, partitionCount, registrations)
	f.view.Log = &controller.LogView{}
	f.runFor(time.Second)
	require.Contains(t, f.controller.BuildStatus(f.now, f.view).DomainLosses[0].Reason, "no write quorum")
}

func TestStatusSaysWhetherUploadsAvoidSlowDisks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	for _, number := range f.listLastZone() {
		f.getNode(number).report.IsSlow = true
		f.runStep()
		expected := map[bool]string{false: "writes avoid it", true: "uploads wait for it"}[number == 12]
		require.Contains(t, fmt.Sprint(f.getStatus().Advice), expected)
	}
}
