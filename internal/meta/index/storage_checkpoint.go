package index

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"photostore/internal/base/fsync"
	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

const (
	markerName     = "database"
	databasePrefix = "database-"
	// maxRetainedReplayBytes counts compressed bytes.
	maxRetainedReplayBytes = 64 << 10
)

// chainKeyPrefix is in a range that the checksum leaves out.
var chainKeyPrefix = rows.TableFilterCopy.EncodeName("chain")

// CheckFiles runs pebblecheck.CheckFiles on the database that Open would use in directory.
func CheckFiles(fileSystem vfs.FS, directory string) error {
	name, err := atomicfs.ReadMarker(fileSystem, directory, markerName)
	if err != nil {
		return err
	} else if name == "" {
		return checkUnmarkedDirectory(fileSystem, directory)
	}
	return pebblecheck.CheckFiles(fileSystem, fileSystem.PathJoin(directory, name))
}

// checkUnmarkedDirectory returns pebble.ErrCorruption if directory has lost its marker. Only the first database
// can precede the first marker, and Open would remove any other.
func checkUnmarkedDirectory(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if !strings.HasPrefix(name, databasePrefix) || name == formatDatabaseName(1) {
			continue
		}
		if description, err := pebble.Peek(fileSystem.PathJoin(directory, name), fileSystem); err != nil {
			return err
		} else if description.Exists {
			return fmt.Errorf("%w: %s has %s, but no marker file", pebble.ErrCorruption, directory, name)
		}
	}
	return err
}

// openDirectory opens the database that the marker names, or creates the first one.
func (x *Index) openDirectory() error {
	fs, directory := x.config.FS, x.config.Directory
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	marker, name, err := atomicfs.LocateMarker(fs, directory, markerName)
	if err != nil {
		return err
	}
	x.marker = marker
	if name != "" {
		return x.switchDatabase(name, true)
	}
	if err := checkUnmarkedDirectory(fs, directory); err != nil {
		return err
	}
	if err := fsync.SyncDirectory(x.config.FS, fs.PathDir(directory)); err != nil {
		return err
	}
	return x.switchDatabase(x.getNextDatabaseName(), false)
}

func (x *Index) getNextDatabaseName() string {
	return formatDatabaseName(x.marker.NextIter())
}

func formatDatabaseName(number uint64) string { return fmt.Sprintf("%s%06d", databasePrefix, number) }

// openDatabase opens the database a second time if the first has replayed much of its write-ahead log. The
// array behind Pebble's queue of memtables keeps the replayed ones reachable for minutes. Without cgo they
// then take the room below the heap limit, and the garbage collector runs without pause.
func openDatabase(directory string, options *pebble.Options) (*pebble.DB, *pebblecheck.Chain, error) {
	deferringOptions, startCompactions := deferCompactions(options)
	database, chain, err := pebblecheck.Open(directory, deferringOptions, chainKeyPrefix)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, nil, fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	if err == nil && database.Metrics().Levels[0].TableBytesFlushed >= maxRetainedReplayBytes {
		if err := database.Close(); err != nil {
			return nil, nil, err
		}
		deferringOptions, startCompactions = deferCompactions(options)
		database, chain, err = pebblecheck.Open(directory, deferringOptions, chainKeyPrefix)
	}
	if err == nil {
		startCompactions()
	}
	return database, chain, err
}

// switchDatabase opens and loads a database, makes it the durable choice, and removes all others.
func (x *Index) switchDatabase(name string, mustExist bool) error {
	x.isPacking.Store(false)
	options := x.buildWritingOptions()
	options.ErrorIfNotExists = mustExist
	directory := x.config.FS.PathJoin(x.config.Directory, name)
	x.eraser = pebblewipe.Configure(options, directory)
	database, chain, err := openDatabase(directory, options)
	if err != nil {
		return err
	}
	x.database, x.databaseName, x.rowCache = database, name, newRowCache(x.config.getRowCacheBytes())
	x.chain = chain
	reader := newRowReader(database)
	loaded := rows.LoadState(reader)
	if reader.Err() == nil {
		x.applyCaches = apply.LoadCaches(reader, &loaded.Header, x.config.getBlobFilterBytes())
		reader.RecordError(removeStoredKeyFilter(database))
	}
	if err := reader.Close(); err != nil {
		return err
	}
	if name == x.getNextDatabaseName() {
		if err := errors.Join(fsync.SyncDirectory(x.config.FS, x.config.Directory), x.marker.Move(name)); err != nil {
			return err
		}
	}
	x.tableTracker = x.startTableTracker(options, directory, loaded.Position.Index)
	loaded.RecordPlacement(loaded.Position.Index)
	if err := x.publishView(loaded); err != nil {
		return err
	}
	return errors.Join(x.loadRecentBlobs(), x.removeOtherDatabases())
}

