package checkpoint

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/wire"
)

// stagedRecord is stored beside the directory of an unfinished transfer. Every complete file in that directory
// is the file of the same name in Checkpoint.
type stagedRecord struct {
	Address    string          `cbor:"1,keyasint"`
	Checkpoint wire.Checkpoint `cbor:"2,keyasint"`
}

func getRecordPath(directory string) string { return directory + ".id" }

// readStagedRecord returns the zero value, which keeps no file, if directory has no record of this format.
func readStagedRecord(fileSystem vfs.FS, directory string) (record stagedRecord, _ error) {
	encoded, err := readFile(fileSystem, getRecordPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	if codec.Unmarshal(encoded, &record) != nil {
		return stagedRecord{}, nil
	}
	return record, nil
}

// findSharedTables returns the names of the tables that r and next have in common.
//
// A table never changes, and checkpoints share it as a hard link. Its name and size do not identify it, because a
// member that installs a snapshot uses the same numbers again. Two members can write tables of the same name
// and size at the same time, so only those of one address are compared.
func (r stagedRecord) findSharedTables(next stagedRecord) map[string]bool {
	tables, shared := map[wire.CheckpointFile]bool{}, map[string]bool{}
	for _, file := range r.Checkpoint.Files {
		tables[file] = file.TableModifiedAt != 0 && r.Address == next.Address
	}
	for _, file := range next.Checkpoint.Files {
		if tables[file] {
			shared[file.Name] = true
		}
	}
	return shared
}

// replaceStagedRecord durably deletes the files in directory except keptNames, and then stores next.
func replaceStagedRecord(fileSystem vfs.FS, directory string, keptNames map[string]bool, next stagedRecord) error {
	names, err := fileSystem.List(directory)
	if len(keptNames) == 0 || err != nil {
		err = Discard(fileSystem, directory)
	} else {
		for _, name := range names {
			if !keptNames[name] {
				err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
			}
		}
		err = errors.Join(err, fsync.SyncDirectory(fileSystem, directory))
	}
	if err != nil {
		return err
	}
	return writeFile(fileSystem, getRecordPath(directory), codec.Marshal(next))
}

// Discard durably deletes what Fetch has left in and beside directory.
func Discard(fileSystem vfs.FS, directory string) error {
	return errors.Join(fileSystem.RemoveAll(getRecordPath(directory)), fileSystem.RemoveAll(directory),
		syncParent(fileSystem, directory))
}
