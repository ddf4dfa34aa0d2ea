package replica

import (
	"bytes"
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/wire"
)

// decodedEntryCount is the number of newest entries whose keys always enter the change table. They may not be stored
// in the recovery log, and would block every read if they counted as a change to every key.
const decodedEntryCount = 256

// catchUpState decides when a process may begin to answer quorum reads (see package quorumread).
//
// Its disk may be old, and an acknowledgement that it sent before the restart may still be counted
// towards a commit. Such an entry was in the leader's log before this process started. So the
// process first confirms the leader by a read round, asks for the end of its log, and applies that far.
type catchUpState struct {
	hasConfirmedRound, hasLeaderReport bool
	// index must be applied. It covers the round and the report.
	index uint64
	// nextProbeAt is a value of Core.now.
	nextProbeAt int
}

// tickCatchUp requests the evidence that catchUpState lacks.
func (c *Core) tickCatchUp() {
	switch {
	case c.leader == raft.None || c.checkServing() != nil:
	case !c.catchUp.hasConfirmedRound:
		if len(c.reads.unconfirmed) == 0 {
			c.Read(func(error) {})
		}
	case c.catchUp.hasLeaderReport:
	case c.isEstablishedLeader():
		c.catchUp.hasLeaderReport = true
	case c.leader != c.state.ID && c.now >= c.catchUp.nextProbeAt:
		c.catchUp.nextProbeAt = c.now + silenceTicks
		c.probeByID(c.leader)
	}
}

func (c *Core) noteConfirmedRound(index uint64) {
	if !c.catchUp.hasConfirmedRound {
		c.catchUp.hasConfirmedRound, c.catchUp.index = true, index
	}
}

// noteProbeReply takes a report that was written after this process started.
func (c *Core) noteProbeReply(report wire.MemberReport) {
	isFromLeader := report.IsLeader && report.ID == c.leader && report.Term == c.state.Term
	if isFromLeader && c.catchUp.hasConfirmedRound && !c.catchUp.hasLeaderReport {
		c.catchUp.hasLeaderReport, c.catchUp.index = true, max(c.catchUp.index, report.LastEntry.Index)
	}
}

// getQuorumReadID returns the value of Status.QuorumReadID.
func (c *Core) getQuorumReadID() uint64 {
	if !c.catchUp.hasLeaderReport || c.record.Applied.Index < c.catchUp.index || c.checkServing() != nil {
		return raft.None
	}
	return c.state.ID
}

// recordChanges enters a task into the change table, before any of its entries is acknowledged. It does not decode the
// old entries of a member that catches up, because every commit may be waiting for that member's log.
func (s *Storage) recordChanges(task *AppendTask) {
	if task.isDiscard {
		s.changes.Store(new(quorumread.ChangeTable))
	}
	changes := s.changes.Load()
	if task.Install != nil {
		changes.RecordGlobalChange(task.Install.Applied.Index)
	}
	entries := task.entries
	for len(entries) > 0 && entries[0].GetIndex()+decodedEntryCount <= task.leaderCommit {
		changes.RecordGlobalChange(entries[0].GetIndex())
		entries = entries[1:]
	}
	s.recordEntries(entries)
}

// recordStoredLog fills the change table at the start. A probe still reports the whole log.
func (s *Storage) recordStoredLog() error {
	firstIndex, err := s.log.FirstIndex()
	lastIndex := s.log.GetLastEntry().Index
	firstIndex = max(firstIndex, lastIndex+1-min(lastIndex, decodedEntryCount))
	s.changes.Load().RecordGlobalChange(firstIndex - 1)
	s.changes.Load().RecordVoterChange(lastIndex)
	return errors.Join(err, s.scanLog(firstIndex, lastIndex+1, func(entries []*raftpb.Entry) error {
		s.recordEntries(entries)
		return nil
	}))
}

// GetChanges returns the table that covers every entry in the log.
func (s *Storage) GetChanges() *quorumread.ChangeTable { return s.changes.Load() }

func (s *Storage) recordEntries(entries []*raftpb.Entry) {
	changes := s.changes.Load()
	for _, entry := range entries {
		switch data := entry.GetData(); {
		case entry.GetType() != raftpb.EntryNormal:
			changes.RecordVoterChange(entry.GetIndex())
		case len(data) == 0 || data[0] == entryKindChecksum:
		case data[0] == entryKindProposal:
			proposal := model.Proposal{Index: model.LogIndex(entry.GetIndex()), Data: data[1:]}
			changes.RecordEffects(entry.GetIndex(), s.machine.ListEffects(proposal))
		default:
			changes.RecordGlobalChange(entry.GetIndex())
		}
	}
}

// LookupFunc answers lookups from one view of the state machine, and describes that view.
type LookupFunc func(
	[]indexquery.ResolveQuery,
) ([]indexquery.ResolveResult, indexquery.State, model.AppliedPosition, error)

// AnswerQuorumRead takes no lock of the core, and may run concurrently with everything. getStatus
// returns the status that the core had after its last output.
func (s *Storage) AnswerQuorumRead(
	request *quorumread.Request, getStatus func() Status, lookUp LookupFunc,
) (*quorumread.Response, error) {
	response := &quorumread.Response{MemberID: getStatus().QuorumReadID}
	if response.MemberID == raft.None {
		return nil, errNoQuorumReads
	}
	probe := &response.Probe
	probe.BaseIndex, probe.Changes = s.changes.Load().FindChanges(request.Slots, request.KnownIndex)
	holdsEntry := s.HoldsEntry(request.Witness.GetEntryID())

	var position model.AppliedPosition
	var err error
	response.Results, response.State, position, err = lookUp(request.Lookups)
	if err != nil {
		return nil, err
	}
	view, err := s.describeView(position)
	if err != nil {
		return nil, err
	}
	// The member may have discarded its state, and with it the table, since the first check.
	if getStatus().QuorumReadID != response.MemberID {
		return nil, errNoQuorumReads
	}
	record := &view.record
	response.Applied = model.Witness{Group: record.Group, Term: record.Applied.Term, Index: position.Index}
	response.State.Witness, response.Voters = response.Applied, view.voters
	probe.HoldsWitness = holdsEntry && request.Witness.Group == record.Group
	return response, nil
}

// viewRecord is the immutable decoding of a view's position.
type viewRecord struct {
	record  Record
	encoded []byte
	voters  []uint64
}

// describeView decodes position, unless the previous call has. Many quorum reads share a view.
func (s *Storage) describeView(position model.AppliedPosition) (*viewRecord, error) {
	if last := s.lastView.Load(); last != nil && bytes.Equal(last.encoded, position.Record) {
		return last, nil
	}
	record, err := DecodeRecord(position)
	if err != nil {
		return nil, err
	}
	described := &viewRecord{record, position.Record, record.buildConfState().GetVoters()}
	s.lastView.Store(described)
	return described, nil
}

var errNoQuorumReads = model.Errorf(model.CodeUnavailable,
	"the metadata node is no voter, or has not caught up since its start")

// GetHistory returns the terms of the stored log, committed or not.
func (s *Storage) GetHistory() model.History { return s.log.GetHistory() }

// HoldsEntry reports whether the stored log contains entry, committed or not.
func (s *Storage) HoldsEntry(entry model.EntryID) bool { return s.log.GetHistory().Contains(entry) }
