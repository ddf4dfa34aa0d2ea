package uncached

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxFolioBytes is the largest unit of the page cache. The kernel evicts only whole units.
const maxFolioBytes = 2 << 20

// MeasureGeometry describes the file system of a regular file.
func MeasureGeometry(file vfs.File) Geometry {
	result := Geometry{alignment: minAlignment}
	if file.Fd() == vfs.InvalidFd {
		return result
	}
	// A block is never smaller than a sector. Network file systems report a transfer size instead.
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) == nil && maxAlignment%max(1, fileSystem.Bsize) == 0 {
		result.alignment = max(result.alignment, fileSystem.Bsize)
	}
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	if err == nil && status.Mask&unix.STATX_DIOALIGN != 0 && status.Dio_offset_align != 0 {
		result.alignment = max(result.alignment, int64(status.Dio_offset_align), int64(status.Dio_mem_align))
		result.isDirectIOConfirmed = true
	}
	return result
}

// EnableDirectIO makes the reads and writes of file bypass the page cache. They must then be aligned.
func EnableDirectIO(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err
}

// readDirect makes one read. ReadAt would continue at the unaligned end of the file, and fail there.
func readDirect(file vfs.File, destination []byte, offset int64) (int, error) {
	for {
		length, err := unix.Pread(int(file.Fd()), destination, offset)
		if !errors.Is(err, unix.EINTR) {
			return length, err
		}
	}
}

// writeVector makes one write of up to 1,024 parts, which may be short.
func writeVector(file vfs.File, parts [][]byte, offset int64) (int, error) {
	for {
		length, err := unix.Pwritev(int(file.Fd()), parts, offset)
		if !errors.Is(err, unix.EINTR) {
			return length, err
		}
	}
}

// EvictPages drops the clean pages in and around the bytes from start to end from the page cache.
func EvictPages(file vfs.File, start, end int64) {
	if file.Fd() != vfs.InvalidFd {
		folios := Geometry{alignment: maxFolioBytes}
		start, end = folios.AlignDown(start), folios.AlignUp(end)
		// The call fails only for a file that has no pages.
		_ = unix.Fadvise(int(file.Fd()), start, end-start, unix.FADV_DONTNEED)
	}
}

// mapHugePages returns anonymous memory that uses huge pages while the kernel has some.
func mapHugePages(size int) ([]byte, error) {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	}
	return mapping, err
}

func unmapPages(mapping []byte) { _ = unix.Munmap(mapping) } // It fails only for another slice.
