# Segment writes: zero fill and direct I/O

## Problem

A PUT waits for an fdatasync on three nodes. On one machine, six nodes and the Raft logs share a disk, so
the number and the CPU cost of the fsyncs limit small PUTs, and the disk's bandwidth limits photos.

All figures come from `BenchmarkPut` or a variant of it: six stores in one process on one ext4 virtual disk.
The 32-core machine was shared with other work. Variants ran alternately, three times each. CPU is the
process's user and system time, without kernel worker threads.

## Small records: overwrite zeros

An append changes the file's size, so its fdatasync waits for a journal commit. An overwrite does not.

| 4 KiB puts | writers a store | puts/s | CPU µs a put |
|---|--:|---|---|
| append | 1 | 6,374; 5,685; 4,625 | 302; 326; 387 |
| overwrite zeros | 1 | 10,976; 11,344; 12,564 | 164; 160; 158 |
| append | 8 | 17,170; 21,720; 20,686 | 126; 105; 116 |
| overwrite zeros | 8 | 42,328; 42,833; 32,699 | 60; 60; 77 |

Chosen: the batch that passes the end of the file also writes up to 1 MiB of zeros. This needs no background
thread. The zeros never exceed the segment's length, so a nearly empty node takes a few pages of disk.
Small records are written twice as a result. `fallocate` was not measured: the first write to an unwritten
extent still changes metadata.

## Large records: direct I/O

| 2 MiB puts, 8 writers a store | MB/s | CPU ms a put |
|---|---|---|
| through the page cache | 1,073; 999; 1,105 | 9.0; 8.7; 8.8 |
| direct | 1,291; 1,211; 1,607 | 1.6; 1.6; 1.5 |

The gain in CPU, 5.6 times, is larger than the gain in bandwidth. The cost: the first read of a new photo
on each node comes from the disk. One copy into an aligned buffer remains, about 0.1 ms by estimate.

The first version used direct I/O for every batch of 256 KiB or more. A burst of small blobs would then have
bypassed the page cache as well, so the rule now looks at the largest record.

## Reads

The index entry holds the blob's checksum, so a whole blob is one `pread` into the caller's buffer and one
CRC pass: 2.9 µs for 4 KiB and 0.40 ms for 2 MiB from the page cache, with no allocation (one run).
The block table stores running checksums, so a write computes the block checksums and the blob's in one pass.

## Related entries

- [The interval between commits](commit-spacing.md)
