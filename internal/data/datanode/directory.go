package datanode

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/nodedir"
	"photostore/internal/data/blobstore"
)

// FormatDefaultNameSuffix returns what follows the host name in the default name of the node in
// directory, which is an absolute path.
//
// A disk replaces the node whose name it registers. The name therefore depends on the whole path: a
// new disk at the same path replaces the old one, and a disk at another path does not. A directory
// from before that rule keeps its name.
func FormatDefaultNameSuffix(directory string) string {
	identity, err := blobstore.ReadIdentity(vfs.Default, directory)
	if err == nil && !identity.HasPathName {
		return filepath.Base(directory)
	}
	pathHash := sha256.Sum256([]byte(filepath.Clean(directory)))
	return fmt.Sprintf("%s-%x", filepath.Base(directory), pathHash[:3])
}

// checkMounted refuses to create a store in place of a disk that is not mounted.
func checkMounted(directory string) error {
	if _, err := blobstore.ReadIdentity(vfs.Default, directory); errors.Is(err, fs.ErrNotExist) {
		return nodedir.CheckMounted(directory)
	}
	return nil
}
