package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// rowReader reads one consistent set of rows. It keeps the first storage or decoding error, after
// which rows appear to be absent. Its user must therefore discard every result if close fails.
type rowReader struct {
	createIterator func(*pebble.IterOptions) (*pebble.Iterator, error)
	// pointIterator serves get. It is created on first use.
	pointIterator *pebble.Iterator
	// indexTable is set if rows are written between reads. Each read then stays within one table,
	// and first calls indexTable for it.
	indexTable func(table) error
	// tombstoneCount sums the results of checkTombstones.
	tombstoneCount int
	// historyGaps and compactSpan may be nil.
	historyGaps historyGaps
	compactSpan func(start, end []byte)
	err         error
}

func (r *rowReader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *rowReader) close() error {
	r.closeIterator(r.pointIterator)
	r.pointIterator = nil
	return r.err
}

// openIterator returns an iterator over the keys from lower to before upper, or nil after an error.
func (r *rowReader) openIterator(lower, upper []byte) *pebble.Iterator {
	if r.indexTable != nil {
		r.recordError(r.indexTable(table(lower[0])))
	}
	iterator, err := r.createIterator(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	r.recordError(err)
	return iterator
}

func (r *rowReader) closeIterator(iterator *pebble.Iterator) {
	if iterator != nil {
		r.recordError(iterator.Close())
	}
}

// get returns the value of a row, or nil. The value is valid until the next call of get.
func (r *rowReader) get(key []byte) []byte {
	if r.indexTable != nil {
		r.recordError(r.indexTable(table(key[0])))
	}
	if r.pointIterator == nil {
		iterator, err := r.createIterator(&pebble.IterOptions{})
		if err != nil {
			r.recordError(err)
			return nil
		}
		r.pointIterator = iterator
	} else if r.indexTable != nil {
		r.pointIterator.SetOptions(&pebble.IterOptions{})
	}
	// The comparer treats a whole key as its prefix, so this seek uses the bloom filters.
	if !r.pointIterator.SeekPrefixGE(key) {
		r.recordError(r.pointIterator.Error())
		return nil
	}
	return r.getValue(r.pointIterator)
}

func (r *rowReader) getValue(iterator *pebble.Iterator) []byte {
	value, err := iterator.ValueAndErr()
	r.recordError(err)
	return value
}

// scanRange yields the rows from lower to before upper. Each is valid until the next one.
func (r *rowReader) scanRange(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator := r.openIterator(lower, upper)
		if iterator == nil {
			return
		}
		defer r.closeIterator(iterator)
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			if value := r.getValue(iterator); r.err != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

func (r *rowReader) scanPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return r.scanRange(prefix, computePrefixEnd(prefix))
}

// readFirst returns the value of the first row from lower to before upper, or nil, and the number of
// tombstones and overwritten rows in front of it.
func (r *rowReader) readFirst(lower, upper []byte) (value []byte, tombstoneCount int) {
	iterator := r.openIterator(lower, upper)
	if iterator == nil {
		return nil, 0
	}
	defer r.closeIterator(iterator)
	if iterator.First() {
		value = append([]byte{}, r.getValue(iterator)...)
	}
	return value, r.checkTombstones(iterator, lower, upper, 0)
}

func (r *rowReader) hasPrefix(prefix []byte) bool {
	value, _ := r.readFirst(prefix, computePrefixEnd(prefix))
	return value != nil
}

// decodeRecord decodes the CBOR value of a row. It returns nil if value is nil.
func decodeRecord[Record any](r *rowReader, value []byte) *Record {
	if value == nil {
		return nil
	}
	record := new(Record)
	r.recordError(codec.Unmarshal(value, record))
	return record
}

func (r *rowReader) decodeUvarint(value []byte) (number uint64, remainder []byte) {
	number, size := binary.Uvarint(value)
	if size <= 0 {
		r.recordError(errors.New("a row has a truncated integer"))
		return 0, nil
	}
	return number, value[size:]
}

// versionRow is a row of tableCurrent or tableHistory.
type versionRow struct {
	model.Object
	// writtenIndex is the log index that created the version (invariant I6).
	writtenIndex model.LogIndex
	isCurrent    bool
}

func (v *versionRow) encode() []byte {
	const typicalRowSize = 128
	return v.AppendManifest(binary.AppendUvarint(make([]byte, 0, typicalRowSize), uint64(v.writtenIndex)))
}

// decodeVersion returns nil if value is nil.
func (r *rowReader) decodeVersion(key string, value []byte, source table) *versionRow {
	if value == nil {
		return nil
	}
	writtenIndex, manifest := r.decodeUvarint(value)
	row := &versionRow{writtenIndex: model.LogIndex(writtenIndex), isCurrent: source == tableCurrent}
	if err := row.DecodeManifest(key, manifest); err != nil {
		r.recordError(fmt.Errorf("decode a version of key %q: %w", key, err))
	}
	return row
}

// decodeSummary decodes the fields of a version that a listing shows.
func (r *rowReader) decodeSummary(key string, value []byte) (object model.Object) {
	_, manifest := r.decodeUvarint(value)
	r.recordError(object.DecodeSummary(key, manifest))
	return object
}

func (r *rowReader) readCurrent(target indexcmd.ObjectKey) *versionRow {
	return r.decodeVersion(target.Key, r.get(tableCurrent.encodeObjectKey(target)), tableCurrent)
}

// readHistory returns the selected version among those in tableHistory, or nil.
func (r *rowReader) readHistory(target indexcmd.ObjectKey, version model.VersionID) *versionRow {
	switch version {
	case model.LatestVersion:
		return r.readNewestHistory(target)
	case model.NullVersion:
		value := r.get(tableNullVersion.encodeObjectKey(target))
		if value == nil {
			return nil
		}
		number, _ := r.decodeUvarint(value)
		version = model.VersionID(number)
	}
	return r.decodeVersion(target.Key, r.get(encodeHistoryKey(target, version)), tableHistory)
}

// findVersion returns the selected version of a key whose row in tableCurrent is current, or nil.
func (r *rowReader) findVersion(
	bucket *model.Bucket, key string, current *versionRow, version model.VersionID,
) *versionRow {
	if current != nil && (version == model.LatestVersion || version == current.Version ||
		version == model.NullVersion && current.IsNullVersion) {
		return current
	}
	if bucket.Versioning == model.VersioningOff {
		return nil
	}
	return r.readHistory(indexcmd.ObjectKey{Bucket: bucket.ID, Key: key}, version)
}

// appendBlobContent appends the value of a row of tableBlob or tableStaged.
func appendBlobContent(data []byte, blob model.BlobRef) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(data, blob.CRC), uint64(blob.Size))
}

func (r *rowReader) decodeBlob(key, value []byte) model.BlobRef {
	const crcSize = 4
	blob := model.BlobRef{ID: decodeBlobID(key)}
	size, _ := r.decodeUvarint(value[min(crcSize, len(value)):])
	if r.err == nil {
		blob.Size, blob.CRC = uint32(size), binary.LittleEndian.Uint32(value)
	}
	return blob
}
