// Package blobstore keeps the immutable blobs of one data node in append-only segment files.
//
// The segments are the only source of truth. Each record describes itself, so everything else can
// be derived from them, and the write order follows from four rules:
//
//   - A blob enters the catalog, and its write succeeds, only after its record and the
//     segment's directory entry are durable.
//   - A segment's index file is written only after the segment is durable. It is a cache: if it is
//     missing or invalid, Open scans the segment.
//   - A deletion is recorded in a file beside its segment, and is durable before the record is
//     erased (erase.go).
//   - A segment is removed durably before its deletion file is.
//
// No append touches a block of a live record (batch_layout.go). An erasure does so only among packed records,
// and the block's content is then durable in another file first (double_write.go).
//
// A new blob may be durable in a log on an SSD first (upload_log.go).
//
// Recovery, the scrub and Verify read the medium and not the page cache (readMedium).
//
// All methods are safe for concurrent use.
//
// # Format: data directory
//
// Integers are little-endian unless stated otherwise, and every checksum is CRC-32C. The directory's version is 2
// once it has a record of version 2, and 1 before. A node refuses any other version.
//
//   - `identity`: CBOR and its checksum: the version, the disk and cluster IDs, the partition count, and how far the
//     node has followed the index. For each of the last 16 lineages, also its own and the highest node ID. If it is
//     lost or corrupt: the node refuses to start while segments exist. On an empty directory it joins as a new node.
//   - `progress`: Two pages of 4,096 bytes, overwritten in turn. Each has a checksum and CBOR: a sequence number, the
//     record in `identity`, and an update of it. The newest page counts if it names the current record. If it is lost
//     or corrupt: the node resumes from `identity`, which it rewrites once a minute.
//   - `N.segment`: Records, appended in order of commit. If it is lost or corrupt: the affected blobs are copied from
//     other nodes.
//   - `N.index`: The positions of the records in segment N. If it is lost or corrupt: the next start scans the
//     segment.
//   - `N.deleted`: The deleted records of segment N, and which of them are erased. If it is lost or corrupt: the
//     blobs reappear and are collected again, but never count as copies.
//   - `doublewrite`: Exists while an erasure rewrites shared blocks. CBOR and its checksum: each block's segment,
//     offset and new content, and the checksums of its former content and of the deletion file. At startup, the node
//     restores torn blocks from it, unless the deletion file has changed. If it is lost or corrupt: a blob in a torn
//     block is copied from other nodes.
//   - `reserve`: Allocated space for a full disk: 1/32 of the stored bytes, up to 32 MiB. Compaction may release all
//     but 8 blocks, which are for deletions, erasures and `progress`. If it is lost or corrupt: created again.
//   - `scrub`: CBOR, then its checksum: the scrub's segment and offset, and the start times of this pass and of the
//     last complete one. If it is lost or corrupt: the scrub starts from the beginning.
//   - `KEY-SECRET.key`: One data key (package seal), wrapped under one cluster secret. `new.key` is such a file while
//     it is written. If it is lost or corrupt: written again from the index, at the next start or within an hour.
//   - `tail`, `tail.synced`: The tail of the recovery log (package logtail), unless the node has a working log
//     directory. `tail.synced` stays when the tail moves there. If it is lost or corrupt: the node continues under a
//     new tail ID.
//   - `tail.stopped`: From format 6 on, a directory with a copy of the log directory's tail. It exists from a clean
//     stop until the next start, which uses it only if that tail is gone or outranked.
//   - `log-directory`: JSON: the disk ID, the ID and path of the last `--log-dir`, and the paths of earlier ones that
//     were lost. If it is lost or corrupt: the tail is not moved from there.
//   - `log-anchor`: Only with `--log-dir`. CBOR: a checksum, and the header of an empty frame at the end of the
//     newest segment. If it is lost or corrupt: written again within a second.
//   - `log-segments`: From format 6 on, on log nodes. CBOR: a checksum, and a `recoverylog.SegmentList` of the recent
//     segments. If it is lost or corrupt: begun again within a second.
//   - `lock`: Empty. It is locked while a process uses the directory. If it is lost or corrupt: created again.
//
// N is the segment's number, in ten decimal digits. A segment ends at a restart, at 262,144 records, or at its size
// limit. That limit is 1/256 of the stored bytes, or 1/8 if the mean blob has 256 KiB or more, but at least 64 MiB
// and at most 1 GiB.
package blobstore
