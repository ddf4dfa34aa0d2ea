package model

import (
	"slices"
	"sort"
)

// History identifies a range of the Raft log by the term of each entry. Every election draws its
// term at random, so two logs with the same term at one index are equal up to that index. The zero
// value is empty. No method modifies the elements of TermStarts, so values may share them.
type History struct {
	// TermStarts holds the first known entry of each term, in log order. The entries before
	// TermStarts[0] are unknown.
	TermStarts []EntryID `cbor:"1,keyasint,omitempty"`
	LastIndex  uint64    `cbor:"2,keyasint,omitempty"`
}

// NewHistory returns the history of which only entry is known. The zero entry gives an empty one.
func NewHistory(entry EntryID) History {
	if entry.Index == 0 {
		return History{}
	}
	return History{TermStarts: []EntryID{entry}, LastIndex: entry.Index}
}

// GetLastEntry returns the newest entry, or zero if h is empty.
func (h History) GetLastEntry() EntryID {
	if len(h.TermStarts) == 0 {
		return EntryID{}
	}
	return EntryID{Term: h.TermStarts[len(h.TermStarts)-1].Term, Index: h.LastIndex}
}

func (h History) countStartsThrough(index uint64) int {
	return sort.Search(len(h.TermStarts), func(offset int) bool { return h.TermStarts[offset].Index > index })
}

// FindTerm returns the term of the entry at index, if h covers that index.
func (h History) FindTerm(index uint64) (term uint64, isKnown bool) {
	count := h.countStartsThrough(index)
	if count == 0 || index > h.LastIndex {
		return 0, false
	}
	return h.TermStarts[count-1].Term, true
}

// SliceThrough returns h without the entries after index.
func (h History) SliceThrough(index uint64) History {
	count := h.countStartsThrough(index)
	if count == 0 {
		return History{}
	}
	return History{TermStarts: h.TermStarts[:count:count], LastIndex: min(index, h.LastIndex)}
}

// SliceNewestTerms returns h with at most its newest termCount terms.
func (h History) SliceNewestTerms(termCount int) History {
	h.TermStarts = h.TermStarts[max(0, len(h.TermStarts)-termCount):]
	return h
}

// Append returns h with entry in place of all entries from entry.Index onward. The entries between
// the end of h and entry are taken to be of the last term of h.
func (h History) Append(entry EntryID) History {
	if entry.Index <= h.LastIndex {
		h = h.SliceThrough(entry.Index - 1)
	}
	if h.GetLastEntry().Term != entry.Term {
		h.TermStarts = append(slices.Clip(h.TermStarts), entry)
	}
	h.LastIndex = entry.Index
	return h
}

// Contains reports whether entry is known to be part of h.
func (h History) Contains(entry EntryID) bool {
	term, isKnown := h.FindTerm(entry.Index)
	return isKnown && term == entry.Term
}

// Contradicts reports whether no log can hold both h and entry. Outside the range of h, that
// follows from the order of terms, which never decrease along a log.
func (h History) Contradicts(entry EntryID) bool {
	switch {
	case len(h.TermStarts) == 0 || entry.Index == 0:
		return false
	case entry.Index < h.TermStarts[0].Index:
		return entry.Term > h.TermStarts[0].Term
	case entry.Index > h.LastIndex:
		return entry.Term < h.GetLastEntry().Term
	}
	return !h.Contains(entry)
}

// FindConflict returns the first entry of other that no log can hold together with h, if there is one.
func (h History) FindConflict(other History) (entry EntryID, isFound bool) {
	// Both terms are constant between these indexes, so a difference shows at one of them.
	for _, boundary := range slices.Concat(other.TermStarts, h.TermStarts, []EntryID{other.GetLastEntry()}) {
		term, isKnown := other.FindTerm(boundary.Index)
		candidate := EntryID{Term: term, Index: boundary.Index}
		if isKnown && h.Contradicts(candidate) && (!isFound || candidate.Index < entry.Index) {
			entry, isFound = candidate, true
		}
	}
	return entry, isFound
}

// Fence records why a metadata node has stopped serving (invariant I10): it was shown a committed
// entry that its group's log lacks. The zero value means that the node is not fenced.
type Fence struct {
	MissingEntry EntryID `cbor:"1,keyasint" json:"missing_entry"`
	// IsFork is set if the node has committed other entries in place of MissingEntry. Otherwise
	// the log of every member ends before it.
	IsFork bool `cbor:"2,keyasint,omitempty" json:"fork"`
	// IsSuperseded is set, with IsFork, if MissingEntry belongs to a group that has replaced the node's by a restore.
	IsSuperseded bool `cbor:"3,keyasint,omitempty" json:"superseded,omitempty"`
}

// IsSet reports whether the node is fenced.
func (f Fence) IsSet() bool { return f.MissingEntry.Index != 0 }
