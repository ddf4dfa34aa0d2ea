// Package rows defines the stored format of the index: the keys and values of its tables, and the state that
// is loaded from them. It reads through a Source, and knows no storage engine.
//
// # Format: index
//
// A metadata node keeps the index in the Pebble database `index/database-N/`. The name of the file
// `marker.database.*` says which N is current, and a snapshot changes it. The first byte of a key selects a table.
// Integers are big-endian in keys, and varints or CBOR in values. An escaped key has `00 ff` for each zero byte, and
// ends with `00 00`.
//
// The tables, each with the format that introduced it and the rest of its key:
//
//   - `H` header (format 1). Key: none. Value: CBOR `rows.Header`: see below.
//   - `B` bucket, `K` access key (format 1). Key: name. Value: CBOR record. A bucket includes its documents, such as
//     `public-access-block` (XML) and `ownership` (text).
//   - `Y` data key (format 2). Key: ID. Value: CBOR record.
//   - `G` gateways (format 3). Key: none. Value: CBOR array of the names and addresses of the gateways that the
//     status expects.
//   - `L` log nodes (format 5). Key: none. Value: CBOR `indexcmd.LogNodes`: the sets that may still get a frame with
//     the log indexes that set them, the first epoch, and the index of the last `member confirm`.
//   - `F` recovery chain (format 5). Key: none. Value: CBOR `recoverylog.Chain`: the newest segment, and the
//     checkpoint to which it leads.
//   - `W` segment blob, `X` checkpoint blob (format 5). Key: index of the segment's last entry, or ID of the
//     checkpoint; blob ID. Value: CRC and size.
//   - `I` mirrors (format 3). Key: none. Value: CBOR list of the newest report of each mirror.
//   - `N` node, `P` partition (format 1). Key: ID. Value: CBOR record of the placement map. A partition is an array,
//     whose optional sixth element has the ranges of epochs that its former owners hold. The seventh has its lost
//     blobs, and the incarnations of the owners that hold all others.
//   - `D` digest (format 1). Key: partition. Value: hash, count and bytes of its blobs. If a generation follows, it
//     is the newest, and its blobs are left out.
//   - `S` session (format 1). Key: session. Value: generation of its newest batch.
//   - `R` result (format 1). Key: session, sequence mod 4,096. Value: sequence, acknowledged sequence, result (I2).
//   - `C` change (format 1). Key: 18-bit hash of a key, a bucket name, an upload or a part. Value: log index of the
//     last delete or update (I6).
//   - `c` recent change (format 2). Key: generation / 8, 64-bit hash of the same. Value: the same, also for access
//     keys, settings and data nodes; kept for 8 to 16 generations, and until a restore is finished.
//   - `i` signed change (format 5). Key: uptime / 30 min, 64-bit hash of a client and a key, part or bucket setting,
//     signed second and fingerprint of 32 bits each. Value: log index and timestamp of the change; kept for 30 to 60
//     minutes (I6).
//   - `j` retry (format 5). Key: uptime / 30 min, 64-bit hash of an SDK call and its target. Value: highest attempt
//     number and its signed second; kept as long.
//   - `U` usage (format 2). Key: bucket. Value: CBOR record: counts and bytes of its versions, and from format 6 of
//     its unfinished multipart uploads. Absent if all are zero.
//   - `o` current version (format 1). Key: bucket, key. Value: log index of the write, manifest.
//   - `v` older version or delete marker (format 1). Key: bucket, escaped key, complement of the version. Value: the
//     same.
//   - `n` null version (format 1). Key: bucket, key. Value: its version, if it is in `v`.
//   - `q` moved null version (format 4). Key: 18-bit hash of a key. Value: the byte 1, once such a key has lost a
//     null version that was not its newest version.
//   - `m` removed delete (format 4). Key: 18-bit hash of a key. Value: time of the last delete in a versioned bucket
//     that no remaining delete marker shows.
//   - `M` bucket loss (format 5). Key: bucket. Value: the same time for all keys of the bucket, or that of its last
//     delete before versioning.
//   - `A` destroyed versions (format 5). Key: log index. Value: the entry's changes.
//   - `V` rewind change (format 6). Key: time to which a restore returns, 64-bit hash of a bucket's name and a key.
//     Value: the byte 1, once a client has changed the key during such a restore. The header lists up to 64 restores,
//     and each keeps its rows for a day after its last command.
//   - `E` event destinations (format 6). Key: none. Value: CBOR list of `model.Destination`. The header has the
//     `change.Queue` of each.
//   - `a` events (format 6). Key: queue ID, sequence after the row's last event. Value: CBOR `rows.EventRow`: the
//     events of one log entry.
//   - `h` hidden date (format 4). Key: 18-bit hash of a key. Value: varints: the highest evicted date, which matches
//     every key, then up to 16 pairs of a key's 64-bit hash and the highest date, in seconds, of its objects that
//     were deleted before that second had ended.
//   - `u` upload; `t` internal or completed upload (format 1). Key: bucket, escaped key, upload. Value: CBOR record.
//   - `p` part (format 1). Key: upload, number. Value: CBOR record.
//   - `s` staged blob (format 1). Key: upload, blob ID. Value: CRC-32C, size.
//   - `b` blob (format 1). Key: partition, blob ID. Value: CRC-32C, size.
//   - `d` pending deletion (format 1). Key: position in the queue. Value: generation, uptime, up to 512 blobs.
//   - `e` deletion log (format 1). Key: generation, partition, blob ID. Value: empty; kept for at least 64
//     generations, and until a restore is finished.
//   - `g` generation log (format 3). Key: generation. Value: CBOR record: the time of its end, and the oldest
//     generation that still had a pending deletion, and the oldest row of `f` that was removed since the previous
//     record; kept for 64 generations, and from format 6 every 32nd for 32,768.
//   - `l` shared blobs (format 3). Key: ID of a version's first blob. Value: varints: the number of further versions
//     with the same blobs; then, unless the next two are zero, the versions in a coded class, those in `k`, and the
//     generation of its row in `f`.
//   - `k` linked copy (format 6). Key: ID of a first blob, version. Value: CBOR array: bucket, key and ID of a
//     version that the labels of its blobs do not describe.
//   - `f` stale label (format 6). Key: generation since which only linked copies have the blobs, ID of the first.
//     Value: CBOR array: the uptime then.
//   - `r` backdatable uploads (format 3). Key: bucket ID, escaped key, upload ID. Value: log index that created the
//     internal upload, and that of the change that overtook it, if any.
//   - `Q` coding queue (format 6). Key: size, blob ID. Value: CBOR array: CRC-32C, reason (0 transition, 1 rewrite, 2
//     padding), generation.
//   - `O` location (format 6). Key: blob ID. Value: ID of its stripe (package stripecode).
//   - `T` stripe (format 6). Key: group (4 bytes), generation (4), the last 8 bytes of its ID. Value: CBOR array: the
//     stripe's ID, code, members and parity checksums; a bit mask of the members that still live in it; the
//     generation of its row in `w`, or null.
//   - `w` damaged stripe (format 6). Key: generation in which a member first left, stripe ID. Value: CBOR array: the
//     uptime then.
//   - `ychain` chain of batches (package pebblecheck) (format 2). Key: link number. Value: empty.
//
// A blob has a row in either `b` or `O` exactly while a version, a part, a staged row or a pending deletion names it.
// Only the versions that `l` counts share blobs.
//
// The chain differs between members, so `member verify` leaves it out.
//
// Clients see a version or upload ID as 32 hexadecimal digits: one AES-128 block of the big-endian ID and 8 zero
// bytes, under a key in the header.
//
// `index/erasure.json`, version 1, has the schedule and position of the erasure, and names the database that it has
// covered. A node without that file, or with a new snapshot, starts over after one interval.
//
// # Format: header
//
//   - From format 1: The format, which a member refuses unless it is 1 to 5. The applied position and the Raft
//     record, the cluster, the lineage, the settings, the map's header, counters, clocks and the generation.
//   - From format 2: The first log index that `c` covers, the leader's clock, the key of the public IDs, and the row
//     up to which `U` has counted.
//   - In any format: The last 8 restore points: the former lineage, with its generation, floor, last ID and time.
//   - From format 4: The least timestamp of a new record and the greatest of a delete marker. The log index at which
//     the uptime last passed a second. With one voter, up to 8 ranges of timestamps whose age a step of the clock
//     must not raise.
//   - From format 6: The finished share of each shard of the running lifecycle scan.
//     The cluster time and its resets. Up to 16 internal uploads that can still take effect before a
//     change of their key's tags or ACL.
//
// `restore --accept-loss` adds a restore point, advances the floor past its generation, and advances the IDs to 4,096
// times the new lineage. It records in the settings that the cluster is closed and which kind of restore this was,
// and in field 16 of a node that the backup had it as retired or replaced. An exact restore changes none of this. The
// metadata `salvage-id` of an exported version identifies its upload, so that salvage exports it once.
//
// # Format: cluster time
//
// The leader appends field 580 to each batch: its cluster time in milliseconds, and the log index of the last reset
// that it has applied. The header keeps the highest such time, and ignores one from before a later reset. A reset is
// the upgrade to format 5, or a `clock set` that steps back. The header has the last 8, each with its log index, the
// last assigned ID, and the times before and after it.
//
// # Format: recorded changes
//
// A row consists of varints: the cluster time, the uptime in milliseconds, and the bytes that its table has had
// before it. The changes follow in the order of their commands. The header has the log index and time of the last row
// that was dropped.
//
//   - flags: varint; from bit 0: the version is now current, the version is destroyed, replaced, current, destroyed,
//     by a lifecycle rule, sets tags, sets the ACL.
//   - position in the batch, `change.Kind`, bucket, key: varints, then the length and bytes of the key.
//   - version: varints: flags (1: null version, 2: delete marker, 4: public), ID, milliseconds since its write, size.
//   - ID of the current object before the change; after it (flag: replaced; current): varints.
//   - the null version that the change has overwritten (flag: destroyed): as the version.
package rows
