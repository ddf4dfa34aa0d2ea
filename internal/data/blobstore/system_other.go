//go:build !linux

package blobstore

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var corruptionErrors = []error{syscall.EIO}

func punchHole(vfs.File, extent) error { return errors.ErrUnsupported }
