package blobstore

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"photostore/internal/base/buffer"
	"photostore/internal/data/segment"
)

// readCachedPages fails unless the page cache can fill destination.
func readCachedPages(file vfs.File, destination []byte, offset int64) (int, error) {
	if file.Fd() == vfs.InvalidFd {
		return 0, errors.ErrUnsupported
	}
	count, err := unix.Preadv2(int(file.Fd()), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	if err != nil {
		return 0, err
	}
	if count < len(destination) {
		return count, unix.EAGAIN
	}
	return count, nil
}

// isResident reports whether the page cache holds every page of an extent. It uses mincore, because
// cachestat needs Linux 6.5 and also counts the pages that are still being read.
func isResident(file vfs.File, pages segment.Extent) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	memoryPageSize := int64(os.Getpagesize())
	start := pages.Start - pages.Start%memoryPageSize
	mapping, err := unix.Mmap(int(file.Fd()), start, int(pages.End-start), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapping) }() // It fails only for another slice.
	states := buffer.Get(int((pages.End - start + memoryPageSize - 1) / memoryPageSize))
	defer states.Release()
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states.Bytes[0])))
	isAbsent := func(state byte) bool { return state&1 == 0 }
	return errno == 0 && !slices.ContainsFunc(states.Bytes, isAbsent)
}
