package salvage

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/base/pebblelog"
	"photostore/internal/base/tempfs"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/fsck"
)

// record is a blob that belongs to no version in the index, and the nodes that hold it.
type record struct {
	wire.StoredRecord `cbor:"1,keyasint"`
	Nodes             []model.NodeID `cbor:"2,keyasint"`
	// IsIndexed is set for a blob that is in the index as part of an upload, or is pending deletion.
	IsIndexed bool `cbor:"3,keyasint,omitempty"`
	// Stripe, unless nil, has the blob in place of Nodes.
	Stripe *fsck.FoundStripe `cbor:"900,keyasint,omitempty"`
}

// recordTable sorts records by bucket and key in a temporary database. Without a backup they are all the
// blobs of the cluster, which do not fit in memory.
type recordTable struct {
	files    *tempfs.FS
	database *pebble.DB
}

func createRecordTable(parentDirectory string) (*recordTable, error) {
	files, err := tempfs.New(parentDirectory)
	if err != nil {
		return nil, fmt.Errorf("create the work directory: %w", err)
	}
	logger := pebblelog.Logger{Target: slog.Default(), Database: "salvage"}
	database, err := pebble.Open(files.Root, &pebble.Options{FS: files, DisableWAL: true, Logger: logger})
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	return &recordTable{files: files, database: database}, nil
}

func (c *recordTable) remove() error {
	return errors.Join(c.database.Close(), c.files.Close())
}

// labelMark begins the row that says that some record of a blob has its label. It sorts after the keys of the records,
// which begin with a quotation mark.
const labelMark = 'L'

func encodeLabelKey(id model.BlobID) []byte { return append([]byte{labelMark}, id[:]...) }

func (c *recordTable) addRecord(added *record) error {
	if added.Bucket != "" && added.Ref.Size >= model.MinCodedSize {
		if err := c.database.Set(encodeLabelKey(added.Ref.ID), nil, pebble.NoSync); err != nil {
			return err
		}
	}
	key := append(encodeKeyPrefix(added.Bucket, added.Key), added.Ref.ID[:]...)
	if added.Stripe != nil {
		key = append(key, added.Stripe.Stripe.ID[:]...)
	}
	return c.database.Set(key, codec.Marshal(added), pebble.NoSync)
}

func (c *recordTable) hasLabel(id model.BlobID) (bool, error) {
	_, closer, err := c.database.Get(encodeLabelKey(id))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

// visitKeys calls visit with the records of each bucket and key. A blob can be in several stripes beside its replicas.
// It appears under the empty key once, and only if none of them has its label.
func (c *recordTable) visitKeys(visit func([]record) error) error {
	return c.visitRange(nil, []byte{labelMark}, visit)
}

// readKey returns the records of one bucket and key.
func (c *recordTable) readKey(bucket, key string) (records []record, err error) {
	lower := encodeKeyPrefix(bucket, key)
	upper := slices.Clone(lower)
	upper[len(upper)-1]++ // The prefix ends with a quotation mark.
	err = c.visitRange(lower, upper, func(group []record) error {
		records = group
		return nil
	})
	return records, err
}

func encodeKeyPrefix(bucket, key string) []byte { return fmt.Appendf(nil, "%q%q", bucket, key) }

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
		if next.Bucket == "" {
			hasLabel, err := c.hasLabel(next.Ref.ID)
			if err != nil {
				return err
			} else if hasLabel || (len(group) > 0 && group[len(group)-1].Ref.ID == next.Ref.ID) {
				continue
			}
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
