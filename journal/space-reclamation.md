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

## Erasing deleted records

A search of the segment files found a deleted photo of 30 KB whole, long after `fsck` showed nothing pending. Its segment had
too little garbage to be copied. Of a large photo, the partial pages at both ends of its hole remained, with its name.

| Option | Cost | Verdict |
|---|---|---|
| Copy every segment with a deletion within a deadline | Up to 1 GiB written for one deletion | Rejected without building it |
| Punch the exact extent of every record | 0.2 to 0.7 ms each, as measured above, and a fragmented extent tree | Rejected for small records |
| Overwrite every record with zeros, then punch | Each deleted photo is written once more, and a flash or copy-on-write disk keeps the old blocks anyway | Rejected |
| Zeros for small records and for the ends of holes, adjacent records merged, one fsync for 256 extents | At most the small record's own size | Chosen |

This is the random write into pages of acknowledged data that the first section rejects for flags. Here the neighbours are
rewritten with their own bytes, so either version of a torn page holds them. Appending small records has the same exposure.

Three cases needed more than the overwrite:

- A crash between the deletion and the erasure. A marker in the deletion file records how far the erasure has come. Directories of
  format 1 have no marker, so their earlier deletions are erased after the upgrade.
- A torn or failed write belongs to no record, but holds a user's bytes. After a scan, everything outside the live records is erased.
- A record that was replaced because of a bad sector. Overwriting part of that page would fail the whole disk, so the erasure reads
  first and writes only the pages that are readable and not zero. That also keeps it from filling holes.

`BenchmarkReclaim` in seconds, three alternating runs on a loaded machine:

| blob size | without erasure | with erasure |
|--:|---|---|
| 64 KiB | 0.62; 0.67; 0.73 | 0.97; 1.03; 1.03 |
| 256 KiB | 0.18; 0.19; 0.28 | 0.32; 0.42; 0.50 |
| 2 MiB | 0.08; 0.08; 0.11 | 0.11; 0.14; 0.12 |

## Erasure fell behind the deletions

One minute of 2 MiB PUTs and DELETEs on disks that were 74 to 85% full had 2,137 of 13,331 PUTs refused. Smaller disks of 1.3 GB repeated that, and a sample
every 0.5 s showed why: the disks were full with 490 to 850 MB of garbage each. Erasure ran in two ways: as one step of compaction, and to its end every 10 s.
The steps share their pacer with the scrub, and slow writes cut that pacer's share to 1/16. So under load, deleted photos kept their space for 10 s.

| Option | Verdict |
|---|---|
| Erase after every deletion | Rejected without building it: an fsync for each segment and deletion, also where space is ample |
| A shorter interval | Rejected: any interval is too long for some rate and amount of free space |
| Erase outside the budget once the deleted records reach 1/32 of the available space | Chosen |

| 64 clients for 20 s, grace period 1 s, a scrub every 20 s; one run each on a shared machine | PUTs stored | Refused | Most garbage, MB |
|---|--:|--:|--:|
| Before | 3,209 | 12,971 | 852 |
| After | 3,614 | 0 | 216 |

That was not enough with only a second's writes free. A saturated disk needs about a second for a burst of erasures, because each hole costs several I/Os in a row,
and a disk that has become full stays so until the next check and heartbeat. So below 128 MiB, and while more space than is available waits for its erasure, each commit of large
writes waits for up to 200 ms. One run each, with a node that joins after two thirds:

| Mean fill of the sampled disk | Seconds | The commit waits | PUTs stored | Refused |
|---|--:|---|--:|--:|
| 73% | 60 | No | 11,311 | 0 |
| 85% | 60; 50 | No | 11,315; 9,758 | 996; 1,091 |
| 84% | 50 | Yes | 8,906 | 0 |

The disk took 1,211 to 1,315 MB/s in these runs. The probe, deleting its own old files, took 1,132 to 1,837 after two of them.

## Compaction began too late

A segment needed 30% garbage until the disk was full. Above about 70% live data, evenly spread garbage fills the disk first: at 79%, 7% of the PUTs of 50 KB failed.
A lower fixed threshold would copy more on every disk. The threshold now falls to 5% once the disk has more garbage than available space, and the segment with the
most garbage still goes first. At twice the earlier rate of overwrites, none of 11,187 PUTs failed.

btrfs frees an extent only when all of it is unreferenced, so deleting every second photo returned no space, while the store counted each hole as freed.
Holes on btrfs now count as garbage, and compaction returns over 90% of the space in the same test.
