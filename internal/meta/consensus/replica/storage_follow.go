package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// ErrTruncated means that the log no longer holds the first of the requested entries.
var ErrTruncated = raft.ErrCompacted

// ReadLog returns one message's worth of the entries after after, up to applied, which is current.
func (s *Storage) ReadLog(after, applied model.Witness) (*wire.LogPage, error) {
	if after.Group != applied.Group && s.GetHistory().Contains(after.GetEntryID()) {
		return &wire.LogPage{IsOtherHistory: true, ContinuingGroup: applied.Group}, nil
	}
	if after.Group != applied.Group || after.Index > applied.Index || s.GetHistory().Contradicts(after.GetEntryID()) {
		return &wire.LogPage{IsOtherHistory: true}, nil
	}
	entries, err := s.ReadEntries(uint64(after.Index), uint64(applied.Index), maxMessageBytes)
	if errors.Is(err, ErrTruncated) {
		return &wire.LogPage{IsTruncated: true}, nil
	} else if err != nil {
		return nil, err
	}
	return &wire.LogPage{Entries: entries, IsCurrent: len(entries) == int(applied.Index-after.Index)}, nil
}

// ReadEntries returns the applied entries after the index after, up to the index through. It ends early at
// maxBytes, but not before the first entry. It may be called at any time, even after Close.
func (s *Storage) ReadEntries(after, through, maxBytes uint64) ([]model.LogEntry, error) {
	s.installMutex.RLock()
	defer s.installMutex.RUnlock()
	if s.isClosed {
		return nil, model.Errorf(model.CodeUnavailable, "the Raft log is closed")
	}
	stored, err := s.log.Entries(after+1, through+1, maxBytes)
	entries := make([]model.LogEntry, len(stored))
	for index, entry := range stored {
		entries[index].ID = model.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
		entries[index].Proposal, _ = getProposal(entry)
	}
	return entries, err
}

func getProposal(entry *raftpb.Entry) (proposal []byte, isProposal bool) {
	if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > 0 && data[0] == entryKindProposal {
		return data[1:], true
	}
	return nil, false
}
