package uncached

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func enableDirectIO(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err
}

// readOnce does not continue after a short read, as ReadAt does, because that offset is unaligned.
func readOnce(file vfs.File, destination []byte, offset int64) (int, error) {
	for {
		count, err := unix.Pread(int(file.Fd()), destination, offset)
		if !errors.Is(err, unix.EINTR) {
			return count, err
		}
	}
}
