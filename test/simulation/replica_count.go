package simulation

import (
	"context"
	"io"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/ring"
)

// RunReplicaChanges is Run with an operator who keeps changing the replica count, often before the last change has
// ended. parameters.replicaCount is then the lowest count, which bounds the faults that destroy data.
func RunReplicaChanges(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, func(s *simulation) {
		s.spareReplicaCount = drawElement(&s.scheduler, 1, 1, 2)
		if len(s.racks) == 3 {
			// The oracle expects a copy in every rack, and a plan for four replicas may leave one rack out.
			s.replicaCount, s.spareReplicaCount = 2, 1
		}
		s.dataNodeCount = max(s.dataNodeCount, s.replicaCount+s.spareReplicaCount)
		s.runRandomFaults()
		s.runOperatorTask(func() error { return s.setReplicaCount(s.replicaCount + s.spareReplicaCount) })
		s.requireConvergence()
		if count := s.oracle.getReplicaCount(); count != s.replicaCount+s.spareReplicaCount {
			reportViolation("the cluster has settled with %d replicas; expected %d",
				count, s.replicaCount+s.spareReplicaCount)
		}
	})
}

func (s *simulation) startReplicaChanges() {
	s.operator.startTask(func() {
		for ; s.now < s.faultsEndAt; s.operator.sleep(s.drawDuration(0, 3*time.Second)) {
			// The index refuses a count that exceeds the members, and either outcome is valid.
			_ = s.setReplicaCount(s.replicaCount + s.random.IntN(s.spareReplicaCount+1))
		}
	})
}

func (s *simulation) setReplicaCount(count int) error {
	s.recordFault("set the replica count to %d", count)
	s.operator.ObserveState(s.oracle.reference.GetState())
	change := &ring.Change{SetReplicaCount: &count}
	_, err := s.operator.Commit(context.Background(), indexcmd.Command{MapChange: change})
	return err
}

// getReplicaCount returns the N that the cluster promises now.
func (o *oracle) getReplicaCount() int { return o.reference.GetMap().GetReplicaCount() }
