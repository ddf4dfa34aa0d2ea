package simulation

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

// commitDelete deletes the key of request through the operator's gateway. The oracle judges the outcome.
func (s *simulation) commitDelete(request *mutation) (err error) {
	target := indexcmd.ObjectKey{Bucket: s.operator.bucket, Key: request.key}
	s.runOperatorTask(func() error {
		_, err = s.operator.commitCommand(indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{Target: target}},
			request)
		s.oracle.observeOutcome(request, err)
		return nil
	})
	return err
}

// runOvertakenDelete: a client behind a proxy gives up a DELETE that its gateway delays, and then writes
// the key through the same gateway. The DELETE must not undo that write (I6).
func (s *simulation) runOvertakenDelete() {
	s.formGroup(3)
	request := s.operator.beginMutation(formatKey(0))
	request.isBehindProxy, request.abandonedAt = true, s.now+metaclient.MaxUndetectedDelay+time.Millisecond
	s.runUntil(request.abandonedAt - replica.TickInterval)
	s.runOperatorTask(func() error {
		_, err := s.operator.resolveKey(request.key)
		return err
	})
	s.runUntil(request.abandonedAt + time.Millisecond)
	s.putObjects(0, 0)
	requireState(model.CodeOf(s.commitDelete(request)) == model.CodeUnavailable, "the DELETE is refused")
}

// runExpiryBeforeLateDelete: the version that has overtaken an abandoned DELETE expires in the DELETE's own
// batch. That removes the only row with the version's log index, and the DELETE must still conflict (I6).
func (s *simulation) runExpiryBeforeLateDelete() {
	s.formGroup(3)
	request := s.operator.beginMutation(formatKey(0))
	request.isBehindProxy, request.abandonedAt = true, s.now+metaclient.MaxUndetectedDelay+time.Millisecond
	s.runUntil(request.abandonedAt + time.Millisecond)
	s.putObjects(0, 0)
	later := s.oracle.findObject(request.key, s.oracle.lastIndex)
	s.operator.startTask(func() { s.operator.expireObject(later) })
	err := s.commitDelete(request)
	requireState(s.result.PathCounts[pathBatchShared] == 1 && s.result.PathCounts[pathVersionExpired] == 1,
		"the version expires in the batch of the DELETE")
	requireState(model.CodeOf(err) == model.CodeUnavailable, "the DELETE is refused")
}

// runForgottenResult: a DELETE is applied, and its responses are lost until the index refuses the
// batch as too old. The client must not take that refusal to mean that the DELETE had no effect (I2).
func (s *simulation) runForgottenResult() {
	s.settings.GCGrace = time.Second
	s.formGroup(3)
	s.putObjects(1, 1)
	request := s.operator.beginMutation(formatKey(1))
	request.abandonedAt = s.now + time.Minute
	for _, node := range s.metaNodes {
		node.blockedUntil[s.operator.host] = s.now + 2*s.settings.GCGrace
	}
	err := s.commitDelete(request)
	requireState(request.isApplied && model.CodeOf(err) == model.CodeOutcomeUnknown,
		"the DELETE is applied with an unknown outcome")
}

// runWriteBelowFloor: the disks complete a write only after the floor has passed its blob. Collection may have missed
// the blob, which must still be deleted (I5).
func (s *simulation) runWriteBelowFloor() {
	s.settings.GCGrace = time.Second
	s.formGroup(3)
	stallEnd := s.now + 10*s.settings.GCGrace
	for _, node := range s.dataNodes {
		node.running.diskStalledUntil = stallEnd
	}
	s.operator.startTask(func() { _ = s.operator.putObject(formatKey(0), 1) }) // The oracle judges the outcome.
	s.runUntil(s.now + settleTime)
	for _, node := range s.dataNodes {
		node.running.diskStalledUntil = 0 // Only the writes that have arrived wait.
	}
	s.runUntil(stallEnd + settleTime)
	requireState(s.result.PathCounts[pathLateWrite] > 0, "a write completes below the floor")
}

// runCommitBeforeLogNodes: a client commits while the data nodes of a new cluster join. Nothing may be acknowledged
// between the first registration and the first frame (I8).
func (s *simulation) runCommitBeforeLogNodes() {
	s.startProcesses()
	for deadline := s.now + phaseTimeout; s.checkLogNodes() != nil; s.runUntil(s.now + auditStep) {
		requireState(s.now < deadline, "the leader chooses log nodes")
		if leader := s.findLeader(); leader != nil {
			s.operator.ObserveState(leader.getView().State)
			_ = s.commitAsOperator(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}}) // It may be refused.
		}
	}
	s.createBucket()
}
