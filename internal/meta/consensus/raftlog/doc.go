// Package raftlog stores one member's Raft log, term and vote in a Pebble instance of their own,
// so that a stall of the state machine cannot block an append and a checkpoint carries no vote.
//
// # Format: raft directory
//
//   - `raft/log/`: A Pebble database with the keys below.
//   - `raft/log/CORRUPT`: An empty file that tells the next start of a corrupt table. `index/` and its database can
//     have one too.
//   - `raft/ballast`: Allocated space without content, which the node releases when its disk is full.
//   - `raft/checkpoints/`: Checkpoints that other processes are downloading. Deleted at each start.
//   - `raft/verification/`: The checkpoint that the member is verifying. Deleted at each start.
//   - `raft/staged/`, `raft/staged.id`: The snapshot that this member is downloading, and a CBOR record of its source's
//     address and its `wire.Checkpoint`. Release 0.5.0 stored only the ID, and its transfer starts over.
//
// The keys in `raft/log/`:
//
//   - `e`, then a big-endian index: An entry: its term, end offset, type and data.
//   - `s`: The version (1), the Raft ID, the term, the vote, the peers' acknowledgements and the fence. For
//     checksums: the running time since the last one, whether the index differs from the majority's, and the ID of an
//     outvoted member. The last appended entry, with a monotonic time and a hash of the boot ID and time namespace.
//   - `t`: The last truncated entry, the first index of each of the last 16,384 terms before it, and whether the
//     index was discarded.
//   - `u`, then a link number: The chain of batches (package pebblecheck).
//
// The first byte of an entry's data is 1 for a batch of commands and 2 for a checksum request. A membership change
// carries the whole member list. A batch has version 1, except that one which raises the format has that format as
// its version, so that an older release stops at it. A command can carry its own known log index and the rank of its
// request (I6), and a copy within one key names its source version. A result names the log index that applied it.
//
// An election raises the term by a random amount of up to 2^32. A checkpoint has the file `raft-history`: a
// big-endian CRC-32, and a CBOR record with its version (1) and the first index of each term. An exact restore keeps
// it, and its group's record lists the last 64 groups that it continues (field 730). A checkpoint from `backup
// --allow-stale` can also have `raft-tail`, the later log entries as size-delimited Raft messages.
package raftlog
