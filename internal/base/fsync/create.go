package fsync

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory creates path and its missing ancestors, and makes their entries durable.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parentPath := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); err == nil || parentPath == path {
		return nil
	}
	if err := CreateDirectory(fileSystem, parentPath); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parentPath)
}

// WriteFile creates or replaces the file at path, and syncs its content but not its name.
func WriteFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
