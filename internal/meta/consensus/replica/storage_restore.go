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

// Replayer is a state machine that belongs to no group. index.Index documents Replay.
type Replayer interface {
	GetPosition() model.AppliedPosition
	Replay(read func(submit func([]model.Proposal, model.AppliedPosition) error) error) error
}

// ReplayLog applies the entries that read submits, which follow the last applied one, in one transaction for each
// call. It ignores the changes of the member list, because a restore replaces it.
func ReplayLog(machine Replayer, read func(submit func([]model.LogEntry) error) error) error {
	record, err := DecodeRecord(machine.GetPosition())
	if err != nil {
		return err
	}
	return machine.Replay(func(submit func([]model.Proposal, model.AppliedPosition) error) error {
		return read(func(entries []model.LogEntry) error {
			var proposals []model.Proposal
			for _, entry := range entries {
				if record.Applied = entry.ID; len(entry.Proposal) > 0 {
					index := model.LogIndex(entry.ID.Index)
					proposals = append(proposals, model.Proposal{Index: index, Data: entry.Proposal})
				}
			}
			return submit(proposals, record.EncodePosition())
		})
	})
}

// ReplayEntries is ReplayLog for one transaction.
func ReplayEntries(machine Replayer, entries []model.LogEntry) error {
	return ReplayLog(machine, func(submit func([]model.LogEntry) error) error { return submit(entries) })
}
