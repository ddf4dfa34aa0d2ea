// Package pebblecheck refuses a Pebble database that has lost a write and kept a later one.
//
// Pebble takes a damaged manifest record, and a missing or shortened write-ahead log, for the result of a crash. It
// then replays the newer log over the gap. A real crash loses only the newest writes, so a gap is always damage.
//
// Chain finds every gap among the batches that it has committed. CheckFiles also covers the writes of releases
// without a chain, and runs before Pebble changes a file, but a compaction can hide a gap from it.
//
// # Format: chain of batches
//
// Each batch of the index, the Raft log and the mirror's queue sets an empty row with the next link number (8 bytes,
// big-endian), and deletes the previous one. Link 0 stays. An intact database therefore has link 0 and one other. Any
// other set means that a batch is missing before a later one. No crash causes that, so the database is corrupt.
package pebblecheck
