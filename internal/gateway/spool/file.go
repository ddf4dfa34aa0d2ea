// Package spool keeps the bytes of slow clients on disk instead of in memory.
//
// All queues share a few unlinked files, so a transfer needs no descriptor besides its socket, and
// nothing outlives the process. Each queue encrypts and authenticates its blocks under a random key
// that exists only in memory: the disk holds no photo in the clear, and cannot alter one (promise P3).
package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/nodedir"
)

const (
	// BlockSize is the unit of allocation and encryption, and the memory that a queue needs.
	BlockSize = 16 << 10
	// shardCount spreads the queues over several files, because a file takes one write at a time.
	shardCount = 64
	// maxConcurrentReads bounds the threads that wait for a slow disk. shardCount does so for writes.
	maxConcurrentReads = 128
	// maxStartUtilization leaves room for the queues in use to finish their blobs.
	maxStartUtilization = 0.75
	// failureBackoff is how long no queue starts after an I/O error.
	failureBackoff = 10 * time.Second
)

var errFull = errors.New("the spool is full")

// File is the disk space of all queues. It is safe for concurrent use. A nil File has no room.
type File struct {
	// Logger receives I/O errors. It may be replaced before the first queue starts.
	Logger *slog.Logger

	shards        [shardCount]shard
	maxBlockCount int64
	// allocatedCount is the size of all shards in blocks, of which usedCount are in a queue.
	allocatedCount, usedCount atomic.Int64
	// reservedCount is the number of blocks that open queues expect to write still.
	reservedCount atomic.Int64
	queueCount    atomic.Uint32
	isFailing     atomic.Bool
	// reads holds a token for each read in progress.
	reads chan struct{}
}

// shard is one unlinked file.
type shard struct {
	file *os.File

	// mutex is also held during a write, so that writers wait as goroutines and not as threads.
	mutex      sync.Mutex
	blockCount uint32
	// freeBlocks are the blocks below blockCount that are in no queue. It is a stack, so that the
	// next write reuses pages that are still cached.
	freeBlocks []uint32
}

// blockAddress locates a block.
type blockAddress struct{ shard, index uint32 }

// CheckOnDisk fails if the files of directory would take memory, which no budget covers.
func CheckOnDisk(directory string) error {
	if _, err := os.Stat(directory); err != nil {
		return fmt.Errorf("open the spool directory %s: %w", directory, err)
	}
	if nodedir.IsInMemory(directory) {
		return fmt.Errorf("the spool directory %s is in memory (tmpfs or ramfs), expected a disk", directory)
	}
	return nil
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
	opened := &File{
		Logger: slog.New(slog.DiscardHandler), maxBlockCount: min(maxSize, freeSize/2) / BlockSize,
		reads: make(chan struct{}, maxConcurrentReads),
	}
	for index := range opened.shards {
		file, err := os.CreateTemp(directory, "photostore-spool-")
		if err == nil {
			opened.shards[index].file = file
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
	for index := range f.shards {
		_ = f.shards[index].file.Close() // The content is discarded.
	}
}

// HasRoom reports whether another queue may start.
func (f *File) HasRoom() bool {
	return f != nil && !f.isFailing.Load() &&
		float64(f.usedCount.Load()+f.reservedCount.Load()) < maxStartUtilization*float64(f.maxBlockCount)
}

// GetUsedSize returns the bytes that queues occupy.
func (f *File) GetUsedSize() int64 {
	if f == nil {
		return 0
	}
	return f.usedCount.Load() * BlockSize
}

// writeBlock prefers one shard, so that a transfer does not wait for the writers of all others.
func (f *File) writeBlock(preferredShard uint32, data []byte) (blockAddress, error) {
	for step := range uint32(shardCount) {
		address, err := f.writeToShard((preferredShard+step)%shardCount, data)
		if !errors.Is(err, errFull) {
			return address, err
		}
	}
	return blockAddress{}, errFull
}

func (f *File) writeToShard(shardIndex uint32, data []byte) (blockAddress, error) {
	target := &f.shards[shardIndex]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if len(target.freeBlocks) == 0 {
		if f.allocatedCount.Add(1) > f.maxBlockCount {
			f.allocatedCount.Add(-1)
			return blockAddress{}, errFull
		}
		target.freeBlocks = append(target.freeBlocks, target.blockCount)
		target.blockCount++
	}
	last := len(target.freeBlocks) - 1
	address := blockAddress{shardIndex, target.freeBlocks[last]}
	_, err := target.file.WriteAt(data, int64(address.index)*BlockSize)
	if err != nil {
		f.recordFailure(err)
		return blockAddress{}, fmt.Errorf("write to the spool: %w", err)
	}
	target.freeBlocks = target.freeBlocks[:last]
	f.usedCount.Add(1)
	return address, nil
}

func (f *File) readBlock(address blockAddress, data []byte) error {
	f.reads <- struct{}{}
	defer func() { <-f.reads }()
	_, err := f.shards[address.shard].file.ReadAt(data, int64(address.index)*BlockSize)
	return err
}

// freeBlocks returns a shard's disk space to the file system with its last block.
func (f *File) freeBlocks(blocks []storedBlock) {
	for len(blocks) > 0 {
		shardIndex := blocks[0].address.shard
		holder := &f.shards[shardIndex]
		holder.mutex.Lock()
		for ; len(blocks) > 0 && blocks[0].address.shard == shardIndex; blocks = blocks[1:] {
			holder.freeBlocks = append(holder.freeBlocks, blocks[0].address.index)
			f.usedCount.Add(-1)
		}
		if len(holder.freeBlocks) == int(holder.blockCount) && holder.file.Truncate(0) == nil {
			f.allocatedCount.Add(-int64(holder.blockCount))
			holder.blockCount, holder.freeBlocks = 0, nil
		}
		holder.mutex.Unlock()
	}
}

func (f *File) recordFailure(cause error) {
	if !f.isFailing.Swap(true) {
		f.Logger.Warn("the spool has failed; slow clients stay in the transfer memory",
			"retry_after", failureBackoff, "error", cause)
		time.AfterFunc(failureBackoff, func() { f.isFailing.Store(false) })
	}
}
