package raftlog

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/base/codec"
	"photostore/internal/base/monotonic"
	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/pebblelog"
	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/model"
)

const (
	// maxTailBytes bounds the newest entries that stay in memory. Raft reads the log while it
	// holds its lock, so the entries that are being replicated and applied must not need the disk.
	maxTailBytes = 32 << 20
	// entryOverheadBytes is charged for each entry in addition to its data.
	entryOverheadBytes = 128
	memTableBytes      = 16 << 20
)

// State is what a member must remember besides its entries.
type State struct {
	ID     uint64 `cbor:"1,keyasint,omitempty"`
	Term   uint64 `cbor:"2,keyasint,omitempty"`
	Vote   uint64 `cbor:"3,keyasint,omitempty"`
	Commit uint64 `cbor:"4,keyasint,omitempty"`
	// Acknowledged holds, by member ID, the newest term and log index that each peer is known to
	// have synced. It proves a later rollback of that peer.
	Acknowledged map[uint64]model.EntryID `cbor:"5,keyasint,omitempty"`
	Fence        model.Fence              `cbor:"6,keyasint,omitzero"`
	// TicksSinceChecksum is the member's running time since it last verified its state.
	TicksSinceChecksum int `cbor:"7,keyasint,omitempty"`
	// DiffersFromMajority is set while the last compared checksum of the member's state is not the majority's.
	DiffersFromMajority bool `cbor:"8,keyasint,omitempty"`
	// OutvotedID is the Raft ID of a member whose checksum has contradicted the majority's, or zero.
	OutvotedID uint64 `cbor:"9,keyasint,omitempty"`
}

// Log is the stored log. It is safe for concurrent use.
type Log struct {
	database *pebble.DB
	chain    *pebblecheck.Chain
	eraser   *pebblewipe.Eraser
	// writeMutex serializes Append, Truncate and Reset. Readers never wait for a write to the disk.
	writeMutex sync.Mutex
	// writeMutex also guards lastAppend and clockID, which is zero unless appends store their time.
	lastAppend appendTime
	clockID    uint64

	// mutex guards the fields below, which change only while writeMutex is held too.
	mutex sync.Mutex
	// base is the entry before the first stored one. last equals base if no entry is stored.
	base, last boundary
	// history ends at last.
	history          model.History
	isStateDiscarded bool
	// tail is a suffix of the stored entries.
	tail      []*raftpb.Entry
	tailBytes uint64
}

// Open opens or creates the log in directory. Its cost does not depend on the size of the log.
func Open(fileSystem vfs.FS, directory string, logger *slog.Logger) (*Log, State, error) {
	pebbleLogger := pebblelog.Logger{Target: logger, Database: "Raft log"}
	options := &pebble.Options{
		FS:                          pebbleLogger.WrapFS(fileSystem),
		Logger:                      pebbleLogger,
		EventListener:               pebbleLogger.NewEventListener(),
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
	}
	options.Experimental.FileCacheShards = 1
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	eraser := pebblewipe.Configure(options, directory)
	database, chain, err := pebblecheck.Open(directory, options, []byte(chainKeyPrefix))
	if err != nil {
		return nil, State{}, fmt.Errorf("open the Raft log in %s: %w", directory, err)
	}
	log := &Log{database: database, chain: chain, eraser: eraser}
	state, err := log.load()
	if err != nil {
		return nil, State{}, errors.Join(fmt.Errorf("read the Raft log in %s: %w", directory, err), database.Close())
	}
	return log, state, nil
}

func (l *Log) load() (State, error) {
	stored := storedState{Version: formatVersion}
	var base storedBase
	if err := errors.Join(l.readRecord(stateKey, &stored), l.readRecord(baseKey, &base)); err != nil {
		return State{}, err
	}
	l.base, l.isStateDiscarded = base.boundary, base.IsStateDiscarded
	if stored.Version != formatVersion {
		return State{}, fmt.Errorf("format version is %d, expected %d", stored.Version, formatVersion)
	}
	iterator, err := l.newEntryIterator(l.base.Index+1, maxIndex)
	if err != nil {
		return State{}, err
	}
	l.last, l.lastAppend = l.base, stored.LastAppend
	if iterator.Last() {
		l.last = decodeBoundary(iterator.Key(), iterator.Value())
	}
	return stored.State, errors.Join(iterator.Close(), l.loadHistory(base.History))
}

