package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
	"photostore/test/history"
)

const (
	zoneCount         = 3
	logDirectoryBytes = 16 << 20
)

// listDisasters returns the faults that take a zone, all power, or a majority of the metadata disks. None of them
// may lose an acknowledged change.
func listDisasters() []fault {
	return []fault{
		{name: "group-wiped", inject: (*run).wipeGroup, service: serviceNone},
		{name: "group-rolled-back", inject: (*run).rollBackGroup, service: serviceNone},
		{name: "majority-lost", inject: (*run).loseMajority, service: serviceNone},
		{name: "former-group-returns", inject: (*run).returnFormerGroup, service: serviceNone},
		{name: "power-loss", inject: (*run).restartWithDeadNodes, service: serviceNone},
		{name: "zone-loss", inject: (*run).loseZone, needsZones: true},
	}
}

// TestHistoryUnderDisasters injects each disaster once, with an ordinary episode after every second one.
// The two lowest bits of the seed select zones and log directories.
func TestHistoryUnderDisasters(t *testing.T) {
	if !*namespacesFlag {
		t.Skip("scripts/run-faults.sh runs this test")
	}
	options := harness.Options{DataNodeCount: 7}
	if *seedFlag&1 != 0 {
		options.DataNodeCount, options.ZoneCount = 12, zoneCount
	}
	if *seedFlag&2 == 0 {
		options.LogBytes = logDirectoryBytes
	}
	r := startRunWithoutLoad(t, options)
	r.startRecording(history.Config{HasLargeObjects: true})
	r.recorder.WaitForService()
	disasters := slices.DeleteFunc(listDisasters(), func(f fault) bool { return !r.canInject(f) })
	for episode, index := range r.random.Perm(len(disasters)) {
		r.runPlan([]plannedFault{{fault: disasters[index], role: clusterRole}}, disasters[index].service != serviceNone)
		if episode%2 == 1 {
			r.runEpisode(true)
		}
	}
	r.finishRun()
	if *faultsFlag == "" {
		require.Positive(t, r.checksumCount, "no restore was compared with a lost index")
		require.Equal(t, *powerLossFlag, r.lostCacheCount > 0, "whether a power loss has dropped an unsynced write")
	}
}

// prepareDisaster waits until the earlier faults have ended, so that the disaster alone must be within the bounds.
func (r *run) prepareDisaster() {
	r.waitForAllNodes()
	r.cluster.WaitUntilRecoverable()
	r.recorder.WaitForService()
}

// listZone returns the nodes of a zone from 0 to zoneCount-1 that have one of the roles.
func (r *run) listZone(zone int, roles ...devcluster.Role) []string {
	label := r.cluster.GetNode(r.cluster.ListNames(harness.RoleData)[zone]).Zone
	return slices.DeleteFunc(r.cluster.ListNames(roles...), func(name string) bool {
		return r.cluster.GetNode(name).Zone != label
	})
}

// drawDeadNodes returns N-1 log nodes, or the data nodes of a zone.
func (r *run) drawDeadNodes() (names []string) {
	status := r.cluster.GetStatus()
	isZone, zone := r.random.IntN(2) == 0, r.random.IntN(zoneCount)
	names = slices.DeleteFunc(r.shuffleNodes(harness.RoleData), func(name string) bool {
		return !isLogNode(status, name)
	})[:replicaCount-1]
	if isZone && r.hasZones() {
		r.waitForLogNodesInAllZones()
		return r.listZone(zone, harness.RoleData)
	}
	return names
}

// waitForLogNodesInAllZones follows the return of a zone for which the log nodes were replaced. Until then the loss of
// another zone is a loss of two, which a restore does not tolerate.
func (r *run) waitForLogNodesInAllZones() {
	r.cluster.WaitForStatus(func(status *statusapi.Status) error {
		zones := map[string]bool{}
		for _, node := range status.LogNodes.Nodes {
			zones[r.cluster.GetNode(node.Name).Zone] = true
		}
		if len(zones) < zoneCount || status.LogNodes.NeedsFormerNodes {
			return fmt.Errorf("the recovery log is not yet in %d zones: %+v", zoneCount, status.LogNodes)
		}
		return nil
	})
}

func (r *run) hasZones() bool { return r.cluster.GetLayout().Options.ZoneCount > 0 }

// startStoppedNodes starts every node that is not running, except those that are excluded.
func (r *run) startStoppedNodes(excluded ...string) {
	names := r.listAllNodes()
	for _, index := range r.random.Perm(len(names)) {
		if name := names[index]; !r.cluster.Dev.IsRunning(name) && !slices.Contains(excluded, name) {
			r.cluster.Start(name)
		}
	}
}

// restartWithDeadNodes requires that the cluster serves without an operator after a power loss that some nodes
// do not survive.
func (r *run) restartWithDeadNodes(string) func() {
	r.prepareDisaster()
	dead := r.drawDeadNodes()
	r.logEvent("power loss, after which %v stay dead", dead)
	r.cutPower(r.listAllNodes()...)
	r.startStoppedNodes(dead...)
	r.requireService()
	return func() { r.startStoppedNodes() }
}

// loseZone spares the zone's gateway, so that the probe may use every gateway.
func (r *run) loseZone(string) func() {
	r.inspector.WaitUntilSafe()
	zone := r.listZone(r.random.IntN(zoneCount), harness.RoleMeta, harness.RoleData)
	r.logEvent("power loss of %v", zone)
	r.cutPower(zone...)
	r.requireService()
	return func() { r.startStoppedNodes() }
}

// requireService waits for the load, and reads every old object.
func (r *run) requireService() {
	start := time.Now()
	r.recorder.WaitForService()
	r.logEvent("serving after %v", time.Since(start).Round(time.Millisecond))
	r.readOldObjects("gateway-1")
}
