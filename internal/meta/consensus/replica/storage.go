package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/meta/consensus/raftlog"
)

// AppendTask is a write to the log. Tasks are executed and completed in the order of their issue.
type AppendTask struct {
	// Install is set if the staged checkpoint replaces the state and the log.
	Install *Record

	state     raftlog.State
	entries   []*raftpb.Entry
	mustSync  bool
	responses []*raftpb.Message
	// leaderCommit is the commit index of the leader that has sent the entries, or zero.
	leaderCommit uint64
	// isDiscard is set if the log and the state are dropped.
	isDiscard bool
}

// HasEntries reports whether the task writes log entries, and so needs a sync.
func (t AppendTask) HasEntries() bool { return len(t.entries) > 0 }

// Storage executes the disk work of a Core. Its methods block, and any error is fatal to the
// member. One Append, one StartApply, one FinishApply, one TruncateLog and any Checkpoint may run at
// the same time.
type Storage struct {
	log             *raftlog.Log
	machine         StateMachine
	fileSystem      vfs.FS
	stagedDirectory string
	// installMutex is held exclusively while the state machine is replaced.
	installMutex sync.RWMutex
	isClosed     bool

	initialState  raftlog.State
	initialRecord Record
	// startedPosition belongs to the last StartApply, or is nil if the state machine has reached that.
	startedPosition atomic.Pointer[model.AppliedPosition]
	lastView        atomic.Pointer[viewRecord]
	// changes covers every entry that was appended to log.
	changes atomic.Pointer[quorumread.ChangeTable]
}

