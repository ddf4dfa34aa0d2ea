package blobstore

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"photostore/internal/base/uncached"
	"photostore/internal/data/segment"
)

const (
	// statBlockSize is the unit of Stat_t.Blocks.
	statBlockSize = 512
	// pageSize is the unit in which the kernel fails a read.
	pageSize = 4096
)

var errChecksumMismatch = errors.New("checksum mismatch")

func isNotExist(err error) bool { return errors.Is(err, fs.ErrNotExist) }

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isAnyOf(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// isTransient reports whether err is about the process and says nothing about the disk.
func isTransient(err error) bool {
	return isAnyOf(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR)
}

// isCorruption reports whether a record's bytes are wrong, unreadable or absent from their file.
func isCorruption(err error) bool {
	return uncached.IsUnreadable(err) || isAnyOf(err, errChecksumMismatch, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist)
}

// measureBlockBytes returns the space that a file takes, or zero if the file system does not tell.
func measureBlockBytes(file vfs.File) int64 {
	if info, err := file.Stat(); err == nil {
		if stat, ok := info.Sys().(*syscall.Stat_t); ok {
			return stat.Blocks * statBlockSize
		}
	}
	return 0
}

// getAllocatedBytes returns the size of a file without its holes.
func getAllocatedBytes(info vfs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return min(info.Size(), stat.Blocks*statBlockSize)
	}
	return info.Size()
}

// getInode returns zero on a file system without inode numbers.
func getInode(info vfs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

// punchHole deallocates an extent, which then reads as zeros.
func punchHole(file vfs.File, hole segment.Extent) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()),
		unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.Start, hole.GetSize())
}

// zeroFillingReader reads the pages that the disk cannot return as zeros, which a scan skips.
type zeroFillingReader struct {
	file            io.ReaderAt
	unreadablePages []segment.Extent
}

func (r *zeroFillingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(buffer, offset)
	if !uncached.IsUnreadable(err) {
		return count, err
	}
	for count < len(buffer) {
		position := offset + int64(count)
		page := buffer[count:min(len(buffer), count+int(pageSize-position%pageSize))]
		if err := readFull(r.file, position, page); uncached.IsUnreadable(err) {
			clear(page)
			r.unreadablePages = append(r.unreadablePages,
				segment.Extent{Start: position, End: position + int64(len(page))})
		} else if err != nil {
			return count, err
		}
		count += len(page)
	}
	return count, nil
}

// writeBack sends the dirty pages of an extent to the disk, without a flush. It consumes the error that a
// later fsync would report, so its failure counts as one of an fsync.
func writeBack(file vfs.File, pages segment.Extent) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	const flags = unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	err := unix.SyncFileRange(int(file.Fd()), pages.Start, pages.GetSize(), flags)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return syncError{err}
	}
	return nil
}

func isOnBtrfs(file vfs.File) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &fileSystem) == nil && fileSystem.Type == unix.BTRFS_SUPER_MAGIC
}

// isOutOfInodes is false for a file system that allocates inodes on demand, which reports a total of zero.
func isOutOfInodes(file vfs.File) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &fileSystem) == nil && fileSystem.Files > 0 && fileSystem.Ffree == 0
}
