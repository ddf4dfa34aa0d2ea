package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
)

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.base.Index + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.GetLastEntry().Index, nil }

// GetLastEntry returns the ID of the newest entry, which may have been truncated.
func (l *Log) GetLastEntry() model.EntryID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return model.EntryID{Term: l.last.Term, Index: l.last.Index}
}

// GetSize returns the size of the stored entries in bytes.
func (l *Log) GetSize() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.last.EndOffset - l.base.EndOffset
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	term, _ := l.history.FindTerm(index)
	return term, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.last.Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	addEntry := func(entry *raftpb.Entry) bool {
		totalBytes += getEntrySize(entry)
		if len(entries) > 0 && totalBytes > maxBytes {
			return false
		}
		entries = append(entries, entry)
		return true
	}
	if first := l.getFirstTailIndex(); low >= first {
		for _, entry := range l.tail[low-first : high-first] {
			if !addEntry(entry) {
				break
			}
		}
		return entries, nil
	}
	iterator, err := l.newEntryIterator(low, high)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid && addEntry(decodeEntry(iterator.Key(), iterator.Value())); {
		isValid = iterator.Next()
	}
	return entries, iterator.Close()
}

// FindTruncationIndex returns the highest index after which at least retainedBytes are stored, or
// the index before the first entry if the log is smaller.
func (l *Log) FindTruncationIndex(retainedBytes uint64) (uint64, error) {
	l.mutex.Lock()
	low, last := l.base.Index, l.last
	l.mutex.Unlock()
	for high := last.Index; low < high; {
		middle := high - (high-low)/2
		end, err := l.readBoundary(middle)
		if errors.Is(err, pebble.ErrNotFound) {
			// A concurrent Append or Reset has removed the entry.
			return low, nil
		} else if err != nil {
			return 0, err
		}
		if end.EndOffset+retainedBytes <= last.EndOffset {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}

func (l *Log) getFirstTailIndex() uint64 { return l.last.Index + 1 - uint64(len(l.tail)) }

func (l *Log) readBoundary(index uint64) (boundary, error) {
	key := encodeEntryKey(index)
	value, closer, err := l.database.Get(key)
	if err != nil {
		return boundary{}, fmt.Errorf("read Raft log entry %d: %w", index, err)
	}
	defer closer.Close()
	return decodeBoundary(key, value), nil
}

func (l *Log) newEntryIterator(low, high uint64) (*pebble.Iterator, error) {
	return l.database.NewIter(&pebble.IterOptions{LowerBound: encodeEntryKey(low), UpperBound: encodeEntryKey(high)})
}
