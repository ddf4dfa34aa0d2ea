package index

import (
	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/meta/index/rows"
)

// pebbleSource implements rows.Source.
type pebbleSource struct {
	valueUnpacker
	createIterator func(*pebble.IterOptions) (*pebble.Iterator, error)
	// pointIterator serves Get. It is created on first use.
	pointIterator *pebble.Iterator
	// indexTable is set if rows are written between reads. Each read first calls it for its table.
	indexTable func(rows.Table) error
	// compactSpan may be nil.
	compactSpan func(start, end []byte)
	// tombstoneCount sums the results of CheckTombstones.
	tombstoneCount int
}

func newRowReader(database pebble.Reader) *rows.Reader {
	return &rows.Reader{Source: &pebbleSource{createIterator: database.NewIter}}
}

func (s *pebbleSource) Get(key []byte) (value []byte, err error) {
	if s.indexTable != nil {
		if err := s.indexTable(rows.Table(key[0])); err != nil {
			return nil, err
		}
	}
	if s.pointIterator == nil {
		if s.pointIterator, err = s.createIterator(&pebble.IterOptions{}); err != nil {
			return nil, err
		}
	} else if s.indexTable != nil {
		s.pointIterator.SetOptions(&pebble.IterOptions{})
	}
	// The comparer treats a whole key as its prefix, so this seek uses the Bloom filters.
	if !s.pointIterator.SeekPrefixGE(key) {
		return nil, s.pointIterator.Error()
	}
	if value, err = s.pointIterator.ValueAndErr(); err != nil {
		return nil, err
	}
	return s.unpackValue(key, value)
}

func (s *pebbleSource) OpenIterator(lower, upper []byte) (rows.Iterator, error) {
	if s.indexTable != nil {
		if err := s.indexTable(rows.Table(lower[0])); err != nil {
			return nil, err
		}
	}
	iterator, err := s.createIterator(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	return &pebbleIterator{Iterator: iterator, source: s, upperBound: upper}, nil
}

func (s *pebbleSource) Close() (err error) {
	if s.pointIterator != nil {
		err = s.pointIterator.Close()
		s.pointIterator = nil
	}
	return err
}

// pebbleIterator implements rows.Iterator.
type pebbleIterator struct {
	*pebble.Iterator
	valueUnpacker
	source     *pebbleSource
	upperBound []byte
}

func (i *pebbleIterator) ValueAndErr() ([]byte, error) {
	stored, err := i.Iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return i.unpackValue(i.Key(), stored)
}
