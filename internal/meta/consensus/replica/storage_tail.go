package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"photostore/internal/cluster/model"
)

// tailFileName is the file in a stale backup that holds the log entries after its position, as size-delimited
// raftpb.Message values. Releases before 0.4.0 neither write nor read it.
const tailFileName = "raft-tail"

// CheckpointWithTail is Checkpoint with the rest of the log. A member without a leader cannot tell which of
// those entries are committed, and a client may have been told of any.
func (s *Storage) CheckpointWithTail(directory string) (model.AppliedPosition, error) {
	position, err := s.Checkpoint(directory)
	last := s.log.GetLastEntry()
	if err != nil || last.Index <= uint64(position.Index) {
		return position, err
	}
	file, err := s.fileSystem.Create(s.fileSystem.PathJoin(directory, tailFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return position, err
	}
	err = s.scanLog(uint64(position.Index)+1, last.Index+1, func(entries []*raftpb.Entry) error {
		_, err := protodelim.MarshalTo(file, &raftpb.Message{Entries: entries})
		return err
	})
	if err == nil && !s.HoldsEntry(last) {
		err = fmt.Errorf("log entry %d was replaced during the copy", last.Index)
	}
	return position, errors.Join(err, file.Close())
}

// Tail holds the log entries that follow a staged backup.
type Tail struct {
	// LastEntry is the backup's applied entry if it has no tail.
	LastEntry model.EntryID
	file      vfs.File
}

// InstallWithTail gives machine, which belongs to no group, the rows that a restore of the backup in directory gives.
// It returns the history up to the last applied entry.
func InstallWithTail(
	machine StateMachine, fileSystem vfs.FS, directory string, position model.AppliedPosition,
) (history model.History, err error) {
	record, err := DecodeRecord(position)
	if err != nil {
		return history, err
	}
	if history, err = TakeHistory(fileSystem, directory, record.Applied); err != nil {
		return history, err
	}
	tail, err := takeTail(fileSystem, directory, record.Applied)
	if err != nil {
		return history, err
	}
	defer func() { err = errors.Join(err, tail.Close()) }()
	if err := machine.Install(directory); err != nil {
		return history, err
	}
	err = tail.scanEntries(func(entries []*raftpb.Entry) error {
		var proposals []model.Proposal
		for _, entry := range entries {
			record.Applied = model.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
			history = history.Append(record.Applied)
			if data, isProposal := getProposal(entry); isProposal {
				proposals = append(proposals, model.Proposal{Index: model.LogIndex(entry.GetIndex()), Data: data})
			}
		}
		_, err := machine.Apply(proposals, record.EncodePosition())
		return err
	})
	return history, err
}

func takeTail(fileSystem vfs.FS, directory string, applied model.EntryID) (*Tail, error) {
	path, tail := fileSystem.PathJoin(directory, tailFileName), &Tail{LastEntry: applied}
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return tail, nil
	} else if err != nil {
		return nil, err
	}
	tail.file = file
	err = tail.scanEntries(func(entries []*raftpb.Entry) error {
		for _, entry := range entries {
			if entry.GetIndex() != tail.LastEntry.Index+1 {
				return fmt.Errorf("%s has entry %d after entry %d",
					tailFileName, entry.GetIndex(), tail.LastEntry.Index)
			}
			tail.LastEntry = model.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
		return nil
	})
	if err := errors.Join(err, fileSystem.Remove(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return tail, nil
}

func (t *Tail) scanEntries(visit func([]*raftpb.Entry) error) error {
	if t == nil || t.file == nil {
		return nil
	}
	reader := bufio.NewReader(io.NewSectionReader(t.file, 0, math.MaxInt64))
	options := protodelim.UnmarshalOptions{MaxSize: 2 * (MaxProposalBytes + maxApplyingBytes)}
	for {
		var message raftpb.Message
		err := options.UnmarshalFrom(reader, &message)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", tailFileName, err)
		}
		if err := visit(message.GetEntries()); err != nil {
			return err
		}
	}
}

// Close releases the tail's file.
func (t *Tail) Close() error {
	if t.file == nil {
		return nil
	}
	return t.file.Close()
}
