package replica

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// maxFormerGroupCount bounds Record.FormerGroups.
const maxFormerGroupCount = 64

// BeginContinuation is BeginBootstrap for a state that has the whole recovery log, and whose record is restored. The
// group adds no entry of its own, so that its first frame continues that log.
func (c *Core) BeginContinuation(peers []wire.MemberReport, restored Record) (Record, error) {
	record, err := c.BeginBootstrap(peers, restored.Applied)
	record.Applied, record.MembershipIndex, record.IsRestored = restored.Applied, restored.Applied.Index, true
	record.FormerGroups = appendGroups(restored.FormerGroups, restored.Group)
	return record, err
}

// AddFormerGroups records in a machine that belongs to no group that groups have had its log too.
func AddFormerGroups(machine StateMachine, groups []uint64) error {
	record, err := DecodeRecord(machine.GetPosition())
	if err != nil {
		return err
	}
	record.FormerGroups = appendGroups(record.FormerGroups, groups...)
	_, err = machine.Apply(nil, record.EncodePosition())
	return err
}

func appendGroups(known []uint64, added ...uint64) []uint64 {
	for _, group := range added {
		if !slices.Contains(known, group) {
			known = append(slices.Clip(known), group)
		}
	}
	return known[max(0, len(known)-maxFormerGroupCount):]
}

// ContinueLineage makes the checkpoint in the staged directory the first state of a new group, and changes no row.
// record comes from Core.BeginContinuation.
func (s *Storage) ContinueLineage(record Record) error {
	history, err := TakeHistory(s.fileSystem, s.stagedDirectory, record.Applied)
	if err != nil {
		return err
	}
	return s.storeFirstState(record, history, func(position model.AppliedPosition) error {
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
