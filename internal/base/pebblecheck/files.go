package pebblecheck

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"photostore/internal/base/pebblelog"
)

// CheckFiles returns pebble.ErrCorruption if the closed database in directory lacks a file that its manifest needs,
// or if its write-ahead logs skip a sequence number that the manifest does not cover. It changes none of these
// files, and accepts a directory that holds no database yet.
func CheckFiles(fileSystem vfs.FS, directory string) (err error) {
	// This fails for the format of a newer Pebble, which is not damage.
	description, err := pebble.Peek(directory, fileSystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: directory})
	// Pebble creates its first log after it has synced the marker of its first manifest.
	if err != nil || !description.Exists && len(logs) == 0 {
		return err
	}
	nextSequence, err := readNextSequence(fileSystem, directory, lock)
	manifestSequence := nextSequence
	for i := 0; i < len(logs) && err == nil; i++ {
		nextSequence, err = scanLog(logs[i], nextSequence)
	}
	// Pebble syncs this marker before the first write. readNextSequence requires it only if there is a table.
	if err == nil && description.FormatMajorVersion == pebble.FormatDefault && nextSequence > manifestSequence {
		err = errors.New("the file marker.format-version.* is missing")
	}
	// Pebble has no error value for a table of the wrong size, and several others for a missing file.
	if _, isSystemError := errors.AsType[syscall.Errno](err); err == nil ||
		isSystemError && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: the files in %s are damaged: %w", pebble.ErrCorruption, directory, err)
}

// readNextSequence returns the sequence number after the last that was assigned when the manifest was last written.
// That can exceed the last flushed one.
func readNextSequence(fileSystem vfs.FS, directory string, lock *pebble.Lock) (pebble.SeqNum, error) {
	options := &pebble.Options{
		FS: logHidingFS{fileSystem}, Lock: lock, ReadOnly: true,
		Logger: pebblelog.Logger{Target: slog.New(slog.DiscardHandler)},
	}
	options.Experimental.FileCacheShards = 1
	database, err := pebble.Open(directory, options)
	if err != nil {
		return 0, err
	}
	snapshot := database.NewSnapshot()
	nextSequence := database.Metrics().Snapshots.EarliestSeqNum
	return nextSequence, errors.Join(snapshot.Close(), database.Close())
}

// scanLog returns nextSequence, advanced past the batches of log.
func scanLog(log wal.LogicalLog, nextSequence pebble.SeqNum) (pebble.SeqNum, error) {
	reader := log.OpenForRead()
	defer reader.Close()
	encodedHeader := make([]byte, batchrepr.HeaderLen)
	for {
		batch, _, err := reader.NextRecord()
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return nextSequence, nil
		} else if err != nil {
			return 0, err
		}
		if _, err := io.ReadFull(batch, encodedHeader); err != nil {
			return 0, err
		}
		header, _ := batchrepr.ReadHeader(encodedHeader) // It fails only for a shorter slice.
		if header.SeqNum > nextSequence {
			return 0, fmt.Errorf("the writes with sequence numbers %d to %d are missing before write-ahead log %s",
				nextSequence, header.SeqNum-1, log.Num)
		}
		nextSequence = max(nextSequence, header.SeqNum+pebble.SeqNum(header.Count))
	}
}

// logHidingFS lists no write-ahead log, so that Pebble opens only the manifest and the tables.
type logHidingFS struct{ vfs.FS }

// List implements vfs.FS.
func (f logHidingFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }), err
}
