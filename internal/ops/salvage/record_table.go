package salvage

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/base/pebblelog"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// record is a blob that belongs to no version in the index, and the nodes that hold it.
type record struct {
	wire.StoredRecord `cbor:"1,keyasint"`
	Nodes             []model.NodeID `cbor:"2,keyasint"`
	// IsIndexed is set for a blob that is in the index, or that the index has deleted on purpose.
	IsIndexed bool `cbor:"3,keyasint,omitempty"`
	// isDropped is set if the blob's object was removed from the index because no disk had shown one of its blobs.
	isDropped bool
}

// blobMark says how a blob has left the index. A later mark replaces an earlier one.
type blobMark byte

const (
	markDeleted blobMark = iota
	markDropped
)

// markPrefix begins the keys of the marks. It sorts after the quotation mark that begins a record's key.
const markPrefix = "m"

// missingPrefix begins the keys of the indexed blobs that no searched disk holds. It sorts after markPrefix.
const missingPrefix = "n"

// recordTable sorts records by bucket and key in a temporary database. Without a backup they are all the
// blobs of the cluster, which do not fit in memory.
type recordTable struct {
	directory string
	database  *pebble.DB
}

func createRecordTable(parentDirectory string) (*recordTable, error) {
	directory, err := os.MkdirTemp(parentDirectory, "photostore-salvage-")
	if err != nil {
		return nil, fmt.Errorf("create the work directory: %w", err)
	}
	logger := pebblelog.Logger{Target: slog.Default(), Database: "salvage"}
	database, err := pebble.Open(directory, &pebble.Options{DisableWAL: true, Logger: logger})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &recordTable{directory: directory, database: database}, nil
}

func (c *recordTable) remove() error {
	return errors.Join(c.database.Close(), os.RemoveAll(c.directory))
}

func formatRecordPrefix(bucket, key string) []byte { return fmt.Appendf(nil, "%q%q", bucket, key) }

func (c *recordTable) addRecord(added *record) error {
	key := append(formatRecordPrefix(added.Bucket, added.Key), added.Ref.ID[:]...)
	return c.database.Set(key, codec.Marshal(added), pebble.NoSync)
}

func (c *recordTable) markBlob(id model.BlobID, mark blobMark) error {
	return c.database.Set(append([]byte(markPrefix), id[:]...), []byte{byte(mark)}, pebble.NoSync)
}

func (c *recordTable) addMissingBlob(id model.BlobID) error {
	return c.database.Set(append([]byte(missingPrefix), id[:]...), nil, pebble.NoSync)
}

func (c *recordTable) hasMissingBlob(blobs []model.BlobRef) (bool, error) {
	for _, blob := range blobs {
		_, closer, err := c.database.Get(append([]byte(missingPrefix), blob.ID[:]...))
		if err == nil {
			return true, closer.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return false, err
		}
	}
	return false, nil
}

func (c *recordTable) applyMark(stored *record) error {
	value, closer, err := c.database.Get(append([]byte(markPrefix), stored.Ref.ID[:]...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	stored.isDropped = blobMark(value[0]) == markDropped
	stored.IsIndexed = !stored.isDropped
	return closer.Close()
}

// visitKeys calls visit with the records of each bucket and key.
func (c *recordTable) visitKeys(visit func([]record) error) error {
	return c.visitRange(nil, []byte(markPrefix), visit)
}

func (c *recordTable) readKey(bucket, key string) (records []record, err error) {
	upper := formatRecordPrefix(bucket, key)
	upper[len(upper)-1]++
	err = c.visitRange(formatRecordPrefix(bucket, key), upper, func(group []record) error {
		records = group
		return nil
	})
	return records, err
}

func (c *recordTable) visitRange(lower, upper []byte, visit func([]record) error) (err error) {
	iterator, err := c.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var group []record
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var next record
		if err := codec.Unmarshal(iterator.Value(), &next); err != nil {
			return err
		}
		if err := c.applyMark(&next); err != nil {
			return err
		}
		if len(group) > 0 && (next.Bucket != group[0].Bucket || next.Key != group[0].Key) {
			if err := visit(group); err != nil {
				return err
			}
			group = nil
		}
		group = append(group, next)
	}
	if len(group) == 0 {
		return nil
	}
	return visit(group)
}
