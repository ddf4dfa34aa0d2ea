// Package recoverylog defines the copy of the committed Raft log that the data nodes keep, from which a restore
// rebuilds the exact index.
//
// The leader appends each run of committed entries as a Frame to the tail files of a few data nodes, the log nodes.
// No response depends on an entry until a write quorum of them has synced it (invariant I8). Older entries move
// into segments, which are ordinary objects and lead back to a checkpoint of the index.
//
// # Format: segments and checkpoints
//
// The recovery log's segments and checkpoints are streams of bytes in sealed blobs (package seal), which the tables
// `W` and `X` of the index keep alive. Their records have the bucket `.recovery-log`, and bytes 8 to 11 of their IDs
// are `b1` and `LOG`. A reference lists the IDs, sizes, checksums and seals of the blobs, so it needs no index.
//
//   - Segment: The length of its header (4 bytes, big-endian), the CBOR `recoverylog.SegmentHeader`, and a CBOR array
//     of consecutive log entries.
//   - Segment header: The entry before its first one, the reference to its predecessor, and that to the newest
//     complete checkpoint. From format 6 on, it also has the references to some earlier segments.
//   - Checkpoint: A tar archive of the files of a Pebble checkpoint, as one S2 stream.
//   - Checkpoint manifest: The CBOR `recoverylog.BlobList` of that stream, in blobs of its own. The reference to a
//     checkpoint names these.
//
// The header of each frame in a tail file (package logtail) has the reference to the newest segment. From format 6 on,
// that repeats the segment's header, without those earlier segments.
package recoverylog
