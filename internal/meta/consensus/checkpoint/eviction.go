package checkpoint

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/wire"
)

// tableSuffix ends the name of a file that never changes, and that checkpoints share as a hard link.
const tableSuffix = ".sst"

// tableID tells a table from one of the same name in another database, as after a snapshot install.
type tableID struct {
	name       string
	size       int64
	modifiedAt int64
}

// eviction lets a receiver keep the tables that it has copied from an evicted checkpoint.
type eviction struct {
	tables    map[tableID]bool
	evictedAt time.Time
}

// Evict deletes every checkpoint, to free the tables that compactions have replaced, and returns their number.
func (s *Source) Evict() (count int, err error) {
	leases := s.listLeases()
	for _, lease := range leases {
		tables := s.identifyTables(lease.checkpoint)
		s.mutex.Lock()
		s.evictions[lease.checkpoint.ID] = eviction{tables: tables, evictedAt: time.Now()}
		s.mutex.Unlock()
		err = errors.Join(err, s.Close(lease.checkpoint.ID))
	}
	return len(leases), err
}

// identifyTables leaves out a table that it cannot examine, which is then copied again.
func (s *Source) identifyTables(checkpoint *wire.Checkpoint) map[tableID]bool {
	tables := map[tableID]bool{}
	for _, file := range checkpoint.Files {
		info, err := s.fileSystem.Stat(s.fileSystem.PathJoin(s.getDirectory(checkpoint.ID), file.Name))
		if err == nil && strings.HasSuffix(file.Name, tableSuffix) {
			tables[tableID{file.Name, info.Size(), info.ModTime().UnixNano()}] = true
		}
	}
	return tables
}

// listUnchangedTables returns the sorted names of the tables that checkpoint shares with evictedID.
func (s *Source) listUnchangedTables(evictedID wire.CheckpointID, checkpoint *wire.Checkpoint) (names []string) {
	s.mutex.Lock()
	evicted, isKnown := s.evictions[evictedID]
	s.mutex.Unlock()
	if !isKnown {
		return nil
	}
	for table := range s.identifyTables(checkpoint) {
		if evicted.tables[table] {
			names = append(names, table.name)
		}
	}
	slices.Sort(names)
	return names
}

// keepOnly durably deletes what Fetch has left in and beside directory, except the files in sortedNames.
func keepOnly(fileSystem vfs.FS, directory string, sortedNames []string) error {
	names, err := fileSystem.List(directory)
	if len(sortedNames) == 0 || err != nil {
		return Discard(fileSystem, directory)
	}
	for _, name := range names {
		if _, isKept := slices.BinarySearch(sortedNames, name); !isKept {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return errors.Join(err, fsync.SyncDirectory(fileSystem, directory))
}
