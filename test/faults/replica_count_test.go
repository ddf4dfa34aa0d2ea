package faults_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// TestHistoryUnderReplicaChanges raises and lowers the replica count, with faults during each change. The cap keeps
// the first increase unfinished through an election, a restore and its reversal.
func TestHistoryUnderReplicaChanges(t *testing.T) {
	r := startRun(t, 7, 0)
	r.recorder.WaitForService()
	r.cluster.Run("background", "cap", "1KiB")
	r.setReplicaCount(replicaCount + 1)
	r.runPlan([]plannedFault{{
		fault: fault{name: "kill", inject: (*run).killNode}, role: harness.RoleMeta, node: r.cluster.GetStatus().Leader,
	}}, true)
	r.runPlan([]plannedFault{{
		fault: fault{name: "group-wiped", inject: (*run).wipeGroup, service: serviceNone}, role: clusterRole,
	}}, false)
	require.Equal(t, replicaCount+1, getTargetReplicaCount(r.cluster.GetStatus()))
	r.setReplicaCount(replicaCount)
	r.requireFullReplication()
	r.cluster.Run("background", "cap", "0")
	for episode := range max(1, *episodesFlag/2) {
		r.setReplicaCount(replicaCount + 1 - episode%2)
		r.runEpisode(true)
		r.waitForAllNodes()
		r.inspector.WaitForStatus(checkReplicaChangeFinished)
	}
	r.finishRun()
}

func (r *run) setReplicaCount(count int) {
	r.injectFault(plannedFault{role: clusterRole, node: strconv.Itoa(count), fault: fault{
		name: "replica-count",
		inject: func(r *run, count string) func() {
			// A new leader refuses an increase until the nodes have reported their free space.
			harness.WaitUntil(r.t, func() error {
				if result := r.cluster.TryRun("replicas", count); result.ExitCode != 0 {
					return errors.New(result.Stderr)
				}
				return nil
			})
			return nil
		},
	}})
}

func getTargetReplicaCount(status *statusapi.Status) int {
	if status.ReplicaChange != nil {
		return status.ReplicaChange.TargetCount
	}
	return status.ReplicaCount
}

func checkReplicaChangeFinished(status *statusapi.Status) error {
	if status.ReplicaChange != nil {
		return fmt.Errorf("the change of the replica count is unfinished: %+v", *status.ReplicaChange)
	}
	return nil
}
