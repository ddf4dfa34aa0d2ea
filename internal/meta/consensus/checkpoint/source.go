// Package checkpoint copies checkpoints of the index between processes, outside the Raft transport.
// The receiver pulls, whether it is a member that needs a snapshot or the backup command.
package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	chunkBytes = 256 << 10
	// maxChunkBytes is the most that one call may request.
	maxChunkBytes = 1 << 20
	// idleTimeout is how long an unused checkpoint waits for its receiver to resume. Until then it
	// pins the disk space of the tables that compactions have replaced.
	idleTimeout = 5 * time.Minute
	// maxCheckpointCount allows every other member of the largest group and two backups at once.
	maxCheckpointCount = 10
	// tableSuffix ends the name of a file that never changes.
	tableSuffix = ".sst"
)

// Source holds the checkpoints that other processes are copying. It is safe for concurrent use.
type Source struct {
	fileSystem vfs.FS
	directory  string
	create     func(directory string) (model.AppliedPosition, error)

	// createMutex allows one creation at a time.
	createMutex sync.Mutex
	mutex       sync.Mutex
	leases      map[wire.CheckpointID]*lease
}

type lease struct {
	checkpoint        *wire.Checkpoint
	createdAt, usedAt time.Time
	// receiverID is that of the request that created the checkpoint, until a call names the checkpoint's own ID.
	receiverID uint64
}

// NewSource deletes the checkpoints that an earlier process left in directory. create writes a
// checkpoint to a new directory.
func NewSource(
	fileSystem vfs.FS, directory string, create func(directory string) (model.AppliedPosition, error),
) (*Source, error) {
	source := &Source{
		fileSystem: fileSystem, directory: directory, create: create, leases: map[wire.CheckpointID]*lease{},
	}
	return source, errors.Join(fileSystem.RemoveAll(directory), fileSystem.MkdirAll(directory, directoryMode))
}

// Open returns the checkpoint request.ResumedID if it still exists, or else the unread one of request.ReceiverID, or
// else a new one.
func (s *Source) Open(request *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
	if checkpoint := s.renewLease(request.ResumedID); checkpoint != nil {
		return checkpoint, nil
	}
	// This waits for the creation that an earlier call has begun.
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	if checkpoint := s.renewUnreadLease(request.ReceiverID); checkpoint != nil {
		return checkpoint, nil
	}
	return s.createLocked(s.create, request.ReceiverID)
}

// Create returns a new checkpoint, which create writes to a new directory.
func (s *Source) Create(create func(directory string) (model.AppliedPosition, error)) (*wire.Checkpoint, error) {
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	return s.createLocked(create, 0)
}

