// Package pebblewipe removes the bytes of deleted rows from the files of a Pebble database.
//
// Pebble keeps such bytes for as long as nothing else makes it rewrite them, in three kinds of file.
// After one pass, none holds a row that was deleted or overwritten before the pass began:
//
//  1. Tables. The pass compacts the key space, one chunk at a time, into the last level. A table that
//     arrives there without a merge, or under a snapshot, keeps its dead rows and tombstones. The pass
//     then deletes a probe key inside that table, whose compaction rewrites it. It waits until Pebble has
//     removed the former tables.
//  2. Write-ahead logs. A recycled log keeps its old tail. The pass flushes, with recycling off, until
//     every log has been replaced.
//  3. Manifests, which name the first and last key of each table. The flushes go on until they too have
//     been replaced.
//
// The file system may still hold the freed blocks.
package pebblewipe

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
)

const (
	// chunkBytes bounds the tables of the last level that one step covers.
	chunkBytes = 1 << 30
	// probeSuffixSize exceeds the size of every key, so no probe key names a row.
	probeSuffixSize = 8 << 10
)

// endKey follows every key.
var endKey = []byte{0xff}

// Cursor is the position of a pass. The zero value is its start. It stays valid across restarts.
type Cursor struct {
	// NextKey is where the compaction of tables continues.
	NextKey []byte `json:"next_key,omitempty"`
	IsDone  bool   `json:"is_done,omitempty"`
}

// Eraser serves one open database. Its steps must not run concurrently.
type Eraser struct {
	vfs.FS
	directory  string
	chunkBytes uint64
	// replacedTables has the names of the files whose removal the pass awaits. It is nil during the compactions.
	replacedTables map[string]bool

	mutex sync.Mutex
	// lastOldFile, unless zero, is the highest number of the logs and manifests that must be replaced.
	lastOldFile uint64
}

// Configure adjusts the options with which the database in directory is about to be opened.
func Configure(options *pebble.Options, directory string) *Eraser {
	eraser := &Eraser{FS: options.FS, directory: directory, chunkBytes: chunkBytes}
	options.FS = eraser
	// Pebble then starts a new manifest whenever the edits outnumber the tables.
	options.MaxManifestFileSize = 1
	return eraser
}

// Create implements vfs.FS. Pebble syncs the directory only after it has created both a new manifest
// and the marker that names it, so a power loss could keep the marker alone. Configure makes that
// sequence frequent, and Create orders it.
func (e *Eraser) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(e.PathBase(path), "marker.manifest.") {
		if err := fsync.SyncDirectory(e.FS, e.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return e.FS.Create(path, category)
}

// ReuseForWrite implements vfs.FS. While logs are being replaced it reuses no file.
func (e *Eraser) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastOldFile == 0 {
		return e.FS.ReuseForWrite(oldPath, newPath, category)
	}
	if err := e.Remove(oldPath); err != nil {
		return nil, err
	}
	return e.Create(newPath, category)
}

// Unwrap implements vfs.FS.
func (e *Eraser) Unwrap() vfs.FS { return e.FS }

// RunStep does the next bounded part of a pass and returns the new cursor. While database has a
// snapshot, which would keep dead rows, it returns cursor unchanged.
func (e *Eraser) RunStep(ctx context.Context, database *pebble.DB, cursor Cursor) (Cursor, error) {
	if bytes.Equal(cursor.NextKey, endKey) {
		isDone, err := e.replaceLogs(database)
		if isDone {
			return Cursor{IsDone: true}, nil
		}
		return cursor, err
	}
	e.replacedTables = nil
	if database.Metrics().Snapshots.Count > 0 {
		return cursor, nil
	}
	end, err := e.findChunkEnd(database, cursor.NextKey)
	if err != nil {
		return cursor, err
	}
	if isErased, err := compactChunk(ctx, database, cursor.NextKey, end); !isErased {
		return cursor, err
	}
	return Cursor{NextKey: end}, nil
}

func (e *Eraser) findChunkEnd(database *pebble.DB, start []byte) ([]byte, error) {
	levels, err := database.SSTables()
	if err != nil {
		return nil, err
	}
	var size uint64
	for _, table := range levels[len(levels)-1] {
		if bytes.Compare(table.Largest.UserKey, start) <= 0 {
			continue
		}
		size += table.Size
		if size >= e.chunkBytes {
			return slices.Clone(table.Largest.UserKey), nil
		}
	}
	return endKey, nil
}

