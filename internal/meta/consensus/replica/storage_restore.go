package replica

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// BeginContinuation is BeginBootstrap for a state that has the whole recovery log, which ends at last. The group
// adds no entry of its own, so that its first frame continues that log.
func (c *Core) BeginContinuation(peers []wire.MemberReport, last model.EntryID) (Record, error) {
	record, err := c.BeginBootstrap(peers, last)
	record.Applied, record.MembershipIndex, record.IsRestored = last, last.Index, true
	return record, err
}

// ContinueLineage makes the checkpoint in the staged directory the first state of a new group, and changes no row.
// record comes from Core.BeginContinuation.
func (s *Storage) ContinueLineage(record Record) error {
	return s.storeFirstState(record, func(position model.AppliedPosition) error {
		if err := s.machine.Install(s.stagedDirectory); err != nil {
			return err
		}
		_, err := s.machine.Apply(nil, position)
		return err
	})
}

// ReplayEntries applies entries, which follow the last applied one, to a machine that belongs to no group.
// It ignores the changes of the member list, because a restore replaces it.
func ReplayEntries(machine StateMachine, entries []model.LogEntry) error {
	record, err := DecodeRecord(machine.GetPosition())
	if err != nil {
		return err
	}
	var proposals []model.Proposal
	for _, entry := range entries {
		record.Applied = entry.ID
		if len(entry.Proposal) > 0 {
			proposals = append(proposals, model.Proposal{Index: model.LogIndex(entry.ID.Index), Data: entry.Proposal})
		}
	}
	_, err = machine.Apply(proposals, record.EncodePosition())
	return err
}
