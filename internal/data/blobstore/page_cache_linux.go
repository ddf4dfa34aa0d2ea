package blobstore

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"photostore/internal/base/buffer"
)

// readCachedPages fails unless the page cache can fill destination.
//
// It bypasses the Go scheduler. An ordinary call wakes the runtime's monitor thread, whose polling then
// costs more than the read (journal/cpu-behind-the-gateway.md). The price is that a garbage collection
// waits for a miss in which the kernel blocks to start its readahead.
func readCachedPages(file vfs.File, destination []byte, offset int64) (int, error) {
	if file.Fd() == vfs.InvalidFd {
		return 0, errors.ErrUnsupported
	}
	vector := unix.Iovec{Base: unsafe.SliceData(destination)}
	vector.SetLen(len(destination))
	// A 64-bit kernel takes the whole offset from the first of its two arguments.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2,
		file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	if errno != 0 {
		return 0, errno
	}
	if int(count) < len(destination) {
		return int(count), unix.EAGAIN
	}
	return int(count), nil
}

// isResident reports whether the page cache holds every page of an extent. It uses mincore, because
// cachestat needs Linux 6.5 and also counts the pages that are still being read.
func isResident(file vfs.File, pages extent) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	memoryPageSize := int64(os.Getpagesize())
	start := pages.start - pages.start%memoryPageSize
	mapping, err := unix.Mmap(int(file.Fd()), start, int(pages.end-start), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapping) }() // It fails only for another slice.
	states := buffer.Get(int((pages.end - start + memoryPageSize - 1) / memoryPageSize))
	defer states.Release()
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states.Bytes[0])))
	isAbsent := func(state byte) bool { return state&1 == 0 }
	return errno == 0 && !slices.ContainsFunc(states.Bytes, isAbsent)
}
