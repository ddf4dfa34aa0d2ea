package raftlog

import (
	"photostore/internal/cluster/model"
)

// maxHistoryTermCount bounds the terms that are remembered after their entries were truncated.
const maxHistoryTermCount = 1 << 14

// storedBase is the record at baseKey. Release 0.1.0 writes only the boundary.
type storedBase struct {
	boundary
	// History ends at the boundary.
	History model.History `cbor:"4,keyasint,omitzero"`
	// IsStateDiscarded is set from Discard until the next Reset.
	IsStateDiscarded bool `cbor:"5,keyasint,omitempty"`
}

// GetHistory returns the terms of the stored entries and of the truncated ones before them.
func (l *Log) GetHistory() model.History {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.history
}

// IsStateDiscarded reports whether Discard was called after the last Reset.
func (l *Log) IsStateDiscarded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isStateDiscarded
}

// loadHistory extends truncated, which ends at l.base, to l.last. It finds the start of each term
// by binary search.
func (l *Log) loadHistory(truncated model.History) error {
	l.history = truncated
	if truncated.LastIndex == 0 {
		l.history = model.NewHistory(l.base.getEntryID())
	}
	for l.history.GetLastEntry().Term < l.last.Term {
		term, start := l.history.GetLastEntry().Term, l.last
		for low := l.history.LastIndex + 1; low < start.Index; {
			middle, err := l.readBoundary(low + (start.Index-low)/2)
			if err != nil {
				return err
			}
			if middle.Term > term {
				start = middle
			} else {
				low = middle.Index + 1
			}
		}
		l.history = l.history.Append(start.getEntryID())
	}
	l.history.LastIndex = l.last.Index
	return nil
}

func (b boundary) getEntryID() model.EntryID { return model.EntryID{Term: b.Term, Index: b.Index} }
