package blobstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// adviceBytes is the kernel's default read-ahead size, to which it may cut one POSIX_FADV_WILLNEED.
const adviceBytes = 128 << 10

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

// loadPages submits the reads of an extent, and waits for them by reading one byte in each adviceBytes.
//
// It must not touch every page. The later sendfile would be a second access, which moves a page to
// the kernel's active list. That list would fill with cold blobs, and the pages of reads in progress
// would be evicted before they are sent (journal/read-path.md).
func loadPages(file vfs.File, pages extent) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	// Only speed depends on the advice. The first makes the largest requests that the disk takes,
	// and the others cover what the kernel has cut from it.
	_ = unix.Fadvise(int(file.Fd()), pages.start, pages.getSize(), unix.FADV_WILLNEED)
	for offset := pages.start + adviceBytes; offset < pages.end; offset += adviceBytes {
		_ = unix.Fadvise(int(file.Fd()), offset, min(adviceBytes, pages.end-offset), unix.FADV_WILLNEED)
	}
	var probe [1]byte
	for offset := pages.end - 1; offset >= pages.start; offset -= adviceBytes {
		if err := readFull(file, offset, probe[:]); err != nil {
			return err
		}
	}
	return nil
}
