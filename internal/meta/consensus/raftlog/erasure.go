package raftlog

import (
	"context"

	"photostore/internal/base/pebblewipe"
)

// EraseTruncatedEntries does one step of a pass that removes truncated entries from the files.
func (l *Log) EraseTruncatedEntries(ctx context.Context, cursor pebblewipe.Cursor) (pebblewipe.Cursor, error) {
	return l.eraser.RunStep(ctx, l.database, cursor)
}
