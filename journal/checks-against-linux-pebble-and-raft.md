# Storage code compared with Linux, Pebble and etcd raft

## Problem

The tests of the storage code run on a file system in memory, or on a Pebble that is idle. They repeat their author's beliefs about the layer below.
So each belief was compared with that layer: Pebble v2.1.7, etcd raft v3.7.0 and the `fsync` of ext4 and XFS by their source, and hard disks by published descriptions.
The rows marked * rest on documented behaviour that was not read again or tried. No real power loss or bad sector was injected.

Four beliefs were wrong, and each now has a test that failed first.

## The tail file

| The code assumes | Result |
|---|---|
| A torn sector reads back with wrong bytes | **Wrong.** A sector whose write was cut off fails its own ECC, and reads fail with `EIO` until it is written again |
| `fdatasync` of an overwrite flushes the disk's cache, also with no journal commit and no dirty page | Holds on ext4: `ext4_fsync_journal` requests the flush unless a commit will send one. `xfs_file_fsync` flushes unless its log force has |
| A write to an unwritten extent needs a journal commit | Holds*. The file is filled with zeros, and nothing calls `fallocate` or punches a hole in it |
| `fdatasync` covers a new size | Holds*. Pebble's `SyncData` is the plain system call |
| After a failed `fsync`, the cache keeps clean pages that the disk lacks | Holds*. No write follows a failure, and a start reads with `O_DIRECT` |
| A direct read sees what a killed process left in the cache | Holds*, since it writes those pages back first. The start flushes before it answers |
| A rename is durable after a sync of its directory | Holds*. Creation and `Move` sync the file, rename it and sync the directory before they use it or remove the source. `vfs.Copy` syncs |
| A write touches only its own 4 KiB | Holds for pages and sectors of up to 4 KiB*. With larger ones, a torn write can damage the preceding record, which is then ordinary damage |

The scan read through a window of 1 MiB, and one unreadable sector failed every page of that window, each with a new attempt. The window also holds the
records before the torn one. If the marker had not been written back either, which is usual after a power loss, the previous window could end in a complete
older state. The node would then answer under its old ID without frames that it had acknowledged. Otherwise it took a new ID. The file in memory has no
descriptor, so no test had used the window. A window that fails is now tried once, and its reads then go to the disk one by one
(`TestUnreadableSectorFailsOnlyTheReadsThatCoverIt`).

## Erasure of Pebble's files

| The code assumes | Result |
|---|---|
| Pebble drops a table of one tombstone by itself | **Wrong as a bound.** That compaction has the lowest priority, and the pass did not wait for it. 20 of 20 passes left the key with automatic compactions off, and 0 of 20 on an idle database |
| A check for snapshots at the start of a step suffices | **Wrong.** A probe repeats the table's first key, which may be a deleted one. A snapshot that opens during the step keeps the probe: 20 of 20 passes left the name |
| `Compact` takes a range to the last level | **Wrong.** It goes one level below the deepest that the range overlaps. That stops short after the last table of the last level, so the call is repeated there |
| `NumDeletions` counts range deletions, and `SnapshotPinnedKeys` the other dead rows | Holds. 20 random histories with both kinds of deletion left nothing |
| No table is virtual | Holds. My first guess was that a range deletion cuts a table and leaves its file, but that needs `EnableDeleteOnlyCompactionExcises`, which is off |
| No value is in a blob file | Holds. Value separation is off |

A table without room for a probe now gets one on each side, and a step is repeated while a table with dead rows still holds a probe. Waiting for Pebble
instead would never end for a table whose one key has an overwritten value.

## Reads from table files

| The code assumes | Result |
|---|---|
| Only an older entry of a key has its value in a value block | Holds: `evaluatePoint` requires a preceding `SET` with the same prefix, and the default comparer's prefix is the key |
| `SSTables` lists level 0 from old to new, and filters by a half-open range | Holds |
| A separator is before the next block's first key, unless a key spans both | Holds for the default comparer |
| No range deletion covers `TableCurrent` | Holds for the seven callers of today |

## Checkpoints and the restore

| The code assumes | Result |
|---|---|
| A checkpoint is consistent while writes continue | Holds. Pebble links the tables of one version and copies the logs afterwards, so it may be newer than the call. The position is read from the copy |
| Its files do not change during the export | Holds. The logs and the manifest are copies |
| A stream that ends early is noticed | Holds, but not through `tar`, which accepts an end between two files. The blobs are counted and sealed, and the import is verified and opened |
| The imported files are durable before they are installed | Holds. Each is synced and renamed, and both directories are synced |

## A group that starts at the end of the log

| The code assumes | Result |
|---|---|
| Raft can start from an empty log whose base is the restored entry, with `Applied` and `Commit` there | Holds. `newLogWithSize` starts at that base, and `loadState` and `appliedTo` accept it |
| The first term exceeds that of the restored entry | Holds. The start takes the term of the last entry, and the sole voter campaigns |
| Terms and indexes may repeat those of the lost group | Holds, because a witness counts only in its own group, and every member has a new ID |
| A crash between the installation and the new record is harmless | Holds by reading, and was not tried: the member's new ID is not in the old list, so it cannot vote |

## The upload log

