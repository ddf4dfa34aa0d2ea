// Package index is the deterministic state machine of the metadata group: buckets, manifests,
// uploads, the blob index and the placement map, stored in Pebble.
//
// The replicated rules are in package apply, the stored format in rows, and what reads it in query and
// maintenance. This package adds what is local to a member: Pebble, views, caches, checkpoints, clocks
// and goroutines.
//
// Apply is the only writer. It runs the proposals of one call in one transaction, and then
// publishes a view, from which any number of readers answer queries without waiting for it.
package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// Config configures an Index. Only Directory is required.
type Config struct {
	Directory string
	// FS is the operating system's file system if nil.
	FS vfs.FS
	// CacheBytes bounds the block cache, the row cache, the filters and the memtables together.
	CacheBytes int64
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	Tuning     Tuning
}

// Index is one member's copy of the index. It implements consensus.StateMachine.
type Index struct {
	config  Config
	cache   *blockCache
	metrics *metrics
	// marker names the subdirectory that holds the database.
	marker *atomicfs.Marker

	// databaseLock is held shared by every user of database, and exclusively to replace or close it.
	databaseLock sync.RWMutex
	// database is nil after Close.
	database     *pebble.DB
	databaseName string
	chain        *pebblecheck.Chain
	applyCaches  *apply.Caches
	rowCache     *rowCache
	tableTracker *tableTracker
	batchCache   batchCache
	// lookupSlots is shared by all reads. Apply has its own, so that they cannot starve it.
	lookupSlots *semaphore.Weighted
	// isPacking is set once the database has a format that allows packed blocks.
	isPacking atomic.Bool
	// cancelCompaction is set while compactSpan has a compaction in progress.
	cancelCompaction  atomic.Pointer[context.CancelFunc]
	compactionSampler deletionSampler
	eraser            *pebblewipe.Eraser
	cancelErasure     atomic.Pointer[context.CancelFunc]

	recoveryBlobs atomic.Pointer[recoveryBlobCache]

	// executionLock is held while a transaction modifies applyCaches.
	executionLock sync.Mutex
	transactions  transactionQueue
	// storageLock is held from a write of rows until its view is published.
	storageLock sync.Mutex
	// gapWatch is set while coverGap searches.
	gapWatch *gapWatch

	// viewLock makes the replacement of pinnedRows and state one step.
	viewLock sync.Mutex
	// pinnedRows sees the rows that belong to state.
	pinnedRows *pinnedRows
	state      atomic.Pointer[rows.State]
}

var errClosed = model.Errorf(model.CodeUnavailable, "the index is closed")

// Open opens the index in config.Directory, or creates an empty one.
func Open(config Config) (*Index, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	index := &Index{config: config, cache: newBlockCache(&config), lookupSlots: newWorkerSlots()}
	if err := index.openDirectory(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the index in %s: %w", config.Directory, err), index.Close())
	}
	index.metrics = registerMetrics(config.Metrics, index)
	return index, nil
}

// Close waits for the reads in progress and releases the database. Later reads fail.
func (x *Index) Close() error {
	x.lockDatabase()
	defer x.databaseLock.Unlock()
	err := x.closeDatabase()
	if x.marker != nil {
		err = errors.Join(err, x.marker.Close())
		x.marker = nil
	}
	if x.cache != nil {
		x.cache.Unref()
		x.cache = nil
	}
	return err
}

// GetState describes the newest view.
func (x *Index) GetState() indexquery.State { return x.state.Load().BuildWireState() }

// GetMap returns the placement map of the newest view, or nil before the cluster is initialized.
func (x *Index) GetMap() *ring.Map { return x.state.Load().PlacementMap }

// GetSettings returns the settings of the newest view.
func (x *Index) GetSettings() model.Settings { return x.state.Load().Settings }

// GetPebbleBytes returns the part of Config.CacheBytes that Pebble allocates, for blocks and memtables.
// It changes with the size of the tables' metadata.
func (x *Index) GetPebbleBytes() int64 { return x.cache.getPebbleBytes() }

// GetPosition implements consensus.StateMachine.
func (x *Index) GetPosition() model.AppliedPosition { return x.state.Load().Position }

// ListUnfilteredRules returns, by bucket name, the IDs of the rules that the upgrade to model.Format2 disables.
func (x *Index) ListUnfilteredRules() map[string][]string {
	return apply.ListUnfilteredRules(x.state.Load())
}

// useDatabase runs operation while the database can be neither replaced nor closed.
func (x *Index) useDatabase(operation func() error) error {
	x.databaseLock.RLock()
	defer x.databaseLock.RUnlock()
	if x.database == nil {
		return errClosed
	}
	return operation()
}
