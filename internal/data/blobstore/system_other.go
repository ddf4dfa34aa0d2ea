//go:build !linux

package blobstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func enableDirectIO(vfs.File) error { return errors.ErrUnsupported }

func punchHole(vfs.File, extent) error { return errors.ErrUnsupported }