// readRecord decodes the record at key into value, which it leaves unchanged if there is none.
func (l *Log) readRecord(key string, value any) error {
	data, closer, err := l.database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	return codec.Unmarshal(data, value)
}

// Append stores state and entries atomically. The entries are consecutive and replace all stored
// entries from the index of the first one onward.
func (l *Log) Append(state State, entries []*raftpb.Entry, mustSync bool) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	batch := l.database.NewBatch()
	defer batch.Close()
	last, history := l.last, l.history
	for _, entry := range entries {
		last = boundary{Term: entry.GetTerm(), Index: entry.GetIndex(), EndOffset: last.EndOffset + getEntrySize(entry)}
		history = history.Append(last.getEntryID())
		if err := setEntry(batch, entry, last.EndOffset); err != nil {
			return err
		}
	}
	if last.Index < l.last.Index {
		if err := batch.DeleteRange(encodeEntryKey(last.Index+1), encodeEntryKey(maxIndex), nil); err != nil {
			return err
		}
	}
	if len(entries) > 0 && l.clockID != 0 {
		l.lastAppend = appendTime{Last: last, ClockID: l.clockID, Reading: monotonic.ReadClock()}
	}
	if err := batch.Set([]byte(stateKey),
		codec.Marshal(storedState{Version: formatVersion, State: state, LastAppend: l.lastAppend}), nil); err != nil {
		return err
	}
	if err := l.chain.Commit(batch, &pebble.WriteOptions{Sync: mustSync}); err != nil {
		return fmt.Errorf("append to the Raft log: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.last, l.history = last, history
	l.extendTail(entries)
	return nil
}

func (l *Log) extendTail(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	for len(l.tail) > 0 && l.tail[len(l.tail)-1].GetIndex() >= entries[0].GetIndex() {
		l.tailBytes -= getEntrySize(l.tail[len(l.tail)-1])
		l.tail = l.tail[:len(l.tail)-1]
	}
	for _, entry := range entries {
		l.tail = append(l.tail, entry)
		l.tailBytes += getEntrySize(entry)
	}
	for l.tailBytes > maxTailBytes {
		l.tailBytes -= getEntrySize(l.tail[0])
		l.tail[0] = nil
		l.tail = l.tail[1:]
	}
}

// Reset durably removes every entry and continues the log after the last entry of history.
func (l *Log) Reset(history model.History) error { return l.reset(history, false) }

// Discard durably empties the log, and records that the state machine's contents are invalid.
func (l *Log) Discard() error { return l.reset(model.History{}, true) }

func (l *Log) reset(history model.History, isStateDiscarded bool) error {
	base := history.GetLastEntry()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	l.base = boundary{Term: base.Term, Index: base.Index, EndOffset: l.last.EndOffset}
	l.last, l.tail, l.tailBytes = l.base, nil, 0
	l.history, l.isStateDiscarded = history, isStateDiscarded
	l.mutex.Unlock()
	return l.deleteEntries(maxIndex, pebble.Sync)
}

// Truncate removes the entries up to and including index, which the state machine has made durable.
func (l *Log) Truncate(index uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if index <= l.base.Index {
		return nil
	}
	base, err := l.readBoundary(index)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.base = base
	l.mutex.Unlock()
	return l.deleteEntries(index+1, pebble.NoSync)
}

// deleteEntries stores l.base and deletes the entries below end.
func (l *Log) deleteEntries(end uint64, options *pebble.WriteOptions) error {
	batch := l.database.NewBatch()
	defer batch.Close()
	history := l.history.SliceThrough(l.base.Index).SliceNewestTerms(maxHistoryTermCount)
	base := storedBase{boundary: l.base, History: history, IsStateDiscarded: l.isStateDiscarded}
	err := errors.Join(
		batch.DeleteRange(encodeEntryKey(0), encodeEntryKey(end), nil),
		batch.Set([]byte(baseKey), codec.Marshal(base), nil),
	)
	if err != nil {
		return err
	}
	return l.chain.Commit(batch, options)
}

// Close syncs and closes the log.
func (l *Log) Close() error { return l.database.Close() }
