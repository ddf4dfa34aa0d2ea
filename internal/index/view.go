package index

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/codec"
	"photostore/internal/model"
	"photostore/internal/ring"
	"photostore/internal/wire"
)

const formatVersion = 1

// header is the row that every Apply rewrites.
type header struct {
	Version       int                   `cbor:"1,keyasint"`
	Position      model.AppliedPosition `cbor:"2,keyasint"`
	Cluster       model.ClusterID       `cbor:"3,keyasint"`
	Lineage       model.Lineage         `cbor:"4,keyasint"`
	Generation    model.Generation      `cbor:"5,keyasint"`
	ConfigVersion uint64                `cbor:"6,keyasint"`
	LastID        uint64                `cbor:"7,keyasint"`
	Settings      model.Settings        `cbor:"8,keyasint"`
	Map           ring.Header           `cbor:"9,keyasint"`
}

// view is one state of the index: its rows, and decoded copies of the small tables.
type view struct {
	header
	rows       pebble.Reader
	placement  *ring.Map
	buckets    map[model.BucketID]*model.Bucket
	bucketIDs  map[string]model.BucketID
	accessKeys map[string]*model.AccessKey
}

// storageError unwinds a read or an apply whose storage has failed.
type storageError struct{ error }

func checkStorage(err error) {
	if err != nil {
		panic(storageError{err})
	}
}

func recoverStorageError(err *error) {
	if value := recover(); value != nil {
		failure, isStorageError := value.(storageError)
		if !isStorageError {
			panic(value)
		}
		*err = fmt.Errorf("index storage: %w", failure.error)
	}
}

func (v *view) getFloor() model.Generation {
	return v.Generation - min(v.Generation, model.GenerationsPerGrace)
}

func (v *view) getState() wire.State {
	return wire.State{
		Cluster: v.Cluster, Lineage: v.Lineage, Index: v.Position.Index, Epoch: v.Map.Epoch,
		Generation: v.Generation, Floor: v.getFloor(), ConfigVersion: v.ConfigVersion,
	}
}

// getRow returns nil for a missing row.
func (v *view) getRow(key []byte) []byte {
	value, closer, err := v.rows.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	checkStorage(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func decodeRow[Row any](value []byte) *Row {
	if value == nil {
		return nil
	}
	row := new(Row)
	checkStorage(codec.Unmarshal(value, row))
	return row
}

// scanRows visits the rows that have the prefix, from start on, until visit returns false.
func (v *view) scanRows(prefix, start []byte, visit func(key, value []byte) bool) {
	iterator, err := v.rows.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: computeSuccessor(prefix)})
	checkStorage(err)
	defer func() { checkStorage(iterator.Close()) }()
	if bytes.Compare(start, prefix) < 0 {
		start = prefix
	}
	for isValid := iterator.SeekGE(start); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
}

func (v *view) hasRows(prefix []byte) (hasRows bool) {
	v.scanRows(prefix, nil, func(_, _ []byte) bool { hasRows = true; return false })
	return hasRows
}

func loadTable[Row any](v *view, prefix []byte) (rows []*Row) {
	v.scanRows(prefix, nil, func(_, value []byte) bool { rows = append(rows, decodeRow[Row](value)); return true })
	return rows
}

func loadView(rows pebble.Reader) (v *view, err error) {
	defer recoverStorageError(&err)
	v = &view{
		header: header{Version: formatVersion}, rows: rows, buckets: map[model.BucketID]*model.Bucket{},
		bucketIDs: map[string]model.BucketID{}, accessKeys: map[string]*model.AccessKey{},
	}
	if stored := decodeRow[header](v.getRow(newKey(tableHeader))); stored != nil {
		v.header = *stored
	}
	if v.Version != formatVersion {
		return nil, fmt.Errorf("the index has format version %d, expected %d", v.Version, formatVersion)
	}
	if v.Cluster == 0 {
		return v, nil
	}
	for _, bucket := range loadTable[model.Bucket](v, newKey(tableBucket)) {
		v.buckets[bucket.ID], v.bucketIDs[bucket.Name] = bucket, bucket.ID
	}
	for _, key := range loadTable[model.AccessKey](v, newKey(tableAccessKey)) {
		v.accessKeys[key.ID] = key
	}
	v.placement, err = ring.LoadMap(&ring.Delta{
		Header: v.Map, Nodes: loadTable[ring.Node](v, newKey(tableNode)), Partitions: loadTable[ring.Partition](v, newKey(tablePartition)),
	})
	return v, err
}

func (v *view) getBucket(id model.BucketID) (*model.Bucket, *model.Error) {
	if bucket := v.buckets[id]; bucket != nil {
		return bucket, nil
	}
	return nil, model.Errorf(model.CodeNoSuchBucket, "The specified bucket does not exist.")
}

func (v *view) getDigest(partition model.PartitionID) model.Digest {
	if digest := decodeRow[model.Digest](v.getRow(newKey(tableDigest, uint64(partition)))); digest != nil {
		return *digest
	}
	return model.Digest{}
}

func decodeManifest(key string, value []byte) *model.Object {
	if value == nil {
		return nil
	}
	object := new(model.Object)
	checkStorage(object.DecodeManifest(key, value))
	return object
}

// findVersion returns a version and its row's key. The newest version is in tableObject unless it
// is a delete marker; all others are in tableVersion.
func (v *view) findVersion(target wire.ObjectKey, version model.VersionID) (found *model.Object, rowKey []byte) {
	isMatch := func(object *model.Object) bool {
		return object != nil && (version == model.LatestVersion || version == object.Version || version == model.NullVersion && object.IsNullVersion)
	}
	rowKey = newObjectKey(target)
	if current := decodeManifest(target.Key, v.getRow(rowKey)); isMatch(current) {
		return current, rowKey
	}
	if v.buckets[target.Bucket].Versioning == model.VersioningOff {
		return nil, nil
	}
	var start []byte
	if version != model.LatestVersion {
		start = newVersionKey(target, version)
	}
	v.scanRows(newGroupPrefix(tableVersion, target), start, func(key, value []byte) bool {
		if object := decodeManifest(target.Key, value); isMatch(object) {
			found, rowKey = object, bytes.Clone(key)
		}
		return found == nil && version == model.NullVersion
	})
	return found, rowKey
}
