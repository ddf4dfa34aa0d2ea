//go:build !linux

package blobstore

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var corruptionErrors = []error{syscall.EIO}

func measureGeometry(vfs.File) geometry { return geometry{alignment: pageSize} }

func enableDirectIO(vfs.File) error { return errors.ErrUnsupported }

func readDirect(vfs.File, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func evictPages(vfs.File, extent) {}

func punchHole(vfs.File, extent) error { return errors.ErrUnsupported }
