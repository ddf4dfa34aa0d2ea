# Erasing the bytes of deleted blobs

The entry [Deletions and the return of space](space-reclamation.md) states the problem and the method.
[A later entry](disk-flushes.md) batches the erasure.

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
