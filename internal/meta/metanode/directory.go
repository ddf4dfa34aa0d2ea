package metanode

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/nodedir"
)

// checkDirectory returns an error unless the directory is a metadata node's or may become one.
// Opening it removes the files that the node takes for its own obsolete ones.
func checkDirectory(directory string) error {
	indexDirectory, raftDirectory := filepath.Join(directory, "index"), filepath.Join(directory, "raft")
	if hasEntry(indexDirectory, "marker.database.") ||
		hasEntry(filepath.Join(raftDirectory, "log"), "marker.manifest.") {
		return nil
	}
	// An interrupted first start leaves these entries, and so does a node whose directory was emptied while it ran.
	return errors.Join(
		nodedir.CheckMounted(directory),
		nodedir.CheckEmpty(vfs.Default, directory, func(name string) bool { return name == "index" || name == "raft" }),
		nodedir.CheckEmpty(vfs.Default, indexDirectory, func(name string) bool {
			return strings.HasPrefix(name, "database-0")
		}),
		nodedir.CheckEmpty(vfs.Default, raftDirectory, func(name string) bool {
			return strings.HasPrefix(name, "staged") || name == ballastName
		}),
	)
}

// lockDirectory creates the directory, and excludes other processes from it until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("lock %s, which another process may be using: %w", directory, err)
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func hasEntry(directory, prefix string) bool {
	names, _ := vfs.Default.List(directory) // CheckEmpty reports the error.
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
}
