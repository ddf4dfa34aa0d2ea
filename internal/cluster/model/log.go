package model

// Proposal is one committed Raft proposal. Every proposal has a log index of its own.
type Proposal struct {
	Index LogIndex
	Data  []byte
}

// LogEntry is one entry of the Raft log. Archives and the recovery log store it.
type LogEntry struct {
	_  struct{} `cbor:",toarray"`
	ID EntryID
	// Proposal is an encoded indexcmd.Batch. It is empty if the entry does not concern the index.
	Proposal []byte
}

// EstimateEncodedSize returns at least the size of the CBOR array of entries.
func EstimateEncodedSize(entries []LogEntry) int {
	const maxOverheadBytes = 32
	size := maxOverheadBytes
	for _, entry := range entries {
		size += maxOverheadBytes + len(entry.Proposal)
	}
	return size
}

// AppliedPosition is the part of the Raft log that a state machine has applied.
type AppliedPosition struct {
	Index LogIndex `cbor:"1,keyasint,omitempty"`
	// Record belongs to the Raft driver, which keeps the term and the members in it.
	Record []byte `cbor:"2,keyasint,omitempty"`
}

// Witness names a committed log entry. Clients keep the newest one that they were sent and return
// it with their requests, so that members with old disks cannot elect a leader that lacks the
// entry (invariant I8).
type Witness struct {
	_ struct{} `cbor:",toarray"`
	// Group is drawn at random by each init and each restore. Zero means no witness.
	Group uint64
	Term  uint64
	Index LogIndex
}

// GetEntryID returns the entry that w names.
func (w Witness) GetEntryID() EntryID { return EntryID{Term: w.Term, Index: uint64(w.Index)} }

// Merge returns the witness to keep after a metadata node has sent received.
func (w Witness) Merge(received Witness) Witness {
	if received.Group != 0 && (received.Group != w.Group || received.Index > w.Index) {
		return received
	}
	return w
}
