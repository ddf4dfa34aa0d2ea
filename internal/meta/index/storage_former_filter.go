package index

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/meta/index/rows"
)

// removeStoredKeyFilter deletes the filter of all keys that releases 0.2.0 to 0.5.0 store. It precedes the first
// transaction, which would outdate the filter: release 0.5.0 would load it from a checkpoint of this database, and
// report the newer keys as absent. Without the rows, that release builds a new filter.
func removeStoredKeyFilter(database *pebble.DB) error {
	reader, batch := newRowReader(database), database.NewBatch()
	if description := rows.TableFilterCopy.EncodePrefix(); reader.Get(description) != nil {
		reader.RecordError(batch.Delete(description, nil))
	}
	for _, source := range []rows.Table{rows.TableFilterLog, rows.TableFilterChunk} {
		if prefix := source.EncodePrefix(); reader.HasPrefix(prefix) {
			reader.RecordError(batch.DeleteRange(prefix, rows.ComputePrefixEnd(prefix), nil))
		}
	}
	err := reader.Close()
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}