// compactChunk reports whether the tables that had dead rows are gone. The probes repeat the names of deleted keys,
// and a snapshot that opens meanwhile keeps them.
func compactChunk(ctx context.Context, database *pebble.DB, start, end []byte) (isErased bool, err error) {
	tables, err := compactRange(ctx, database, start, end)
	var probes [][]byte
	for _, table := range tables {
		probes = append(probes, listProbeKeys(table)...)
	}
	if err != nil || len(probes) == 0 {
		return err == nil, err
	}
	for _, probe := range probes {
		if err := database.Delete(probe, pebble.NoSync); err != nil {
			return false, err
		}
	}
	start, end = slices.MinFunc(probes, bytes.Compare), slices.MaxFunc(probes, bytes.Compare)
	tables, err = compactRange(ctx, database, start, append(slices.Clip(end), 0))
	hasProbe := func(table pebble.SSTableInfo) bool {
		return slices.ContainsFunc(probes, func(probe []byte) bool {
			return bytes.Compare(table.Smallest.UserKey, probe) <= 0 && bytes.Compare(probe, table.Largest.UserKey) <= 0
		})
	}
	return err == nil && !slices.ContainsFunc(tables, hasProbe), err
}

// compactRange returns the tables of the last level from start to end that have dead rows after a compaction.
func compactRange(ctx context.Context, database *pebble.DB, start, end []byte) ([]pebble.SSTableInfo, error) {
	if err := database.Compact(ctx, start, end, false); err != nil {
		return nil, err
	}
	levels, err := database.SSTables(pebble.WithProperties(),
		pebble.WithKeyRangeFilter(append([]byte{}, start...), append(slices.Clip(end), 0)))
	if err != nil {
		return nil, err
	}
	lastLevel := levels[len(levels)-1]
	if len(lastLevel) == 0 && len(slices.Concat(levels[1:]...)) > 0 {
		// Pebble moves a range only one level below the deepest that it overlaps.
		return compactRange(ctx, database, start, end)
	}
	return slices.DeleteFunc(lastLevel, func(table pebble.SSTableInfo) bool {
		return table.Properties.NumDeletions == 0 && table.Properties.SnapshotPinnedKeys == 0
	}), nil
}

// listProbeKeys returns keys whose tombstones overlap table. One without room for a probe gets one on each side.
func listProbeKeys(table pebble.SSTableInfo) [][]byte {
	key := table.Smallest.UserKey
	following := buildProbeKey(key)
	if bytes.Compare(following, table.Largest.UserKey) < 0 {
		return [][]byte{following}
	}
	stem := bytes.TrimRight(key, "\x00")
	if len(stem) == 0 {
		return nil // It is the probe of replaceLogs.
	}
	preceding := slices.Concat(stem, bytes.Repeat([]byte{0xff}, probeSuffixSize))
	preceding[len(stem)-1]--
	return [][]byte{preceding, following}
}

// buildProbeKey returns a key that sorts between key and every greater key that exists.
func buildProbeKey(key []byte) []byte {
	return slices.Concat(key, make([]byte, probeSuffixSize))
}

// replaceLogs flushes once, unless every log and manifest is newer than the first call of the pass.
func (e *Eraser) replaceLogs(database *pebble.DB) (isDone bool, err error) {
	if hasTables, err := e.hasReplacedTables(database); hasTables || err != nil {
		return false, err
	}
	isDone, err = e.checkLogsReplaced()
	if isDone || err != nil {
		return isDone, err
	}
	// An empty flush would add no edit to the manifest.
	if err := database.Delete(buildProbeKey(nil), pebble.NoSync); err != nil {
		return false, err
	}
	return false, database.Flush()
}

// hasReplacedTables reports whether a table that was no longer live at the first call of the pass is still on the
// disk. An open iterator keeps such a table.
func (e *Eraser) hasReplacedTables(database *pebble.DB) (bool, error) {
	names, err := e.List(e.directory)
	levels, tablesErr := database.SSTables()
	if err := errors.Join(err, tablesErr); err != nil {
		return false, err
	}
	isReplaced := map[string]bool{}
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") && (e.replacedTables == nil || e.replacedTables[name]) {
			isReplaced[name] = true
		}
	}
	// This also removes the output of a compaction that was running at the first call.
	for _, table := range slices.Concat(levels...) {
		delete(isReplaced, table.BackingSSTNum.String()+".sst")
	}
	e.replacedTables = isReplaced
	return len(isReplaced) > 0, nil
}

func (e *Eraser) checkLogsReplaced() (bool, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	names, err := e.List(e.directory)
	if err != nil {
		return false, err
	}
	var numbers []uint64
	for _, name := range names {
		digits := strings.TrimSuffix(strings.TrimPrefix(name, "MANIFEST-"), ".log")
		if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	switch {
	case len(numbers) == 0:
		return false, errors.New("the database directory " + e.directory + " has no log and no manifest")
	case e.lastOldFile == 0:
		e.lastOldFile = slices.Max(numbers)
	case slices.Min(numbers) > e.lastOldFile:
		e.lastOldFile = 0
		return true, nil
	}
	return false, nil
}
