package faults_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
	"photostore/test/history"
)

const codedOldObjectCount = 21

// TestHistoryUnderCoding runs faults while objects enter stripes, deletes cause rewrites, and slots move. A third of
// the old objects, which must stay readable during each episode, is in stripes. Only the episodes
// beyond the default count are drawn from all faults.
func TestHistoryUnderCoding(t *testing.T) {
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 13, ZoneCount: zoneCount})
	bucket := r.cluster.OpenBucket(oldObjectBucket, "gateway-1")
	for index := range codedOldObjectCount {
		r.oldObjects[index] = bucket.PutCodedObject(strconv.Itoa(index), model.MinCodedSize+index)
	}
	r.cluster.Run("cold", "scan", "--wait")
	r.startRecording(history.Config{HasCodedObjects: true})
	r.recorder.WaitForService()

	r.runPlan([]plannedFault{{
		fault: fault{name: "kill-all", inject: (*run).killAllNodes, service: serviceNone}, role: clusterRole,
	}}, false)
	r.waitForAllNodes()
	r.inspector.WaitUntilSafe()
	r.runPlan(r.planNodeFaults(), true)
	for episode := range *episodesFlag - defaultEpisodeCount {
		r.runEpisode(episode%2 == 0)
		if episode%5 == 4 {
			r.loseZoneAndHost()
		}
	}
	require.NotZero(t, r.cluster.GetStatus().Coding.Stripes)
	r.finishRun()
}

// loseZoneAndHost destroys the disks of a zone and one more, as soon as the status promises that this loses nothing.
func (r *run) loseZoneAndHost() {
	r.waitForAllNodes()
	r.cluster.WaitUntilSettled()
	r.inspector.WaitUntilSafe()
	if groups := r.cluster.GetStatus().Groups; !groups.ToleratesZoneAndHost {
		r.logEvent("the groups do not tolerate a zone and a host: %+v", *groups)
		return
	}
	names := r.listZone(r.random.IntN(zoneCount), harness.RoleData)
	others := slices.DeleteFunc(r.shuffleNodes(harness.RoleData),
		func(name string) bool { return slices.Contains(names, name) })
	names = append(names, others[0])
	r.injectFault(plannedFault{role: clusterRole, fault: fault{
		name: "zone-and-host-wiped",
		inject: func(r *run, _ string) func() {
			r.crashNodes(names...)
			for _, name := range names {
				r.wipeDisk(name)
			}
			r.readOldObjects("gateway-1")
			return func() { r.cluster.Start(names...) }
		},
	}})()
	r.waitForRedundancy()
}
