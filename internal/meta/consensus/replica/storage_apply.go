package replica

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
)

// ApplyTask holds committed entries. Tasks are executed and completed in the order of their issue.
type ApplyTask struct{ message *raftpb.Message }

// ApplyResult is the outcome of consecutive apply tasks.
type ApplyResult struct {
	// Checksums lists the state checksums to compute. The caller calls each Compute once, and passes
	// the outcome to Core.CompleteChecksum.
	Checksums []ChecksumTask

	tasks   []ApplyTask
	record  Record
	results map[uint64][]byte
}

// ChecksumTask computes the checksum of the state at Index.
type ChecksumTask struct {
	Index   uint64
	Compute func(ctx context.Context) (uint64, error)
}

// StartedApply holds consecutive apply tasks between Storage.StartApply and Storage.FinishApply.
type StartedApply struct {
	tasks []ApplyTask
	// The calls lead from previousIndex to record, whose encoding is position.
	calls         []applyCall
	previousIndex model.LogIndex
	record        Record
	position      model.AppliedPosition
}

// applyCall holds the arguments of one StateMachine.Apply.
type applyCall struct {
	proposals []model.Proposal
	position  model.AppliedPosition
	// endsAtChecksum means that the last entry asks for a checksum of the state.
	endsAtChecksum bool
}

// Apply applies the entries of tasks to the state machine, in as few calls as possible.
func (s *Storage) Apply(tasks []ApplyTask) (ApplyResult, error) {
	started, err := s.StartApply(tasks)
	if err != nil {
		return ApplyResult{}, err
	}
	return s.FinishApply(started)
}

// StartApply is the first half of Apply. Earlier tasks need not be finished.
func (s *Storage) StartApply(tasks []ApplyTask) (*StartedApply, error) {
	previous := s.startedPosition.Load()
	if previous == nil {
		previous = new(s.machine.GetPosition())
	}
	record, err := DecodeRecord(*previous)
	if err != nil {
		return nil, err
	}
	started := &StartedApply{tasks: tasks, previousIndex: previous.Index, record: record, position: *previous}
	if err := started.planCalls(); err != nil {
		return nil, err
	}
	for _, call := range started.calls {
		if err := s.machine.StartApply(call.proposals, call.position); err != nil {
			return nil, err
		}
		started.position = call.position
	}
	s.startedPosition.Store(&started.position)
	return started, nil
}

// planCalls divides the entries of a.tasks into a.calls, and advances a.record past them.
func (a *StartedApply) planCalls() (err error) {
	record, plannedIndex := &a.record, a.record.Applied.Index
	var proposals []model.Proposal
	for _, task := range a.tasks {
		for _, entry := range task.message.GetEntries() {
			index, data := entry.GetIndex(), entry.GetData()
			if index != record.Applied.Index+1 {
				return fmt.Errorf("log entry %d does not follow the applied index %d", index, record.Applied.Index)
			}
			record.Applied = model.EntryID{Term: entry.GetTerm(), Index: index}
			switch {
			case entry.GetType() == raftpb.EntryConfChangeV2:
				record.MembershipIndex = index
				record.Members, err = decodeMembership(entry)
				record.IsForming = record.IsForming && countVoters(record.Members) < len(record.Members)
			case len(data) == 0:
			case data[0] == entryKindProposal:
				proposals = append(proposals, model.Proposal{Index: model.LogIndex(index), Data: data[1:]})
			case data[0] == entryKindChecksum:
				a.calls = append(a.calls, applyCall{proposals, record.EncodePosition(), true})
				proposals, plannedIndex = nil, index
			default:
				err = fmt.Errorf("entry kind %d needs a newer version of photostore", data[0])
			}
			if err != nil {
				return fmt.Errorf("apply log entry %d: %w", index, err)
			}
		}
	}
	if plannedIndex < record.Applied.Index {
		a.calls = append(a.calls, applyCall{proposals, record.EncodePosition(), false})
	}
	return nil
}

// FinishApply is the second half of Apply. Its calls have the order of those of StartApply.
func (s *Storage) FinishApply(started *StartedApply) (ApplyResult, error) {
	result := ApplyResult{tasks: started.tasks, record: started.record, results: map[uint64][]byte{}}
	if index := s.machine.GetPosition().Index; index != started.previousIndex {
		return result, fmt.Errorf("the state machine is at log index %d, expected %d", index, started.previousIndex)
	}
	for _, call := range started.calls {
		results, err := s.machine.Apply(call.proposals, call.position)
		if err != nil {
			return result, err
		}
		for index, proposal := range call.proposals {
			result.results[uint64(proposal.Index)] = results[index]
		}
		if call.endsAtChecksum {
			task := ChecksumTask{Index: uint64(call.position.Index), Compute: s.machine.PrepareChecksum()}
			result.Checksums = append(result.Checksums, task)
		}
	}
	s.startedPosition.CompareAndSwap(&started.position, nil)
	return result, nil
}