The sources were fsync(2) and Pebble's `vfs/default_linux.go`. The source of XFS and ext4 was not read, and no power was cut. The other rows are from reading the code.

| The code assumes | Result |
|---|---|
| `SyncData` makes a record in preallocated space durable | Holds. `Preallocate` keeps the size, so each commit grows the file, and `fdatasync` flushes the metadata that a read needs. It does not cover the name, so the first commit syncs the directory |
| A start may release a record whose blob the disk lists | Holds. A segment without an index file is synced, evicted and scanned on the medium first |
| A loss while the node runs revokes the acknowledgements in flight | Holds. `revokeConfirmations` raises the partition's epoch even for an owner that has not confirmed |
| One SSD holds one replica of a blob at most, also after a move | Holds. Only the gateway's write sets the flag, and a later owner gets its copy by a repair, which bypasses the log |
| A file that a start cannot read is left to the next start | **Did not hold.** The scan replaced unreadable pages with zeros, so a file that returned `EIO` had no records, and was removed without a message |
| A record of a former directory that is flagged as corrupt is worthless | **Did not hold.** Any read error sets the flag, and the file was then removed |

In both faults the new incarnation copied the blobs from other replicas, but a transient error destroyed a copy that could be the last. A file whose unreadable pages may hide
a record is now kept, and its readable records are moved. A former directory gives up a record only if its bytes were read and are wrong or too few. The cost is that one
permanently bad page keeps the log out of service until the directory is emptied.

## The read-only credential and removed secrets

The source was `Certificate.Verify` in Go's `crypto/x509`. The other rows are from reading the code.

| The code assumes | Result |
|---|---|
| A self-signed leaf verifies without being a CA | Holds. A certificate that is in the pool is its own chain. `authenticate` then compares the whole certificate |
| A reader cannot act as a server, or call through a relay | Holds. `RootCAs` has no reader certificate, and `rpc.relay` has no `RestrictReadOnly` |
| The settings, buckets and objects that a reader may query hold no secret key | Holds for their present fields. A reader does see names, attributes, policies and the IDs of access keys |
| A handshake that overlaps the removal of its secret is disconnected | Holds. `context.AfterFunc` runs for a context that has ended. It does so on another goroutine, so a request at that instant may still be served |

## The last changes of 0.5.0, and the other libraries

A model that had written none of the code made these checks. It found no mismatch. Only the first row was tested, and the others are from reading.

| The code assumes | Result |
|---|---|
| The layouts of `base/codec` give and accept what fxamacker/cbor 2.10.0 does | Holds for 331 exported struct types of the messages and records. Each had 300 random values, which were decoded intact and with eight damaged forms, over zero and over filled targets: 99,300 encodings, and 991,240 decodings of which half were refused. The test was repeated once single parts went to the library |
| etcd raft 3.7.0 hands out only stable entries for applying, and none during a snapshot | Holds with `AsyncStorageWrites`: `applyUnstableEntries` and `nextCommittedEnts` |
| An append task has a term only if the hard state has changed, and its responses may follow the sync | Holds: `newStorageAppendMsg`. `MustSync` is computed in this mode too |
| No apply overlaps the installation of a snapshot, although applying is now a pipeline | Holds. The core counts a task until its third stage, and passes an offer to Raft only at a count of zero |
| A heartbeat's response may be dropped without losing a read | Holds. In 3.7.0 its context is a counter, and a later response confirms all earlier reads |
| An indexed batch over Pebble shows a predecessor's writes, whether or not they are stored meanwhile | Holds, since it repeats them in order. No transaction deletes a range of the two tables that are prefetched |
| `tableread` hides exactly the entries that a range deletion covers | Holds: only those with a lower sequence number. It would miss one in an ingested table, whose numbers are zero in the file, but only the bulk load ingests |
| The first eight bytes of a separator decide a comparison unless they are equal | Holds, since the padding with zeros keeps the order |
| franz-go 1.22.6 waits for all in-sync replicas, and keeps the records of a key in order | Holds by its defaults. A canceled record fails all buffered ones of its partition, and `Close` answers those in flight |
| go-oidc 3.22.0 checks the signature before any claim, and contacts no address from a token | Holds. It refuses a token without `exp` or a role without an audience, and allows five minutes for `nbf`. `StaticKeySet` fails on a key type that it lacks, and `parseKeySet` passes only public keys |
| parquet-go 0.34.3 writes files that other programs read | Only DuckDB [was tried](quotas-and-inventory.md). The library's defaults are data pages of version 2 and `DELTA_LENGTH_BYTE_ARRAY`, which a reader must support. Keys are valid UTF-8, as a `STRING` column requires |
| A tail file that leaves its SSD is durable with its marker before it answers* | Holds. The file is synced and renamed, the marker is created before the sync of the directory, and its content is synced then |
| `O_DIRECT` may be set with `F_SETFL` on the upload log's descriptor, and a missing `fallocate` is harmless* | Holds. `EOPNOTSUPP` matches `errors.ErrUnsupported` |

`pebblewipe`, `keycolumns` and the calls of reedsolomon were read again, but not the libraries' side of them, which the rows above and [the history check](history-check-of-0.5.0.md) cover.
No Kafka broker and no Linux source were used.
