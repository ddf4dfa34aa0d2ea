package model

// Member is one node of the metadata group.
type Member struct {
	// ID is the Raft ID. It is drawn at random and never reused: a member that has lost any part of
	// its disk returns with the same name and address but a new ID (invariant I8).
	ID      uint64 `cbor:"1,keyasint" json:"id,string"`
	Name    string `cbor:"2,keyasint" json:"name"`
	Address string `cbor:"3,keyasint" json:"address"`
	// IsLearner is set until the member has caught up. A learner counts in no majority.
	IsLearner bool `cbor:"4,keyasint,omitempty" json:"learner"`
}

// EntryID names one entry of the Raft log.
type EntryID struct {
	_     struct{} `cbor:",toarray"`
	Term  uint64   `json:"term,string"`
	Index uint64   `json:"index"`
}

// IsBefore reports whether a log that ends at e is less up to date than one that ends at other.
func (e EntryID) IsBefore(other EntryID) bool {
	return e.Term < other.Term || (e.Term == other.Term && e.Index < other.Index)
}
