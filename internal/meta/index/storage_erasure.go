package index

import (
	"context"
	"time"

	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/model"
)

// DefaultErasureInterval separates the passes of EraseDeletedRows unless the operator sets another interval.
const DefaultErasureInterval = 24 * time.Hour

// GetAppliedTime returns the applied log index, and a time before which every acknowledged change precedes it.
func (x *Index) GetAppliedTime() (model.LogIndex, time.Time) {
	state := x.state.Load()
	return state.Position.Index, time.UnixMilli(state.LimitByClusterTime(max(state.WallTime, state.LeaderTime)))
}

// GetDatabaseName returns a name that changes whenever Install replaces the files.
func (x *Index) GetDatabaseName() (name string) {
	_ = x.useDatabase(func() error { // A closed index has no name.
		name = x.databaseName
		return nil
	})
	return name
}

// EraseDeletedRows does one step of a pass that removes deleted keys and metadata from the files.
// It changes no row, and fails if Install or Close interrupts it.
func (x *Index) EraseDeletedRows(ctx context.Context, cursor pebblewipe.Cursor) (pebblewipe.Cursor, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	x.cancelErasure.Store(&cancel)
	x.cancelGapWatch()
	err := x.useDatabase(func() (err error) {
		if cursor, err = x.eraser.RunStep(ctx, x.database, cursor); err != nil {
			return err
		}
		// The newest view pins the replaced tables, and a member that is cut off publishes no other.
		x.storageLock.Lock()
		defer x.storageLock.Unlock()
		return x.publishView(x.state.Load())
	})
	return cursor, err
}
