package blobstore

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// adviceBytes is the kernel's default read-ahead size, to which it may cut one POSIX_FADV_WILLNEED.
const adviceBytes = 128 << 10

// getNullDescriptor returns a descriptor of /dev/null that stays open.
var getNullDescriptor = sync.OnceValues(func() (int, error) {
	return unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
})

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

// loadPages returns once an extent is in the page cache. The advice submits all reads at once, and
// a sendfile to /dev/null waits for them and reports their errors without touching a byte.
func loadPages(file vfs.File, pages extent) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	nullDescriptor, err := getNullDescriptor()
	if err != nil {
		return err
	}
	// Only speed depends on the advice. The first makes the largest requests that the disk takes,
	// and the others cover what the kernel has cut from it.
	_ = unix.Fadvise(int(file.Fd()), pages.start, pages.getSize(), unix.FADV_WILLNEED)
	for offset := pages.start + adviceBytes; offset < pages.end; offset += adviceBytes {
		_ = unix.Fadvise(int(file.Fd()), offset, min(adviceBytes, pages.end-offset), unix.FADV_WILLNEED)
	}
	for offset := pages.start; offset < pages.end; {
		count, err := unix.Sendfile(nullDescriptor, int(file.Fd()), &offset, int(pages.end-offset))
		if err != nil {
			return err
		}
		if count == 0 {
			return io.ErrUnexpectedEOF
		}
	}
	return nil
}
