package rows

import (
	"encoding/binary"
	"errors"
	"iter"

	"photostore/internal/base/codec"
)

// Source is one consistent set of stored rows. It is not safe for concurrent use.
type Source interface {
	// Get returns the value of a row, or nil. The value is valid until the next call of Get.
	Get(key []byte) ([]byte, error)
	// OpenIterator returns an iterator over the keys from lower to before upper. The source of a
	// transaction needs both bounds to be in one table.
	OpenIterator(lower, upper []byte) (Iterator, error)
	Close() error
}

// Iterator walks rows in key order. A key or a value is valid until the iterator moves.
type Iterator interface {
	First() bool
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	// Error returns the error of the last move. The next seek clears it.
	Error() error
	// CheckTombstones returns the number of deleted and overwritten rows that the iterator has stepped
	// over since it sought start, among rowCount live ones. The storage may compact that span.
	CheckTombstones(start []byte, rowCount int) int
	Close() error
}

// Reader decodes the rows of a Source. It keeps the first storage or decoding error, after
// which rows appear to be absent. Its user must therefore discard every result if Close fails.
type Reader struct {
	Source Source
	// HistoryGaps may be nil.
	HistoryGaps HistoryGaps
	err         error
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// RecordError keeps err unless an earlier error is kept.
func (r *Reader) RecordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Close closes the source and returns the first error.
func (r *Reader) Close() error {
	r.RecordError(r.Source.Close())
	return r.err
}

// OpenIterator returns an iterator over the keys from lower to before upper, or nil after an error.
func (r *Reader) OpenIterator(lower, upper []byte) Iterator {
	iterator, err := r.Source.OpenIterator(lower, upper)
	r.RecordError(err)
	return iterator
}

// CloseIterator accepts nil.
func (r *Reader) CloseIterator(iterator Iterator) {
	if iterator != nil {
		r.RecordError(iterator.Close())
	}
}

// Get returns the value of a row, or nil. The value is valid until the next call of get.
func (r *Reader) Get(key []byte) []byte {
	value, err := r.Source.Get(key)
	r.RecordError(err)
	return value
}

// GetValue returns the value of the row at iterator.
func (r *Reader) GetValue(iterator Iterator) []byte {
	value, err := iterator.ValueAndErr()
	r.RecordError(err)
	return value
}

// ScanRange yields the rows from lower to before upper. Each is valid until the next one.
func (r *Reader) ScanRange(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator := r.OpenIterator(lower, upper)
		if iterator == nil {
			return
		}
		defer r.CloseIterator(iterator)
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			if value := r.GetValue(iterator); r.err != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

// ScanPrefix is ScanRange for the keys with prefix.
func (r *Reader) ScanPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return r.ScanRange(prefix, ComputePrefixEnd(prefix))
}

// ReadFirst returns the value of the first row from lower to before upper, or nil, and the number of
// tombstones and overwritten rows in front of it.
func (r *Reader) ReadFirst(lower, upper []byte) (value []byte, tombstoneCount int) {
	iterator := r.OpenIterator(lower, upper)
	if iterator == nil {
		return nil, 0
	}
	defer r.CloseIterator(iterator)
	if iterator.First() {
		value = append([]byte{}, r.GetValue(iterator)...)
	}
	return value, iterator.CheckTombstones(lower, 0)
}

// HasPrefix reports whether a key with prefix exists.
func (r *Reader) HasPrefix(prefix []byte) bool {
	value, _ := r.ReadFirst(prefix, ComputePrefixEnd(prefix))
	return value != nil
}

// DecodeRecord decodes the CBOR value of a row. It returns nil if value is nil.
func DecodeRecord[Record any](r *Reader, value []byte) *Record {
	if value == nil {
		return nil
	}
	record := new(Record)
	r.RecordError(codec.Unmarshal(value, record))
	return record
}

// DecodeUvarint decodes the integer with which value begins.
func (r *Reader) DecodeUvarint(value []byte) (number uint64, remainder []byte) {
	number, size := binary.Uvarint(value)
	if size <= 0 {
		r.RecordError(errors.New("a row has a truncated integer"))
		return 0, nil
	}
	return number, value[size:]
}

// LoadRecords decodes all rows of a table whose values are CBOR.
func LoadRecords[Record any](reader *Reader, source Table) (records []*Record) {
	for _, value := range reader.ScanPrefix(source.EncodePrefix()) {
		records = append(records, DecodeRecord[Record](reader, value))
	}
	return records
}
