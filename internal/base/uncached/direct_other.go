//go:build !linux

package uncached

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MeasureGeometry describes the file system of a regular file.
func MeasureGeometry(vfs.File) Geometry { return Geometry{alignment: minAlignment} }

// EnableDirectIO is not supported on this system.
func EnableDirectIO(vfs.File) error { return errors.ErrUnsupported }

// EvictPages does nothing on this system.
func EvictPages(vfs.File, int64, int64) {}

func readDirect(vfs.File, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func writeVector(file vfs.File, parts [][]byte, offset int64) (int, error) {
	return file.WriteAt(parts[0], offset)
}

func mapHugePages(size int) ([]byte, error) { return make([]byte, size), nil }

func unmapPages([]byte) {}
