package raftlog

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// An entry's key is entryPrefix and its big-endian index. Its value is the term, the end offset,
// the entry type and the data. The other rows sort after all entries, so that a flushed table
// overlaps only the newest tables and older entries are not compacted again.
const (
	formatVersion = 1

	entryPrefix = 'e'
	stateKey    = "s"
	baseKey     = "t"
	// chainKeyPrefix begins the rows of pebblecheck.Chain.
	chainKeyPrefix = "u"

	entryHeaderBytes = 8 + 8 + 1
	maxIndex         = math.MaxUint64
)

type storedState struct {
	Version int   `cbor:"1,keyasint"`
	State   State `cbor:"2,keyasint"`
	// A release before 0.4.0 ignores LastAppend, and removes it at its first append.
	LastAppend appendTime `cbor:"3,keyasint,omitzero"`
}

// boundary is the end of one entry.
type boundary struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
	// EndOffset counts the bytes ever appended, up to and including this entry. The difference
	// of two offsets gives the size of a part of the log without a scan.
	EndOffset uint64 `cbor:"3,keyasint"`
}

func getEntrySize(entry *raftpb.Entry) uint64 {
	return uint64(len(entry.GetData())) + entryOverheadBytes
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, index)
}

func setEntry(batch *pebble.Batch, entry *raftpb.Entry, endOffset uint64) error {
	key := encodeEntryKey(entry.GetIndex())
	operation := batch.SetDeferred(len(key), entryHeaderBytes+len(entry.GetData()))
	copy(operation.Key, key)
	binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
	binary.BigEndian.PutUint64(operation.Value[8:], endOffset)
	operation.Value[16] = byte(entry.GetType())
	copy(operation.Value[entryHeaderBytes:], entry.GetData())
	return operation.Finish()
}

func decodeBoundary(key, value []byte) boundary {
	return boundary{
		Term:      binary.BigEndian.Uint64(value),
		Index:     binary.BigEndian.Uint64(key[1:]),
		EndOffset: binary.BigEndian.Uint64(value[8:]),
	}
}

func decodeEntry(key, value []byte) *raftpb.Entry {
	end := decodeBoundary(key, value)
	return &raftpb.Entry{
		Term:  new(end.Term),
		Index: new(end.Index),
		Type:  raftpb.EntryType(value[16]).Enum(),
		Data:  bytes.Clone(value[entryHeaderBytes:]),
	}
}
