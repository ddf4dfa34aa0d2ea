// Package pebblelog passes Pebble's messages to slog.
package pebblelog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// Logger implements pebble.Logger.
type Logger struct {
	Target *slog.Logger
	// Database names the Pebble instance in each message.
	Database string
}

// Infof logs at the debug level, because Pebble reports routine work with it.
func (l Logger) Infof(format string, arguments ...any) {
	l.Target.Debug(l.Database+" storage", "message", fmt.Sprintf(format, arguments...))
}

// Errorf logs an error.
func (l Logger) Errorf(format string, arguments ...any) {
	l.Target.Error(l.Database+" storage", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf reports a failed fsync or corruption. It must not return (invariant I9).
//
// Only a test gets a panic. The same failure can give another goroutine of Pebble a fatal error, and the Go
// runtime can deadlock, without exiting, if it reports a panic at the same time.
func (l Logger) Fatalf(format string, arguments ...any) {
	l.Target.Error(l.Database+" storage failed", "message", fmt.Sprintf(format, arguments...))
	if !testing.Testing() {
		os.Exit(2)
	}
	panic(l.Database + " storage failed: " + fmt.Sprintf(format, arguments...))
}

// CorruptionMarkerName is the empty file that is left beside a corrupt table before the process ends.
const CorruptionMarkerName = "CORRUPT"

// MarkCorrupt creates CorruptionMarkerName in directory. If a power loss undoes that, the next read repeats it.
func MarkCorrupt(directory string) error {
	return os.WriteFile(filepath.Join(directory, CorruptionMarkerName), nil, 0o600)
}

// diskErrors are the failures of a write or a read that no immediate retry overcomes.
var diskErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EACCES, syscall.EIO}

// NewEventListener returns a listener that ends the process when the disk fails a flush or a compaction.
// Pebble would repeat it without a pause, and neither Open nor Close would return meanwhile.
func (l Logger) NewEventListener() *pebble.EventListener {
	listener := &pebble.EventListener{BackgroundError: func(err error) {
		if slices.ContainsFunc(diskErrors, func(diskError error) bool { return errors.Is(err, diskError) }) {
			l.Fatalf("a flush or compaction failed: %v", err)
		}
		l.Errorf("background error: %v", err)
	}}
	listener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		if err := MarkCorrupt(filepath.Dir(info.Path)); err != nil {
			l.Errorf("cannot record the corruption for the next start: %v", err)
		}
		l.Fatalf("%s", info)
	}
	// Pebble panics after this failure, in a way that loses the error's text.
	listener.WALCreated = func(info pebble.WALCreateInfo) {
		if info.Err != nil {
			l.Errorf("cannot create a write-ahead log: %v", info.Err)
		}
	}
	return listener
}
