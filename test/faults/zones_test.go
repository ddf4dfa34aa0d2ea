package faults_test

import (
	"slices"
	"testing"

	"photostore/test/harness"
	"photostore/test/history"
)

// TestHistoryUnderZoneFaults freezes, cuts off and kills the zone of the leader.
// No request through another zone's gateway may fail.
func TestHistoryUnderZoneFaults(t *testing.T) {
	if !*namespacesFlag {
		t.Skip("scripts/run-faults.sh runs this test")
	}
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 9, ZoneCount: zoneCount, LogBytes: logDirectoryBytes})
	r.startRecording(history.Config{})
	faults := []struct {
		name   string
		inject func(zone []string) (undo func())
	}{
		{"zone-frozen", func(zone []string) func() {
			r.cluster.Pause(zone...)
			return func() { r.cluster.Resume(zone...) }
		}},
		{"zone-cut-off", func(zone []string) func() {
			return r.dropPackets(func(source, destination string) bool {
				return slices.Contains(zone, source) != slices.Contains(zone, destination)
			})
		}},
		{"zone-killed", func(zone []string) func() {
			r.cutPower(zone...)
			return func() { r.cluster.Start(zone...) }
		}},
	}
	for _, index := range r.random.Perm(len(faults)) {
		r.prepareDisaster()
		r.inspector.WaitUntilSafe()
		zone := r.listLeaderZone()
		gateway := zone[len(zone)-1]
		r.runPlan([]plannedFault{{role: clusterRole, node: gateway, fault: fault{
			name: faults[index].name, inject: func(*run, string) func() { return faults[index].inject(zone) },
		}}}, true)
	}
	r.finishRun()
}

// listLeaderZone returns the nodes of the leader's zone, of which the last is its gateway.
func (r *run) listLeaderZone() []string {
	label := r.cluster.GetNode(r.cluster.GetStatus().Leader).Zone
	return slices.DeleteFunc(r.listAllNodes(), func(name string) bool { return r.cluster.GetNode(name).Zone != label })
}
