# Deletions and the return of space

## Problem

Deleted blobs must free their space, also on a full disk, and no crash may lose a live blob.

## Where a deletion is recorded

- A tombstone in the active segment is one cheap append, but it must outlive the record that it deletes, so
  compaction has to copy tombstones and know when to stop. Rejected without building it.
- A flag overwritten in the record's header is a random write into pages that hold acknowledged data. Rejected.
- Chosen: a deletion file beside each segment, which is removed with it. A sync costs one fsync for each
  affected segment, in the background. A lost deletion only leaves an orphan.

## Holes or copying

`BenchmarkReclaim` deletes every second blob of 512 MiB. Seconds until the space is back, on ext4 on a shared
machine, two alternating runs:

| blob size | punch holes | copy the live half (256 MiB read and written) |
|--:|---|---|
| 64 KiB | 0.99; 1.03 | 0.71; 0.57 |
| 256 KiB | 0.24; 0.20 | 0.96; 0.65 |
| 2 MiB | 0.08; 0.09 | 0.86; 0.85 |

A hole costs 0.2 to 0.7 ms and writes no data. Records of 256 KiB or more become holes, so photos are
normally not copied. Smaller ones are copied once 30% of a segment is garbage, or 5% on a full disk.
A file system without holes falls back on copying, since the deleted records stay garbage.

## A full disk

Writes stop at 5% of the file system or 2 GiB free, whichever is less. That does not help when another
program takes the rest, so a reserve file holds 1/32 of the stored bytes, up to 32 MiB. A reserve of a whole
segment would cost 64 GiB for 1,000 nodes on one machine. Instead, compaction on a full disk copies 64 KiB at a
time and punches out the prefix that it has copied.

Checked by hand on a 100 MiB tmpfs and a 128 MiB ext4 image, with 4 KiB and 1 MiB blobs: another file took every
free block, a Put failed with a real ENOSPC, and the store restarted and served every blob. After two
thirds were deleted, its segments shrank from 42 or 43 MB to under 15 MB and it took writes again.

## Corrupt copies

Dropping a corrupt record from the index would let compaction destroy what may be the only copy, after an
error that may be transient. The record is kept and flagged, and its segment is not removed. It counts in the
partition's digest with an altered hash. Leaving it out would hide a corrupt orphan, and counting it
normally would hide the need for repair.

## Compaction began too late

A segment needed 30% garbage until the disk was full. Above about 70% live data, evenly spread garbage fills the disk first: at 79%, 7% of the PUTs of 50 KB failed.
A lower fixed threshold would copy more on every disk. The threshold now falls to 5% once the disk has more garbage than available space, and the segment with the
most garbage still goes first. At twice the earlier rate of overwrites, none of 11,187 PUTs failed.

btrfs frees an extent only when all of it is unreferenced, so deleting every second photo returned no space, while the store counted each hole as freed.
Holes on btrfs now count as garbage, and compaction returns over 90% of the space in the same test.

## Related entries

- [Erasing the bytes of deleted blobs](record-erasure.md)

## Thresholds of collection and compaction

| Garbage | Is collected |
|---|---|
| Blobs of deleted or overwritten objects, and of aborted uploads | After the grace period (`--gc-grace`, 15 minutes by default) and up to half as long again |
| Orphans of writes that were never committed | After the same time, counted from the write |
| Copies on a former owner | When all N new owners have verified copies |

Within 12 s of that, the node starts to **erase** the blob: its data, name and descriptor become a hole or zeros in the file. With the defaults, a running
node therefore holds no byte of an object 25 minutes after its deletion, unless collection is off or the disk cannot keep up. A node that was down erases after it returns.
[`photostore check-erased`](../docs/deletes.md) proves that it has happened.

Erasure frees an uploaded blob's blocks at once. Blobs below 256 KiB share blocks once they have been copied or compacted, and only **compaction** frees those.
It rewrites a segment file when 30% of it is garbage, or 5% if space is low. On btrfs and on file systems without holes, all space returns that way.
An emulated hard disk with XFS keeps up with 80 overwrites of 50 KB a second when it is 76% full, and refuses some at 91%.

A node deletes only what a linearizable read of the index allows ([I5](../docs/architecture.md)). It deletes nothing without a metadata majority, or while
collection is off, as it is after `restore --accept-loss`. The cost of collection follows the writes and deletes, and not the stored total.
Every 6 hours, a node also compares a digest of each partition with the index.
