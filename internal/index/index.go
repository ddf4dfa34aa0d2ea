// Package index is the deterministic state machine that the Raft group replicates, on Pebble.
package index

import (
	"context"
	"errors"
	"hash/crc64"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/model"
	"photostore/internal/ring"
	"photostore/internal/wire"
)

// Config configures an Index.
type Config struct {
	Directory  string
	FS         vfs.FS
	CacheBytes int64
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Index implements consensus.StateMachine.
type Index struct {
	config Config
	// databaseMutex is held for writing while Install replaces database.
	databaseMutex sync.RWMutex
	database      *pebble.DB
	// viewMutex makes a commit and the replacement of current atomic for readers.
	viewMutex sync.RWMutex
	current   atomic.Pointer[view]
}

// Open opens or creates the index.
func Open(config Config) (*Index, error) {
	x := &Index{config: config}
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	return x, x.openDatabase()
}

func (x *Index) getPath(name string) string { return x.config.FS.PathJoin(x.config.Directory, name) }

func (x *Index) renameDirectory(from, to string) error {
	if err := x.config.FS.Rename(from, to); err != nil {
		return err
	}
	directory, err := x.config.FS.OpenDir(x.config.Directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// openDatabase first completes an install that has been decided.
func (x *Index) openDatabase() error {
	if _, err := x.config.FS.Stat(x.getPath("incoming")); err == nil {
		if err := x.config.FS.RemoveAll(x.getPath("state")); err != nil {
			return err
		}
		if err := x.renameDirectory(x.getPath("incoming"), x.getPath("state")); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	options := &pebble.Options{
		FS: x.config.FS, CacheSize: max(x.config.CacheBytes, 256<<20), MemTableSize: 32 << 20,
		MemTableStopWritesThreshold: 4, FormatMajorVersion: pebble.FormatWALSyncChunks,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(x.getPath("state"), options)
	if err != nil {
		return err
	}
	loaded, err := loadView(database)
	if err != nil {
		return errors.Join(err, database.Close())
	}
	x.database = database
	x.current.Store(loaded)
	return nil
}

// Close closes the index.
func (x *Index) Close() error {
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	return x.database.Close()
}

// GetState returns the state after the last Apply.
func (x *Index) GetState() wire.State { return x.current.Load().getState() }

// GetMap returns the placement map, or nil before the cluster is created.
func (x *Index) GetMap() *ring.Map { return x.current.Load().placement }

// GetSettings returns the cluster's settings.
func (x *Index) GetSettings() model.Settings { return x.current.Load().Settings }

// GetPosition implements consensus.StateMachine.
func (x *Index) GetPosition() model.AppliedPosition { return x.current.Load().Position }

// withView calls read with a view that no Apply changes.
func (x *Index) withView(read func(*view)) (err error) {
	x.databaseMutex.RLock()
	defer x.databaseMutex.RUnlock()
	x.viewMutex.RLock()
	pinned := *x.current.Load()
	pinned.rows = x.database.NewSnapshot()
	x.viewMutex.RUnlock()
	defer pinned.rows.Close()
	defer recoverStorageError(&err)
	read(&pinned)
	return nil
}

// Sync implements consensus.StateMachine.
func (x *Index) Sync() error { return x.database.LogData(nil, pebble.Sync) }

// Checkpoint implements consensus.StateMachine.
func (x *Index) Checkpoint(directory string) (model.AppliedPosition, error) {
	x.viewMutex.RLock()
	defer x.viewMutex.RUnlock()
	return x.GetPosition(), x.database.Checkpoint(directory, pebble.WithFlushedWAL())
}

// Install implements consensus.StateMachine.
func (x *Index) Install(directory string) error {
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	if err := x.renameDirectory(directory, x.getPath("incoming")); err != nil {
		return err
	}
	if err := x.database.Close(); err != nil {
		return err
	}
	return x.openDatabase()
}

// StartLineage implements consensus.StateMachine.
func (x *Index) StartLineage(position model.AppliedPosition) error {
	if err := x.update(position, func(t *transaction) {
		t.Lineage = max(t.Lineage+1, model.Lineage(time.Now().UnixMilli()))
		t.Settings.CollectionEnabled = false
	}); err != nil {
		return err
	}
	return x.Sync()
}

// PrepareChecksum implements consensus.StateMachine.
func (x *Index) PrepareChecksum() func(ctx context.Context) (uint64, error) {
	iterator, err := x.database.NewIter(nil)
	return func(ctx context.Context) (uint64, error) {
		if err != nil {
			return 0, err
		}
		hash := crc64.New(crc64.MakeTable(crc64.ECMA))
		for isValid := iterator.First(); isValid && ctx.Err() == nil; isValid = iterator.Next() {
			hash.Write(iterator.Key())
			hash.Write(iterator.Value())
		}
		return hash.Sum64(), errors.Join(ctx.Err(), iterator.Close())
	}
}
