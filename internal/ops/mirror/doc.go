// Package mirror keeps the current objects of some buckets equal on another S3 store.
//
// The mirror follows the metadata log, and adds a task for each changed key to a durable queue. A
// task carries no change: its worker reads the key's current state from the source, and makes the
// destination equal to it. So tasks may repeat and run in any order, given these rules:
//
//   - The log position advances in the write that stores its tasks, and a task is removed only when it is done.
//   - A key has at most one write in flight.
//   - A write without a definite answer may still take effect, so its key is compared again later.
//   - Where the log does not reach, at the first start or after a gap, a scan compares every key.
//   - While the destination may be newer than the source, the mirror holds back every change to an
//     existing object until an operator accepts the source.
//
// The group never waits for a mirror, and the mirror keeps reading the log while the destination is down.
//
// # Format: mirror directory
//
// `queue/` is a Pebble database with CBOR values. `held.jsonl` exists while changes are held, and `mirror accept`
// renames it to `accepted.jsonl`.
//
// The rows, each with the rest of its key:
//
//   - `S`: The format, the log position and each bucket's scan.
//   - `C`: The counters.
//   - `L` (link number): The chain of batches (package pebblecheck).
//   - `D`, `R` (bucket and key): When the delay of a delete began, and whether the key may have returned since.
//   - `U` (bucket and key): That an unfinished upload at the destination may keep the deleted copy.
//   - `H`, `A` (bucket and key): That the key is held, and its last action in `held.jsonl`.
//   - `K` (bucket and key): That a key with a slash has been copied.
//   - `F` (digest of a key): The count of its retries.
//   - `N` (digest of a size and an ETag, and the key of a task): That a retry has yet to copy such content.
//   - `P` (digest of a destination and of a test of its keys): That the test has passed.
//   - `W`: The keys that were last copied to a store that is no photostore, and a CRC-32 of those last deleted there.
//   - Any other byte, the lane (due time without `--delete-delay`, and sequence number (8 bytes each, big-endian)): A
//     task.
package mirror