// loadRecentBlobs fills the blob filter and completes the digests from the newest view, before any
// transaction runs. In the background it would compete for the disk with the reads that the filter saves.
func (x *Index) loadRecentBlobs() error {
	var mutex sync.Mutex
	opened := x.openView()
	opened.readInParallel(newWorkerSlots(), opened.MapHeader.PartitionCount, func(reader *view, partition int) {
		blobs := x.applyCaches.LoadRecentBlobs(&reader.Reader, model.PartitionID(partition))
		mutex.Lock()
		defer mutex.Unlock()
		x.applyCaches.AddRecentBlobs(blobs)
	})
	return opened.close()
}

func (x *Index) removeOtherDatabases() error {
	fs := x.config.FS
	names, err := fs.List(x.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, databasePrefix) && name != x.databaseName {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(x.config.Directory, name)))
		}
	}
	return errors.Join(err, x.marker.RemoveObsolete())
}

func (x *Index) closeDatabase() (err error) {
	err = errors.Join(x.tableTracker.close(), x.pinnedRows.release())
	if x.database != nil {
		err = errors.Join(err, x.database.Close())
	}
	x.database, x.pinnedRows, x.tableTracker = nil, nil, nil
	x.transactions.clear()
	return err
}

// Sync implements consensus.StateMachine.
func (x *Index) Sync() error {
	return x.useDatabase(func() error { return x.database.LogData(nil, pebble.Sync) })
}

// Checkpoint implements consensus.StateMachine.
func (x *Index) Checkpoint(directory string) (model.AppliedPosition, error) {
	err := x.useDatabase(func() error { return x.database.Checkpoint(directory, pebble.WithFlushedWAL()) })
	if err != nil {
		return model.AppliedPosition{}, fmt.Errorf("create a checkpoint in %s: %w", directory, err)
	}
	return readCheckpointPosition(buildOptions(&x.config, x.cache.Cache), directory)
}

func readCheckpointPosition(options *pebble.Options, directory string) (model.AppliedPosition, error) {
	// The default listener ends the process. The read fails with the same error.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	options.ReadOnly, options.DisableTableStats = true, true
	checkpoint, _, err := pebblecheck.Open(directory, options, chainKeyPrefix)
	if err != nil {
		return model.AppliedPosition{}, fmt.Errorf("open the checkpoint in %s: %w", directory, err)
	}
	position, err := readPosition(newRowReader(checkpoint))
	return position, errors.Join(err, checkpoint.Close())
}

// readPosition returns the stored position, and closes reader.
func readPosition(reader *rows.Reader) (position model.AppliedPosition, err error) {
	if stored := rows.DecodeRecord[rows.Header](reader, reader.Get(rows.TableHeader.EncodePrefix())); stored != nil {
		position = stored.Position
	}
	return position, reader.Close()
}

// Install implements consensus.StateMachine. Reads wait for it.
func (x *Index) Install(directory string) error {
	x.lockDatabase()
	defer x.databaseLock.Unlock()
	if x.database == nil {
		return errClosed
	}
	name := x.getNextDatabaseName()
	err := x.config.FS.Rename(directory, x.config.FS.PathJoin(x.config.Directory, name))
	if err == nil {
		err = errors.Join(fsync.SyncDirectory(x.config.FS, x.config.FS.PathDir(directory)), x.closeDatabase())
	}
	if err == nil {
		err = x.switchDatabase(name, true)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("install the checkpoint in %s: %w", directory, err), x.closeDatabase())
	}
	return nil
}

// StartLineage implements consensus.StateMachine. The new lineage is at least the current Unix
// time in milliseconds, so that restoring one backup twice gives two lineages.
func (x *Index) StartLineage(position model.AppliedPosition, kind model.RestoreKind) error {
	// Rows record log indexes, and one from the future would conflict with every command (I6).
	if applied := x.GetPosition().Index; position.Index < applied {
		return fmt.Errorf("start a lineage at log index %d: the backup has applied index %d", position.Index, applied)
	}
	err := x.runTransaction(position, func(t *apply.Transaction) {
		t.StartLineage(time.Now().UnixMilli(), kind)
		t.ActivateRestoredKey()
	})
	if err != nil {
		return err
	}
	return x.Sync()
}
