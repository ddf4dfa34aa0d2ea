//go:build !linux

package blobstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readCachedPages(vfs.File, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func isResident(vfs.File, extent) bool { return false }
