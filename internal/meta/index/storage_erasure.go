package index

import (
	"context"

	"photostore/internal/base/pebblewipe"
)

// EraseDeletedRows does one step of a pass that removes deleted keys and metadata from the files.
// It changes no row, and fails if Install or Close interrupts it.
func (x *Index) EraseDeletedRows(ctx context.Context, cursor pebblewipe.Cursor) (pebblewipe.Cursor, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	x.cancelErasure.Store(&cancel)
	err := x.useDatabase(func() (err error) {
		cursor, err = x.eraser.RunStep(ctx, x.database, cursor)
		return err
	})
	return cursor, err
}
