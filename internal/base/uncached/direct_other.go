//go:build !linux

package uncached

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func enableDirectIO(vfs.File) error { return errors.ErrUnsupported }

func readOnce(file vfs.File, destination []byte, offset int64) (int, error) {
	return file.ReadAt(destination, offset)
}
