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

// Entries implements raft.Storage. It reads the disk without the mutex, which appends and quorum reads need.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	page := entryPage{maxBytes: maxBytes}
	iterator, err := l.openEntries(low, high, &page)
	if iterator == nil {
		return page.entries, err
	}
	for isValid := iterator.First(); isValid && page.addEntry(decodeEntry(iterator.Key(), iterator.Value())); {
		isValid = iterator.Next()
	}
	return page.entries, iterator.Close()
}

// openEntries fills page if the entries are in memory. Otherwise it returns an iterator, which no later write affects.
func (l *Log) openEntries(low, high uint64, page *entryPage) (*pebble.Iterator, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := l.getFirstTailIndex()
	switch {
	case low <= l.base.Index:
		return nil, raft.ErrCompacted
	case high > l.last.Index+1:
		return nil, raft.ErrUnavailable
	case low < first:
		return l.newEntryIterator(low, high)
	}
	for _, entry := range l.tail[low-first : high-first] {
		if !page.addEntry(entry) {
			break
		}
	}
	return nil, nil
}

// entryPage holds at least one entry, and further ones within maxBytes.
type entryPage struct {
	entries              []*raftpb.Entry
	totalBytes, maxBytes uint64
}

func (p *entryPage) addEntry(entry *raftpb.Entry) (isAdded bool) {
	p.totalBytes += getEntrySize(entry)
	if len(p.entries) > 0 && p.totalBytes > p.maxBytes {
		return false
	}
	p.entries = append(p.entries, entry)
	return true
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
