// Package spool keeps the bytes of slow clients on disk instead of in memory.
//
// All queues share one unlinked file, so a transfer needs no descriptor besides its socket, and
// nothing outlives the process. Each queue encrypts and authenticates its blocks under a random key
// that exists only in memory: the disk holds no photo in the clear, and cannot alter one (promise P3).
package spool

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// BlockSize is the unit of allocation and encryption, and the memory that a queue needs.
	BlockSize = 16 << 10
	// maxStartUtilization leaves room for the queues in use to finish their blobs.
	maxStartUtilization = 0.75
	// failureBackoff is how long no queue starts after an I/O error.
	failureBackoff = 10 * time.Second
)

var errFull = errors.New("the spool is full")

// File is the disk space of all queues. It is safe for concurrent use. A nil File has no room.
type File struct {
	file          *os.File
	maxBlockCount int

	mutex sync.Mutex
	// The blocks below blockCount are either in a queue or in freeBlocks, which is a stack so that
	// the next write reuses pages that are still cached.
	blockCount int
	freeBlocks []uint32
	failedAt   time.Time
}

// Open creates the file in directory. It grows to at most maxSize bytes, and to at most half of the
// space that is free now.
func Open(directory string, maxSize int64) (*File, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(directory, &fileSystem)
	if err != nil {
		return nil, fmt.Errorf("open the spool directory %s: %w", directory, err)
	}
	file, err := os.CreateTemp(directory, "photostore-spool-")
	if err != nil {
		return nil, fmt.Errorf("create the spool file: %w", err)
	}
	err = os.Remove(file.Name())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("unlink the spool file: %w", err), file.Close())
	}
	freeSize := int64(fileSystem.Bavail) * fileSystem.Bsize
	return &File{file: file, maxBlockCount: int(min(maxSize, freeSize/2) / BlockSize)}, nil
}

// Close frees the disk space.
func (f *File) Close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}

// HasRoom reports whether another queue may start.
func (f *File) HasRoom() bool {
	if f == nil {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	usedCount := f.blockCount - len(f.freeBlocks)
	return float64(usedCount) < maxStartUtilization*float64(f.maxBlockCount) && time.Since(f.failedAt) >= failureBackoff
}

// GetUsedSize returns the bytes that queues occupy.
func (f *File) GetUsedSize() int64 {
	if f == nil {
		return 0
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return int64(f.blockCount-len(f.freeBlocks)) * BlockSize
}

func (f *File) allocateBlock() (index uint32, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch last := len(f.freeBlocks) - 1; {
	case last >= 0:
		index, f.freeBlocks = f.freeBlocks[last], f.freeBlocks[:last]
		return index, nil
	case f.blockCount < f.maxBlockCount:
		f.blockCount++
		return uint32(f.blockCount - 1), nil
	}
	return 0, errFull
}

// freeBlock returns the disk space to the file system with the last block.
func (f *File) freeBlock(index uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freeBlocks = append(f.freeBlocks, index)
	if len(f.freeBlocks) == f.blockCount && f.file.Truncate(0) == nil {
		f.blockCount, f.freeBlocks = 0, nil
	}
}

func (f *File) recordFailure() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failedAt = time.Now()
}
