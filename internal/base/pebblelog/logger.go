// Package pebblelog passes Pebble's messages to slog.
package pebblelog

import (
	"fmt"
	"log/slog"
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
func (l Logger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(l.Database + " storage failed: " + fmt.Sprintf(format, arguments...))
}