func (s *Source) createLocked(
	create func(directory string) (model.AppliedPosition, error), receiverID uint64,
) (*wire.Checkpoint, error) {
	if err := s.closeUnused(maxCheckpointCount - 1); err != nil {
		return nil, err
	}
	checkpoint := &wire.Checkpoint{ID: wire.CheckpointID(model.DrawID())}
	directory := s.getDirectory(checkpoint.ID)
	createdAt := time.Now()
	var err error
	checkpoint.Position, err = create(directory)
	if err == nil {
		checkpoint.Files, err = listFiles(s.fileSystem, directory)
	}
	if err != nil {
		return nil, errors.Join(err, s.fileSystem.RemoveAll(directory))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leases[checkpoint.ID] = &lease{
		checkpoint: checkpoint, createdAt: createdAt, usedAt: time.Now(), receiverID: receiverID,
	}
	return checkpoint, nil
}

// Read returns the requested range.
func (s *Source) Read(request *wire.ReadCheckpointRequest) (*buffer.Buffer, error) {
	checkpoint := s.renewLease(request.ID)
	if checkpoint == nil {
		return nil, model.Errorf(model.CodeNotFound,
			"checkpoint %d has expired, or its member was restarted or needed the disk space", request.ID)
	}
	_, isListed := slices.BinarySearchFunc(checkpoint.Files, request.Name,
		func(file wire.CheckpointFile, name string) int { return strings.Compare(file.Name, name) })
	if !isListed || request.Offset < 0 || request.Length <= 0 || request.Length > maxChunkBytes {
		return nil, model.Errorf(model.CodeInvalidArgument, "cannot read %d bytes at offset %d of %q in checkpoint %d",
			request.Length, request.Offset, request.Name, request.ID)
	}
	file, err := s.fileSystem.Open(s.fileSystem.PathJoin(s.getDirectory(request.ID), request.Name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A direct read evicts no cached part of the index, and starts no read-ahead for which lookups would wait.
	reader, chunk := uncached.NewReader(file, uncached.MeasureGeometry(file)), buffer.Get(request.Length)
	if _, err := reader.ReadAt(chunk.Bytes, request.Offset); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w",
			request.Length, request.Offset, request.Name, err)
	}
	return chunk, nil
}

// Close deletes a checkpoint, if it exists.
func (s *Source) Close(id wire.CheckpointID) error {
	s.mutex.Lock()
	delete(s.leases, id)
	s.mutex.Unlock()
	return s.fileSystem.RemoveAll(s.getDirectory(id))
}

// CloseExpired deletes the checkpoints that have not been used for idleTimeout.
func (s *Source) CloseExpired() error { return s.closeUnused(maxCheckpointCount) }

// Evict deletes every checkpoint, to free the tables that compactions have replaced, and returns their number.
func (s *Source) Evict() (count int, err error) { return len(s.listLeases()), s.closeUnused(0) }

// CloseIdle deletes the checkpoints from before createdBefore that have not been used for maxIdleTime, and
// reports whether those were all from before that time.
func (s *Source) CloseIdle(createdBefore time.Time, maxIdleTime time.Duration) (isNoneLeft bool, err error) {
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	isNoneLeft = true
	for _, lease := range s.listLeases() {
		switch {
		case lease.createdAt.After(createdBefore):
		case time.Since(lease.usedAt) > maxIdleTime:
			err = errors.Join(err, s.Close(lease.checkpoint.ID))
		default:
			isNoneLeft = false
		}
	}
	return isNoneLeft && err == nil, err
}

func (s *Source) listLeases() (leases []lease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, lease := range s.leases {
		leases = append(leases, *lease)
	}
	return leases
}

// closeUnused deletes the expired checkpoints, and the least recently used ones beyond keptCount.
func (s *Source) closeUnused(keptCount int) error {
	leases := s.listLeases()
	slices.SortFunc(leases, func(a, b lease) int { return b.usedAt.Compare(a.usedAt) })
	var err error
	for index, lease := range leases {
		if index >= keptCount || time.Since(lease.usedAt) > idleTimeout {
			err = errors.Join(err, s.Close(lease.checkpoint.ID))
		}
	}
	return err
}

func (s *Source) renewLease(id wire.CheckpointID) *wire.Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lease := s.leases[id]
	if lease == nil {
		return nil
	}
	lease.usedAt, lease.receiverID = time.Now(), 0
	return lease.checkpoint
}

func (s *Source) renewUnreadLease(receiverID uint64) *wire.Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, lease := range s.leases {
		if receiverID != 0 && lease.receiverID == receiverID {
			lease.usedAt = time.Now()
			return lease.checkpoint
		}
	}
	return nil
}

func (s *Source) getDirectory(id wire.CheckpointID) string {
	return s.fileSystem.PathJoin(s.directory, strconv.FormatUint(uint64(id), 16))
}

func listFiles(fileSystem vfs.FS, directory string) ([]wire.CheckpointFile, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	files := make([]wire.CheckpointFile, len(names))
	for index, name := range names {
		info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		files[index] = wire.CheckpointFile{Name: name, Size: info.Size()}
		if strings.HasSuffix(name, tableSuffix) {
			files[index].TableModifiedAt = info.ModTime().UnixNano()
		}
	}
	return files, nil
}
