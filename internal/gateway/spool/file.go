// Package spool keeps the bytes of slow clients on disk instead of in memory.
//
// All queues share a few unlinked files, so a transfer needs no descriptor besides its socket, and
// nothing outlives the process. Each queue encrypts and authenticates its blocks under a random key
// that exists only in memory: the disk holds no photo in the clear, and cannot alter one (promise P3).
package spool

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// BlockSize is the unit of allocation and encryption, and the memory that a queue needs.
	BlockSize = 16 << 10
	// stripeCount spreads the blocks over several files, because a file takes one write at a time.
	stripeCount = 16
	// maxStartUtilization leaves room for the queues in use to finish their blobs.
	maxStartUtilization = 0.75
	// failureBackoff is how long no queue starts after an I/O error.
	failureBackoff = 10 * time.Second
)

var errFull = errors.New("the spool is full")

// File is the disk space of all queues. It is safe for concurrent use. A nil File has no room.
type File struct {
	stripes       [stripeCount]stripe
	maxBlockCount int64
	// usedCount changes under mutex. It and isFailing are read without the mutex, which is held
	// while the files are truncated.
	usedCount atomic.Int64
	isFailing atomic.Bool

	mutex sync.Mutex
	// freeBlocks are the allocated blocks that are in no queue. It is a stack, so that the next
	// write reuses pages that are still cached.
	freeBlocks []uint32
}

// stripe holds every stripeCount-th block.
type stripe struct {
	file *os.File
	// With these mutexes, transfers wait for a slow disk as goroutines and not as threads.
	readMutex, writeMutex sync.Mutex
}

// Open creates the files in directory. They grow to at most maxSize bytes together, and to at most
// half of the space that is free now.
func Open(directory string, maxSize int64) (*File, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(directory, &fileSystem)
	if err != nil {
		return nil, fmt.Errorf("open the spool directory %s: %w", directory, err)
	}
	freeSize := int64(fileSystem.Bavail) * fileSystem.Bsize
	opened := &File{maxBlockCount: min(maxSize, freeSize/2) / BlockSize}
	for index := range opened.stripes {
		file, err := os.CreateTemp(directory, "photostore-spool-")
		if err == nil {
			opened.stripes[index].file = file
			err = os.Remove(file.Name())
		}
		if err != nil {
			opened.Close()
			return nil, fmt.Errorf("create a spool file: %w", err)
		}
	}
	return opened, nil
}

// Close frees the disk space.
func (f *File) Close() {
	if f == nil {
		return
	}
	for index := range f.stripes {
		_ = f.stripes[index].file.Close() // The content is discarded.
	}
}

// HasRoom reports whether another queue may start.
func (f *File) HasRoom() bool {
	return f != nil && !f.isFailing.Load() && float64(f.usedCount.Load()) < maxStartUtilization*float64(f.maxBlockCount)
}

// GetUsedSize returns the bytes that queues occupy.
func (f *File) GetUsedSize() int64 {
	if f == nil {
		return 0
	}
	return f.usedCount.Load() * BlockSize
}

func (f *File) allocateBlock() (index uint32, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.usedCount.Load() >= f.maxBlockCount {
		return 0, errFull
	}
	index = uint32(f.usedCount.Add(1) - 1)
	if last := len(f.freeBlocks) - 1; last >= 0 {
		index, f.freeBlocks = f.freeBlocks[last], f.freeBlocks[:last]
	}
	return index, nil
}

// freeBlock returns the disk space to the file system with the last block.
func (f *File) freeBlock(index uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freeBlocks = append(f.freeBlocks, index)
	if f.usedCount.Add(-1) > 0 {
		return
	}
	f.freeBlocks = nil
	for index := range f.stripes {
		_ = f.stripes[index].file.Truncate(0) // Otherwise the next blocks overwrite the old ones.
	}
}

func (f *File) locateBlock(index uint32) (holder *stripe, offset int64) {
	return &f.stripes[index%stripeCount], int64(index/stripeCount) * BlockSize
}

func (f *File) writeBlock(index uint32, data []byte) error {
	holder, offset := f.locateBlock(index)
	holder.writeMutex.Lock()
	defer holder.writeMutex.Unlock()
	_, err := holder.file.WriteAt(data, offset)
	return err
}

func (f *File) readBlock(index uint32, data []byte) error {
	holder, offset := f.locateBlock(index)
	holder.readMutex.Lock()
	defer holder.readMutex.Unlock()
	_, err := holder.file.ReadAt(data, offset)
	return err
}

func (f *File) recordFailure() {
	if !f.isFailing.Swap(true) {
		time.AfterFunc(failureBackoff, func() { f.isFailing.Store(false) })
	}
}
