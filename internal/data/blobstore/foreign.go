package blobstore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/nodedir"
	"photostore/internal/data/segment"
)

// ReadIdentity returns the identity of the store at path without opening or changing it. The
// error is fs.ErrNotExist if there is none.
func ReadIdentity(fs vfs.FS, path string) (Identity, error) {
	stored, err := (&directory{fs: fs, path: path}).readIdentity()
	return stored.identity, err
}

// checkOwnership returns an error unless the directory holds a store or may be formatted. It only
// reads, because even taking the lock truncates a file.
func (d *directory) checkOwnership() error {
	_, err := d.readIdentity()
	if err == nil {
		return nil
	}
	if !isNotExist(err) {
		return fmt.Errorf("load the identity of data directory %s (an empty directory joins as a new node): %w",
			d.path, err)
	}
	if foreignErr := nodedir.CheckEmpty(d.fs, d.path, d.isLeftover); foreignErr != nil {
		return fmt.Errorf("%w, and the identity file of a data node does not exist in it", foreignErr)
	}
	return nil
}

// isLeftover reports whether a file in a directory without an identity was written by a store and
// holds no blob. An interrupted first start leaves such files, and so does a store whose directory
// was emptied while it ran.
func (d *directory) isLeftover(name string) bool {
	info, err := d.fs.Stat(d.getPath(name))
	if err != nil || info.IsDir() {
		return false
	}
	_, isIndexFile := segment.ParseFileName(name, segment.IndexSuffix)
	_, isDeletionFile := segment.ParseFileName(name, segment.DeletionSuffix)
	switch {
	case name == lockFileName || name == reserveFileName:
		return info.Size() == 0
	case name == scrubFileName || name == doubleWriteFileName || isIndexFile:
		_, err := d.readChecksummedFile(name, nil)
		return err == nil || info.Size() == 0
	case name == progressFileName:
		return info.Size()%pageSize == 0 && info.Size() <= progressSlotCount*pageSize
	case isDeletionFile:
		return info.Size()%segment.DeletionSize == 0
	}
	return name == temporaryIdentityFileName
}
