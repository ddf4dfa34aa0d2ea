package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// ReadLog returns one message's worth of the entries after after, up to applied, which is current.
func (s *Storage) ReadLog(after, applied model.Witness) (*wire.LogPage, error) {
	s.installMutex.RLock()
	defer s.installMutex.RUnlock()
	history := s.log.GetHistory()
	if after.Group != applied.Group || after.Index > applied.Index || history.Contradicts(after.GetEntryID()) {
		return &wire.LogPage{IsOtherHistory: true}, nil
	}
	entries, err := s.log.Entries(uint64(after.Index)+1, uint64(applied.Index)+1, maxMessageBytes)
	if errors.Is(err, raft.ErrCompacted) {
		return &wire.LogPage{IsTruncated: true}, nil
	} else if err != nil {
		return nil, err
	}
	page := &wire.LogPage{
		Entries: make([]model.LogEntry, len(entries)), IsCurrent: len(entries) == int(applied.Index-after.Index),
	}
	for index, entry := range entries {
		page.Entries[index].ID = model.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
		page.Entries[index].Proposal, _ = getProposal(entry)
	}
	return page, nil
}

func getProposal(entry *raftpb.Entry) (proposal []byte, isProposal bool) {
	if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > 0 && data[0] == entryKindProposal {
		return data[1:], true
	}
	return nil, false
}