// OpenStorage opens the log below directory and aligns it with the state of machine.
func OpenStorage(fileSystem vfs.FS, directory string, machine StateMachine, logger *slog.Logger) (*Storage, error) {
	record, err := DecodeRecord(machine.GetPosition())
	if err != nil {
		return nil, err
	}
	log, state, err := raftlog.Open(fileSystem, fileSystem.PathJoin(directory, "log"), logger)
	if err != nil {
		return nil, err
	}
	if log.IsStateDiscarded() {
		return newStorage(fileSystem, directory, log, machine), nil
	}
	s := newStorage(fileSystem, directory, log, machine)
	s.initialState, s.initialRecord = state, record
	if err := s.alignLog(logger); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	if err := s.recordStoredLog(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return s, nil
}

func newStorage(fileSystem vfs.FS, directory string, log *raftlog.Log, machine StateMachine) *Storage {
	s := &Storage{log: log, machine: machine, fileSystem: fileSystem,
		stagedDirectory: fileSystem.PathJoin(directory, "staged")}
	s.changes.Store(new(quorumread.ChangeTable))
	return s
}

// alignLog makes the log continue from the applied entry.
func (s *Storage) alignLog(logger *slog.Logger) error {
	applied := s.initialRecord.Applied
	term, err := s.log.Term(applied.Index)
	switch {
	case applied.Index == 0:
		// A member acknowledges nothing before its first snapshot, so it has no promise to keep.
		s.initialState = raftlog.State{}
	case errors.Is(err, raft.ErrCompacted):
		logger.Warn("the index is older than the Raft log allows; rejoining under a new ID",
			"applied_index", applied.Index)
		s.initialState = raftlog.State{Term: s.initialState.Term, Fence: s.initialState.Fence}
	case err == nil && term == applied.Term:
		return nil
	case err != nil && !errors.Is(err, raft.ErrUnavailable):
		return err
	}
	// The remaining case is a crash between the two steps of a snapshot install.
	s.initialState.Commit = applied.Index
	if err := s.log.Append(s.initialState, nil, false); err != nil {
		return err
	}
	return s.log.Reset(model.NewHistory(applied))
}

// GetStagedDirectory returns the directory that receives a checkpoint before it is installed.
func (s *Storage) GetStagedDirectory() string { return s.stagedDirectory }

// GetLogSize returns the size of the log in bytes.
func (s *Storage) GetLogSize() uint64 { return s.log.GetSize() }

// TrackAppendTime calls raftlog.Log.TrackAppendTime. OpenStorage has aligned the log, so that covers the state too.
func (s *Storage) TrackAppendTime() time.Time { return s.log.TrackAppendTime() }

// Append executes tasks. Consecutive tasks share one write and one sync.
func (s *Storage) Append(tasks []AppendTask) error {
	var entries []*raftpb.Entry
	mustSync := false
	for index, task := range tasks {
		s.recordChanges(&task)
		if task.isDiscard {
			if err := s.log.Discard(); err != nil {
				return err
			}
		}
		if len(entries) > 0 && len(task.entries) > 0 {
			entries = entries[:max(task.entries[0].GetIndex(), entries[0].GetIndex())-entries[0].GetIndex()]
		}
		entries = append(entries, task.entries...)
		mustSync = mustSync || task.mustSync
		if task.Install == nil && index < len(tasks)-1 {
			continue
		}
		if err := s.log.Append(task.state, entries, mustSync); err != nil {
			return err
		}
		entries, mustSync = nil, false
		if task.Install != nil {
			if err := s.installStaged(task.Install.Applied); err != nil {
				return err
			}
		}
	}
	return nil
}

// installStaged replaces the state first and the log second. alignLog repeats the second step
// after a crash.
func (s *Storage) installStaged(applied model.EntryID) error {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	history, err := TakeHistory(s.fileSystem, s.stagedDirectory, applied)
	if err != nil {
		return err
	}
	if err := s.machine.Install(s.stagedDirectory); err != nil {
		return fmt.Errorf("install the snapshot at index %d: %w", applied.Index, err)
	}
	return s.log.Reset(history)
}

// ListProposals returns the proposals from log index first to last that are to be applied or appended.
func (o *Output) ListProposals(first, last uint64) (proposals []model.Proposal) {
	addEntries := func(entries []*raftpb.Entry) {
		for _, entry := range entries {
			index := entry.GetIndex()
			data, isProposal := getProposal(entry)
			if isProposal && index >= first && index <= last {
				proposals = append(proposals, model.Proposal{Index: model.LogIndex(index), Data: data})
				first = index + 1
			}
		}
	}
	for _, task := range o.Applies {
		addEntries(task.message.GetEntries())
	}
	for _, task := range o.Appends {
		addEntries(task.entries)
	}
	return proposals
}

// Checkpoint writes a consistent copy of the state and of its history to directory.
func (s *Storage) Checkpoint(directory string) (model.AppliedPosition, error) {
	s.installMutex.RLock()
	defer s.installMutex.RUnlock()
	appliedIndex := s.machine.GetPosition().Index
	position, err := s.machine.Checkpoint(directory)
	if err != nil {
		return position, err
	}
	// A damaged write-ahead log reads as a shorter one, which would pass the receiver's verification.
	if position.Index < appliedIndex {
		return position, fmt.Errorf("the checkpoint ends at log index %d, expected at least %d",
			position.Index, appliedIndex)
	}
	return position, WriteHistory(s.fileSystem, directory, s.log.GetHistory().SliceThrough(uint64(position.Index)))
}

// TruncateLog removes old entries that the state machine has made durable. It keeps the newest
// minBytes, and also the entries after retainedIndex as far as they fit in maxBytes. It keeps every entry after
// storedIndex, which the recovery log may lack.
func (s *Storage) TruncateLog(retainedIndex, storedIndex, minBytes, maxBytes uint64) error {
	s.installMutex.RLock()
	defer s.installMutex.RUnlock()
	size := s.log.GetSize()
	// Each truncation syncs the state machine, so it must remove enough to be worth that.
	minRemovedBytes := minBytes / 4
	if size < minBytes+minRemovedBytes {
		return nil
	}
	upperIndex, upperErr := s.log.FindTruncationIndex(minBytes)
	lowerIndex, lowerErr := s.log.FindTruncationIndex(maxBytes)
	worthwhileIndex, worthwhileErr := s.log.FindTruncationIndex(size - minRemovedBytes)
	if err := errors.Join(upperErr, lowerErr, worthwhileErr); err != nil {
		return err
	}
	index := min(max(retainedIndex, lowerIndex), upperIndex, storedIndex, uint64(s.machine.GetPosition().Index))
	if index < worthwhileIndex {
		return nil
	}
	if err := s.machine.Sync(); err != nil {
		return err
	}
	return s.log.Truncate(index)
}

// CreateGroup stores the first state of a new group and returns the result of firstProposal.
// record comes from Core.BeginBootstrap.
func (s *Storage) CreateGroup(record Record, firstProposal []byte) (result []byte, err error) {
	err = s.storeFirstState(record, model.NewHistory(record.Applied), func(position model.AppliedPosition) error {
		results, err := s.machine.Apply([]model.Proposal{{Index: position.Index, Data: firstProposal}}, position)
		if err == nil {
			result = results[0]
		}
		return err
	})
	return result, err
}

// RestoreGroup makes the backup in the staged directory the first state of a new group and lineage.
// record comes from Core.BeginBootstrap.
func (s *Storage) RestoreGroup(record Record, kind model.RestoreKind) error {
	return s.storeFirstState(record, model.NewHistory(record.Applied), func(position model.AppliedPosition) error {
		if err := s.machine.Install(s.stagedDirectory); err != nil {
			return err
		}
		return s.machine.StartLineage(position, kind)
	})
}

// scanLog passes the entries from next to before end to visit, in groups of at most maxApplyingBytes.
func (s *Storage) scanLog(next, end uint64, visit func([]*raftpb.Entry) error) error {
	for next < end {
		entries, err := s.log.Entries(next, end, maxApplyingBytes)
		if err == nil {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
		next += uint64(len(entries))
	}
	return nil
}

// storeFirstState syncs the ID of the sole voter before the state that names it.
func (s *Storage) storeFirstState(
	record Record, history model.History, writeState func(model.AppliedPosition) error,
) error {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if err := s.log.Append(raftlog.State{ID: record.buildConfState().GetVoters()[0]}, nil, true); err != nil {
		return err
	}
	if err := writeState(record.EncodePosition()); err != nil {
		return err
	}
	if err := s.machine.Sync(); err != nil {
		return err
	}
	s.changes.Load().RecordGlobalChange(record.Applied.Index)
	return s.log.Reset(history)
}

// HasState reports whether the state machine holds anything, even a discarded state.
func (s *Storage) HasState() bool { return s.machine.GetPosition().Index != 0 }

// Close closes the log, but not the state machine.
func (s *Storage) Close() error {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.isClosed = true
	return s.log.Close()
}

// CheckOwner returns an error if the directory belongs to a member with another name or address.
// Its peers would not reach it there, and a copied directory would give two processes one ID.
func (s *Storage) CheckOwner(name, address string) error {
	index := findMemberByID(s.initialRecord.Members, s.initialState.ID)
	if index < 0 {
		return nil
	}
	if owner := s.initialRecord.Members[index]; owner.Name != name || owner.Address != address {
		return fmt.Errorf("the directory belongs to member %q at %s, not to %q at %s; to move a member, remove it "+
			"and add an empty node",
			owner.Name, owner.Address, name, address)
	}
	return nil
}
